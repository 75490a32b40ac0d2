package dev.troth.core.escrow;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.proto.MachineRow;
import dev.troth.proto.Window;
import java.time.Instant;
import java.util.Objects;

/** The last window end of the finalized rounds that this organization opened or is committed to. It cannot leave before then. */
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
            addRound(participations.peekDecided(unexaminedCount--), /* countsAnyPledge= */ true);
        }
        if (nowMillis < endMillis) {
            return "the end of the last delivery window, at " + Instant.ofEpochMilli(endMillis);
        }
        return unexaminedCount == 0 ? "" : "a check of the windows of " + unexaminedCount + " earlier rounds";
    }

    /** With {@code countsAnyPledge=false}, a participant's window counts only through {@link #addWindow}. */
    void addRound(Participation round, boolean countsAnyPledge) {
        if (Objects.requireNonNull(round.getOutcome()).getStatus() == ROUND_STATUS_FINALIZED
                && ((countsAnyPledge && round.getPledges().getAcceptedCount() > 0)
                        || round.getHomeId().equals(organizationId))) {
            addWindow(round.getWindow());
        }
    }

    void addWindow(Window window) {
        endMillis = Math.max(endMillis, window.getEndMillis());
    }
}
