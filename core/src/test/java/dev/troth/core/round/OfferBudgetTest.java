package dev.troth.core.round;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.RunningClock;
import dev.troth.core.actor.Streams;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.core.validation.Defaults;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Applied;
import dev.troth.proto.Caller;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.Event;
import dev.troth.proto.MachineRow;
import dev.troth.proto.Offer;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The rounds have version 1, and the blocks version 2: a memory limit follows the block. */
class OfferBudgetTest {
    private static final long MAX_BYTES = 1 << 20;
    private static final Caller ADMIN =
            Caller.newBuilder().setRole(Role.ROLE_ADMIN).build();

    private final MemoryStateStore store = new MemoryStateStore();
    private final EventLog log = new EventLog();
    private final List<StreamMessage> received = new ArrayList<>();
    private RoundHost host = loadHost(Rules.VERSION_2);

    @Test
    void chargesAConditionForItsCompiledSize() throws Exception {
        int acceptedCount = fillRound("r", "east");

        assertThat(acceptedCount * 100L * 64).isBetween(MAX_BYTES / 10, MAX_BYTES / 8);
    }

    @Test
    void boundsTheSumOverRoundsAndLeavesCapacityToOtherOrganizations() throws Exception {
        int firstCount = fillRound("first", "east");

        assertThat(fillRounds("east")).isBetween(3 * firstCount, 5 * firstCount);
        assertThat(fillRound("other", "west")).isEqualTo(firstCount);
    }

    @Test
    void keepsTheChargesAcrossARestartUntilTheRoundSettles() throws Exception {
        int firstCount = fillRound("first", "east");
        fillRounds("east");
        List<RowSource> sources = new ArrayList<>();
        host.getTable().captureChanges(1, sources);
        List<EncodedRow> rows = new ArrayList<>();
        sources.forEach(source -> source.encodeRows(rows::add));
        store.write(rows);
        host = loadHost(Rules.VERSION_2);
        host.cancelRound(ADMIN, "home:first");
        assertThat(fillRound("third", "east")).isZero();

        Applied.Builder applied = Applied.newBuilder();
        for (int number = 1; number <= firstCount; number++) {
            applied.addReleased(number);
        }
        deliverMessage("first", "east", StreamMessage.newBuilder().setApplied(applied));

        assertThat(fillRound("fourth", "east")).isBetween(firstCount - 1, firstCount);
    }

    @Test
    void replaysTheRefusalButNotInABlockOfVersion1() throws InvalidMessageException, VerificationException {
        fillRound("r", "east");
        List<Event> events = log.endBlock().list();

        assertThat(RoundReplay.replay(
                                "home:r",
                                events,
                                _ -> Rules.VERSION_2,
                                cause -> received.get((int) cause.getSequence()))
                        .getLast()
                        .message()
                        .getPledgeAnswer()
                        .getRefusal())
                .isEqualTo(OfferBudget.REFUSAL);
        assertThat(RoundReplay.isAllowedInBlock(events.getLast().getRound(), Rules.VERSION_2))
                .isTrue();
        assertThat(RoundReplay.isAllowedInBlock(events.getLast().getRound(), Rules.VERSION_1))
                .isFalse();
    }

    private RoundHost loadHost(Rules blockRules) {
        log.beginBlock(1, 1, blockRules, ByteString.EMPTY);
        Streams streams = new Streams("home", Rules.VERSION_1, List.of());
        return new RoundHost(
                "home",
                store,
                log,
                streams,
                new PeerProbes("home", log, streams, List.of()),
                new RunningClock(MachineRow.getDefaultInstance()),
                Long.MAX_VALUE,
                MAX_BYTES,
                MachineRow.getDefaultInstance(),
                _ -> false,
                _ -> false);
    }

    /** Fills more rounds than the budget holds, and returns how many pledges were accepted. */
    private int fillRounds(String ownerId) throws InvalidMessageException {
        int acceptedCount = 0;
        for (int index = 0; index < 10; index++) {
            acceptedCount += fillRound("r" + index, ownerId);
        }
        return acceptedCount;
    }

    /** Opens a round, offers pledges with 100 leaves each until one is refused, and returns how many were accepted. */
    private int fillRound(String name, String ownerId) throws InvalidMessageException {
        RoundTerms terms = Defaults.apply(RoundTerms.newBuilder()
                .setTargetKw(1)
                .setDeadlineMillis(2)
                .setWindow(Window.newBuilder().setStartMillis(3).setEndMillis(4))
                .build());
        host.openRound(
                ADMIN,
                OpenRoundRequest.newBuilder().setName(name).setTerms(terms).build(),
                List.of("east", "home", "west"),
                Set.of());
        ConditionList.Builder leaves = ConditionList.newBuilder();
        for (int index = 1; index <= 100; index++) {
            leaves.addConditionsBuilder().setTotalAtLeastKw(index);
        }
        PledgeTerms pledge = Defaults.apply(PledgeTerms.newBuilder()
                .setResource(ownerId + ":plant")
                .setKw(1)
                .setCondition(Condition.newBuilder().setAnyOf(leaves))
                .build());
        AcceptedPledges accepted = host.getTable().find("home:" + name).getPledges();
        for (int offeredCount = 0; accepted.size() == offeredCount && offeredCount < 1_000; offeredCount++) {
            deliverMessage(
                    name,
                    ownerId,
                    StreamMessage.newBuilder()
                            .setOffer(Offer.newBuilder()
                                    .setName("p" + offeredCount)
                                    .setTerms(pledge)
                                    .setProduct("shed")));
        }
        return accepted.size();
    }

    private void deliverMessage(String name, String sender, StreamMessage.Builder message)
            throws InvalidMessageException {
        received.add(message.setRoundName(name).build());
        host.handleMessage(new InboundMessage(sender, received.size() - 1, "home:" + name, received.getLast()));
    }
}
