package dev.troth.node.api;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Outcome;
import dev.troth.proto.Pledge;
import dev.troth.proto.Receipt;
import dev.troth.proto.Round;
import dev.troth.proto.StreamMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Completes an agent's view of a round, which lists only the pledges on its own resources. */
final class AgentRounds {
    /** What an outcome says about one pledge beyond its number and its disposition. */
    private record PrivateDetail(String reason, List<String> takenBy, long partialKw) {
        static final PrivateDetail NONE = new PrivateDetail("", List.of(), 0);
    }

    private AgentRounds() {}

    /** A receipt cannot be redacted, so it is withheld unless {@code round} shows every private detail that it has. */
    static Round createView(Round round, @Nullable Receipt receipt) {
        Round.Builder view = round.toBuilder().setPledgesFiltered(true);
        if (receipt == null) {
            return view.build();
        }
        return (hasHiddenDetail(round, receipt) ? view.setReceiptWithheld(true) : view.setReceipt(receipt)).build();
    }

    private static boolean hasHiddenDetail(Round round, Receipt receipt) {
        Map<PrivateDetail, Integer> hiddenCounts = new HashMap<>();
        for (DispositionDetail detail : parseOutcome(receipt).getDispositions().getDetailsList()) {
            hiddenCounts.merge(
                    new PrivateDetail(detail.getReason(), detail.getTakenByList(), detail.getCommittedKw()),
                    1,
                    Integer::sum);
        }
        hiddenCounts.remove(PrivateDetail.NONE);
        for (Pledge pledge : round.getPledgesList()) {
            long partialKw = pledge.getCommittedKw() < pledge.getTerms().getKw() ? pledge.getCommittedKw() : 0;
            hiddenCounts.computeIfPresent(
                    new PrivateDetail(pledge.getReason(), pledge.getTakenByList(), partialKw),
                    (_, count) -> count == 1 ? null : count - 1);
        }
        return !hiddenCounts.isEmpty();
    }

    private static Outcome parseOutcome(Receipt receipt) {
        try {
            return StreamMessage.parseFrom(receipt.getMessage().getMessage()).getOutcome();
        } catch (InvalidProtocolBufferException e) {
            throw new InvariantViolation("an outcome that this organization has applied is malformed", e);
        }
    }
}
