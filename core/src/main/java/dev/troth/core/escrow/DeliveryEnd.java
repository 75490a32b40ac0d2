package dev.troth.core.escrow;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.proto.MachineRow;
import java.time.Instant;
import java.util.Objects;

/** The last window end of the finalized rounds that this organization opened or pledged to. It cannot leave before then. */
public final class DeliveryEnd {
    private static final int ROUNDS_PER_COMMAND = 2_000;

    private String organizationId = "";

    // As in MachineRow.
    private long endMillis;
    private long unexaminedCount;

    public void restoreState(String ownId, MachineRow row) {
        organizationId = ownId;
        endMillis = row.getDeliveryEndMillis();
        unexaminedCount = row.getUnexaminedRoundCount();
    }

    public MachineRow.Builder writeTo(MachineRow.Builder row) {
        return row.setDeliveryEndMillis(endMillis).setUnexaminedRoundCount(unexaminedCount);
    }

    /** Takes the number of rounds that were decided under earlier rules. */
    public void beginTracking(long decidedCount) {
        unexaminedCount = decidedCount;
    }

    /** Returns an empty string if every window has ended. Each call examines some of the rounds of earlier rules. */
    public String describeWait(ParticipationHost participations, long nowMillis) {
        for (int count = 0; count < ROUNDS_PER_COMMAND && unexaminedCount > 0; count++) {
            addRound(participations.peekDecided(unexaminedCount--));
        }
        if (nowMillis < endMillis) {
            return "the end of the last delivery window, at " + Instant.ofEpochMilli(endMillis);
        }
        return unexaminedCount == 0 ? "" : "a check of the windows of " + unexaminedCount + " earlier rounds";
    }

    void addRound(Participation round) {
        if (Objects.requireNonNull(round.getOutcome()).getStatus() == ROUND_STATUS_FINALIZED
                && (round.getPledges().getAcceptedCount() > 0
                        || round.getHomeId().equals(organizationId))) {
            endMillis = Math.max(endMillis, round.getWindow().getEndMillis());
        }
    }
}
