package dev.troth.core.escrow;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.escrow.page.PledgePage;
import dev.troth.core.rules.Feature;
import dev.troth.proto.MachineRow;
import dev.troth.proto.Window;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** The last window end of the finalized rounds that this organization opened or is committed to. It cannot leave before then. */
public final class DeliveryEnd {
    /** Each page of pledges that is read counts as a round too. */
    private static final int ROUNDS_PER_COMMAND = 2_000;

    /** The end of the windows that rules before version 4 have not recorded. */
    private static final long UNKNOWN_END_MILLIS = 0;

    private String organizationId = "";

    // As in MachineRow.
    private long endMillis;
    private long unexaminedCount;
    private long unexaminedEndMillis = UNKNOWN_END_MILLIS;

    public void restoreState(String ownId, MachineRow row) {
        organizationId = ownId;
        endMillis = row.getDeliveryEndMillis();
        unexaminedCount = row.getUnexaminedRoundCount();
        unexaminedEndMillis = row.getUnexaminedEndMillis();
    }

    public MachineRow.Builder writeTo(MachineRow.Builder row) {
        return row.setDeliveryEndMillis(endMillis)
                .setUnexaminedRoundCount(unexaminedCount)
                .setUnexaminedEndMillis(unexaminedEndMillis);
    }

    /** Takes the number of rounds that were decided under earlier rules. */
    public void beginTracking(long decidedCount) {
        unexaminedCount = decidedCount;
    }

    /** Rules version 4 also recorded windows without a commitment, so its end only bounds those of its rounds. */
    public void restartTracking(long decidedCount) {
        if (endMillis != 0) {
            unexaminedEndMillis = unexaminedCount == 0 ? endMillis : UNKNOWN_END_MILLIS;
            unexaminedCount = decidedCount;
            endMillis = 0;
        }
    }

    /** Returns an empty string if every window has ended. Each call examines some of the rounds of earlier rules. */
    public String describeWait(ParticipationHost participations, long nowMillis) {
        boolean countsAnyPledge = !participations.getBlockRules().has(Feature.COMMITTED_DELIVERY_END);
        for (int work = 0; work < ROUNDS_PER_COMMAND && unexaminedCount > 0; work++) {
            if (unexaminedEndMillis != UNKNOWN_END_MILLIS && unexaminedEndMillis <= Math.max(nowMillis, endMillis)) {
                unexaminedCount = 0;
                break;
            }
            Participation round = participations.peekDecided(unexaminedCount--);
            addRound(round, countsAnyPledge);
            if (!countsAnyPledge && round.getWindow().getEndMillis() > Math.max(nowMillis, endMillis)) {
                List<OwnPledge> pledges = round.getPledges().listPledges();
                if (pledges.stream().anyMatch(OwnPledge::isCommitted)) {
                    addWindow(round.getWindow());
                }
                work += Math.ceilDiv(pledges.size(), PledgePage.CAPACITY);
            }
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
