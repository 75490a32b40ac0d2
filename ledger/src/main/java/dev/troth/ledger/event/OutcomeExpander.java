package dev.troth.ledger.event;

import com.google.protobuf.ByteString;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.EffectIssued;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.GrantEnded;
import dev.troth.proto.HoldsDeferred;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.PledgeResolved;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Presents one organization's events in the order in which they took effect. An {@code outcome_applied} with {@code
 * deferred_holds} is followed by the resources' events that it stands for, which have no sequence number. The events with
 * which the resources repeat it are checked against those, and omitted.
 */
public final class OutcomeExpander {
    /** Only a round of this rules version or a later one defers holds. */
    private static final int FIRST_RULES_VERSION = 6;

    private static final int DISPOSITION_BITS = 4;

    private static final class Pledge {
        final String name;
        final String resourceId;
        final long kw;
        final Round round;
        int number;

        Pledge(String name, String resourceId, long kw, Round round) {
            this.name = name;
            this.resourceId = resourceId;
            this.kw = kw;
            this.round = round;
        }
    }

    private static final class Round {
        final List<Pledge> accepted = new ArrayList<>(0);
        Set<String> grantedResourceIds = Set.of();
    }

    /** A pledge, or the grant of a round. One of the last two is empty. */
    private record Subject(String resourceId, String pledgeName, String roundId) {
        static Subject of(Event event) {
            EscrowEvent escrow = event.getEscrow();
            String name = escrow.getPledgeName();
            return new Subject(event.getActorId(), name, name.isEmpty() ? escrow.getRoundId() : "");
        }

        @Override
        public String toString() {
            return (pledgeName.isEmpty() ? "the grant of round " + roundId : "pledge name=" + pledgeName) + " on "
                    + resourceId;
        }
    }

    private final Consumer<String> defectHandler;
    private final Map<String, Round> undecidedRounds = new HashMap<>();
    private final Map<String, Pledge> unansweredByName = new HashMap<>();
    /** The events that the resources have yet to repeat, oldest first. */
    private final Map<Subject, Deque<Event>> expected = new LinkedHashMap<>();

    /** @param defectHandler gets a description of each contradiction between an outcome and its resources' events */
    public OutcomeExpander(Consumer<String> defectHandler) {
        this.defectHandler = defectHandler;
    }

    /** Takes all events of each block, in order. */
    public List<Event> expandEvents(List<Event> events) {
        List<Event> expanded = new ArrayList<>(events.size());
        for (Event event : events) {
            if (event.getEscrow().getOutcomeTimeMillis() != 0) {
                checkRepetition(event);
                continue;
            }
            expanded.add(event);
            if (event.hasEscrow()) {
                addEscrowEvent(event);
            } else if (event.hasParticipation()) {
                addParticipationEvent(event, expanded);
            }
        }
        return expanded;
    }

    /** Returns the time of the oldest outcome that a resource has not repeated, or {@link Long#MAX_VALUE}. */
    public long getOldestUnrepeatedMillis() {
        return expected.isEmpty()
                ? Long.MAX_VALUE
                : expected.values().iterator().next().getFirst().getTimeMillis();
    }

    private void addParticipationEvent(Event event, List<Event> expanded) {
        ParticipationEvent body = event.getParticipation();
        if (body.hasAnnounced() && body.getRulesVersion() >= FIRST_RULES_VERSION) {
            undecidedRounds.put(event.getActorId(), new Round());
        } else if (body.hasOutcomeApplied()) {
            Round round = undecidedRounds.remove(event.getActorId());
            if (body.hasDeferredHolds() && round == null) {
                defectHandler.accept("round " + event.getActorId() + " cannot defer holds");
            } else if (body.hasDeferredHolds() && round != null) {
                expandOutcome(event, round, expanded);
            }
        }
    }

    private void addEscrowEvent(Event event) {
        EscrowEvent body = event.getEscrow();
        if (!expected.isEmpty() && expected.containsKey(Subject.of(event))) {
            defectHandler.accept(
                    Subject.of(event) + " has kind=" + body.getKindCase() + " before its outcome's events");
        }
        Round round = body.getRoundId().isEmpty() ? null : undecidedRounds.get(body.getRoundId());
        if (body.hasAnswered() || body.hasAbandoned()) {
            Pledge pledge = unansweredByName.remove(body.getPledgeName());
            if (pledge != null && body.getAnswered().hasNumber()) {
                pledge.number = body.getAnswered().getNumber();
                pledge.round.accepted.add(pledge);
            }
        } else if (round != null && body.hasRecorded()) {
            long kw = body.getRecorded().getTerms().getKw();
            unansweredByName.put(body.getPledgeName(), new Pledge(body.getPledgeName(), event.getActorId(), kw, round));
        } else if (round != null && body.hasGrantRequested()) {
            round.grantedResourceIds =
                    round.grantedResourceIds.isEmpty() ? new LinkedHashSet<>() : round.grantedResourceIds;
            round.grantedResourceIds.add(event.getActorId());
        } else if (round != null && body.hasGrantEnded() && !round.grantedResourceIds.isEmpty()) {
            round.grantedResourceIds.remove(event.getActorId());
        }
    }

    private void expandOutcome(Event outcome, Round round, List<Event> expanded) {
        HoldsDeferred holds = outcome.getParticipation().getDeferredHolds();
        ByteString dispositions = holds.getDispositions();
        if (dispositions.size() != Math.ceilDiv(round.accepted.size(), 2)
                || holds.getTimeMillis() != outcome.getTimeMillis()) {
            defectHandler.accept("the deferred_holds of round " + outcome.getActorId() + " lack its block's time or "
                    + round.accepted.size() + " dispositions");
            return;
        }
        for (String resourceId : round.grantedResourceIds) {
            EscrowEvent.Builder ended = EscrowEvent.newBuilder()
                    .setRoundId(outcome.getActorId())
                    .setGrantEnded(GrantEnded.getDefaultInstance());
            expanded.add(expectEvent(outcome, resourceId, ended));
        }
        Map<Integer, DispositionDetail> detailsByNumber = holds.getDetailsList().stream()
                .collect(Collectors.toMap(DispositionDetail::getNumber, detail -> detail, (first, second) -> first));
        Set<Integer> unissuedNumbers = Set.copyOf(holds.getUnissuedList());
        for (int position = 0; position < round.accepted.size(); position++) {
            Pledge pledge = round.accepted.get(position);
            int value = Byte.toUnsignedInt(dispositions.byteAt(position / 2)) >> (position % 2 * DISPOSITION_BITS);
            PledgeResolved.Builder resolved =
                    PledgeResolved.newBuilder().setDispositionValue(value % (1 << DISPOSITION_BITS));
            DispositionDetail detail = detailsByNumber.get(pledge.number);
            if (detail != null) {
                resolved.setDetail(detail);
            }
            if (resolved.getDisposition() == Disposition.DISPOSITION_COMMITTED) {
                resolved.setCommittedKw(
                        detail == null || detail.getCommittedKw() == 0 ? pledge.kw : detail.getCommittedKw());
            }
            EscrowEvent.Builder event = EscrowEvent.newBuilder().setPledgeName(pledge.name);
            expanded.add(expectEvent(outcome, pledge.resourceId, event.setResolved(resolved)));
            if (resolved.getCommittedKw() > 0 && !unissuedNumbers.contains(pledge.number)) {
                event.setEffectIssued(EffectIssued.newBuilder()
                        .setKw(resolved.getCommittedKw())
                        .setLate(holds.getLate()));
                expanded.add(expectEvent(outcome, pledge.resourceId, event));
            }
        }
    }

    private Event expectEvent(Event outcome, String resourceId, EscrowEvent.Builder body) {
        Event event = Event.newBuilder()
                .setActorId(resourceId)
                .setHeight(outcome.getHeight())
                .setTimeMillis(outcome.getTimeMillis())
                .setEscrow(body)
                .build();
        expected.computeIfAbsent(Subject.of(event), subject -> new ArrayDeque<>(2))
                .addLast(event);
        return event;
    }

    private void checkRepetition(Event event) {
        Subject subject = Subject.of(event);
        Deque<Event> events = expected.get(subject);
        Event original = events == null ? null : events.removeFirst();
        if (events != null && events.isEmpty()) {
            expected.remove(subject);
        }
        if (original == null
                || !original.getEscrow().toBuilder()
                        .setOutcomeTimeMillis(original.getTimeMillis())
                        .build()
                        .equals(event.getEscrow())) {
            defectHandler.accept(subject + " has kind=" + event.getEscrow().getKindCase() + " at height="
                    + event.getHeight() + ", which does not repeat its round's outcome");
        }
    }
}
