package dev.troth.audit;

import dev.troth.proto.Applied;
import dev.troth.proto.Disposition;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.RoundEvent;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Restores the lists of pledges that an Applied of rules version 6 states only as a hash. It requires a verified log. */
public final class AppliedLists {
    private record Accepted(String ownerId, long kw) {}

    private final Map<Integer, Accepted> acceptedByNumber = new HashMap<>();
    private final Map<String, Applied.Builder> listsByOwner = new HashMap<>();

    /** Takes each event of the round in order. Returns an {@code applied} event with its lists, and any other one unchanged. */
    public RoundEvent expandEvent(RoundEvent event) {
        OfferAnswered answered = event.getOfferAnswered();
        String senderId = event.getCause().getSender();
        if (answered.hasNumber()) {
            acceptedByNumber.put(
                    answered.getNumber(),
                    new Accepted(senderId, answered.getOffer().getTerms().getKw()));
        } else if (event.hasDecided()) {
            PledgeOutcome.listAll(event.getDecided().getDispositions()).forEach(this::addOutcome);
        } else if (!event.getApplied().getPledgesHash().isEmpty()) {
            Applied lists =
                    listsByOwner.getOrDefault(senderId, Applied.newBuilder()).build();
            return event.toBuilder()
                    .setApplied(event.getApplied().toBuilder().mergeFrom(lists))
                    .build();
        }
        return event;
    }

    private void addOutcome(PledgeOutcome outcome) {
        Accepted accepted = Objects.requireNonNull(acceptedByNumber.get(outcome.number()));
        Applied.Builder lists = listsByOwner.computeIfAbsent(accepted.ownerId(), _ -> Applied.newBuilder());
        if (outcome.disposition() == Disposition.DISPOSITION_COMMITTED) {
            lists.addCommitted(outcome.number()).addCommittedKw(outcome.getCommittedKw(accepted.kw()));
        } else if (outcome.disposition() == Disposition.DISPOSITION_STANDBY) {
            lists.addStandby(outcome.number());
        } else {
            lists.addReleased(outcome.number());
        }
    }
}
