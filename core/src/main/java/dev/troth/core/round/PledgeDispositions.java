package dev.troth.core.round;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_ROUND_ABORTED;
import static dev.troth.proto.Disposition.DISPOSITION_UNSPECIFIED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.proto.AcceptedPledgeState;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundDecided;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stores and reads the dispositions of a round's pledges. Most pledges have the outcome's default, so a decision changes,
 * and a checkpoint rewrites, only the others.
 */
final class PledgeDispositions {
    /** By disposition: the state that has no other field, which most pledges share. */
    private static final Map<Integer, AcceptedPledgeState> PLAIN_STATES =
            Disposition.getDescriptor().getValues().stream()
                    .map(value -> AcceptedPledgeState.newBuilder()
                            .setDispositionValue(value.getNumber())
                            .build())
                    .collect(Collectors.toMap(AcceptedPledgeState::getDispositionValue, state -> state));

    private PledgeDispositions() {}

    /** Returns the indexes of the deferred pledges. */
    static BitSet applyDecision(AcceptedPledges pledges, RoundDecided decision) {
        int defaultDisposition = getDefault(decision.getSummary()).getNumber();
        for (int index = 0; index < pledges.size(); index++) {
            int disposition = decision.getDispositions().getDispositionsValue(index);
            if (disposition == defaultDisposition) {
                continue;
            }
            if (pledges.getState(index).equals(AcceptedPledgeState.getDefaultInstance())) {
                pledges.setState(index, Objects.requireNonNull(PLAIN_STATES.get(disposition)));
            } else {
                pledges.updateState(index, state -> state.setDispositionValue(disposition));
            }
        }
        BitSet deferred = new BitSet(0);
        for (DispositionDetail detail : decision.getDispositions().getDetailsList()) {
            pledges.updateState(detail.getNumber() - 1, state -> state.setDetail(detail));
            deferred.set(detail.getNumber() - 1, detail.getDeferred());
        }
        return deferred;
    }

    static int countCommitted(Dispositions dispositions) {
        int count = 0;
        for (int index = 0; index < dispositions.getDispositionsCount(); index++) {
            count += dispositions.getDispositionsValue(index) == Disposition.DISPOSITION_COMMITTED_VALUE ? 1 : 0;
        }
        return count;
    }

    static Disposition getDisposition(AcceptedPledgeState state, @Nullable OutcomeSummary outcome) {
        return state.getDisposition() == DISPOSITION_UNSPECIFIED ? getDefault(outcome) : state.getDisposition();
    }

    static long getCommittedKw(AcceptedPledgeState state, @Nullable OutcomeSummary outcome, long offeredKw) {
        if (getDisposition(state, outcome) != DISPOSITION_COMMITTED) {
            return 0;
        }
        return state.getDetail().getCommittedKw() != 0 ? state.getDetail().getCommittedKw() : offeredKw;
    }

    private static Disposition getDefault(@Nullable OutcomeSummary outcome) {
        if (outcome == null) {
            return DISPOSITION_UNSPECIFIED;
        }
        return outcome.getStatus() == ROUND_STATUS_FINALIZED ? DISPOSITION_COMMITTED : DISPOSITION_ROUND_ABORTED;
    }
}
