package dev.troth.ledger.event;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Event;
import dev.troth.proto.EventRun;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The events of one block, as a serialized {@link EventRuns}. They are parsed only on demand, because a replica reads
 * few of them. Malformed bytes are an {@link InvariantViolation}, except in {@link #parseRun} and {@link #checkLayout}.
 * Thread-safe.
 */
public final class BlockEvents {
    private final ByteString bytes;
    private final long height;
    private final long timeMillis;
    private @Nullable RunIndex runIndex;

    public BlockEvents(ByteString bytes, long height, long timeMillis) {
        this.bytes = bytes;
        this.height = height;
        this.timeMillis = timeMillis;
    }

    public static BlockEvents fromArchive(ArchivedBlock block) {
        BlockHeader header = Certificates.getTrustedHeader(block.getCertificate());
        return new BlockEvents(block.getEvents(), header.getHeight(), header.getTimeMillis());
    }

    /** Returns the events of a serialized {@link EventRun} in the block with {@code height} and {@code timeMillis}. */
    public static List<Event> parseRun(ByteString runBytes, long height, long timeMillis) throws VerificationException {
        EventRun run = Protobufs.parse(EventRun.parser(), runBytes, "an event run at height " + height);
        List<Event> events = new ArrayList<>();
        Event.Builder next = Event.newBuilder()
                .setActorId(run.getActorId())
                .setSequence(run.getFirstSequence())
                .setPreviousHeight(run.getPreviousHeight())
                .setHeight(height)
                .setTimeMillis(timeMillis);
        Consumer<Event.Builder> addEvent = event -> {
            events.add(event.build());
            event.setSequence(event.getSequence() + 1).setPreviousHeight(height);
        };
        run.getRoundList().forEach(body -> addEvent.accept(next.setRound(body)));
        run.getEscrowList().forEach(body -> addEvent.accept(next.setEscrow(body)));
        run.getParticipationList().forEach(body -> addEvent.accept(next.setParticipation(body)));
        run.getOrganizationList().forEach(body -> addEvent.accept(next.setOrganization(body)));
        return events;
    }

    public ByteString getBytes() {
        return bytes;
    }

    public int getCount() {
        return getRunIndex().getEventCount();
    }

    /** Parses all events, in execution order. */
    public List<Event> list() {
        return parseRuns(getRunIndex().listRuns(ignored -> true));
    }

    /** As {@link #list}, for a reader of resolutions or effects. See {@link EventExpansion}. */
    public List<Event> listExpanded() {
        return EventExpansion.expandEvents(list());
    }

    /** Parses the events of one kind of actor, in execution order. It costs almost nothing if there are none. */
    public List<Event> list(Event.KindCase kind) {
        return parseRuns(listRuns(kind));
    }

    /** Parses the events of the round actor {@code roundId}, in execution order. */
    public List<Event> listRoundEvents(String roundId) {
        return listActorEvents(Event.KindCase.ROUND, roundId);
    }

    /** Parses the events of the resource {@code resourceId}, in execution order. */
    public List<Event> listResourceEvents(String resourceId) {
        return listActorEvents(Event.KindCase.ESCROW, resourceId);
    }

    private List<Event> listActorEvents(Event.KindCase kind, String actorId) {
        return parseRuns(
                listRuns(kind).stream().filter(EventTree.matchActor(actorId)).toList());
    }

    /** Checks that bytes from outside are a sequence of runs, which every other method but {@code list} relies on. */
    public void checkLayout() throws VerificationException {
        RunIndex.scan(bytes);
    }

    /** Returns the tree under the header's {@code events_root}. */
    public EventTree buildTree(ByteString blockSaltSeed) {
        return new EventTree(bytes, listRuns(Event.KindCase.ROUND), blockSaltSeed);
    }

    private List<ByteString> listRuns(Event.KindCase kind) {
        int fieldNumber = kind.getNumber();
        return getRunIndex().listRuns(runFieldNumber -> runFieldNumber == fieldNumber);
    }

    private List<Event> parseRuns(List<ByteString> runs) {
        List<Event> events = new ArrayList<>(runs.size());
        try {
            for (ByteString run : runs) {
                events.addAll(parseRun(run, height, timeMillis));
            }
        } catch (VerificationException e) {
            throw new InvariantViolation("trusted: " + e.getMessage(), e);
        }
        return events;
    }

    private synchronized RunIndex getRunIndex() {
        if (runIndex == null) {
            try {
                runIndex = RunIndex.scan(bytes);
            } catch (VerificationException e) {
                throw new InvariantViolation("at height=" + height + ", " + e.getMessage(), e);
            }
        }
        return runIndex;
    }
}
