package dev.troth.core.round;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.rules.WarningUpdates;
import dev.troth.proto.AssuranceRow;
import dev.troth.proto.ValidityReport;
import dev.troth.proto.Warning;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a finalized round knows about the acknowledgements and the owners of its effects, and what it has warned of. */
final class Assurance {
    private final BitSet acknowledgedLate;
    private final BitSet expired;
    private int unreportedCount;
    /** Indexes into the audience. */
    private BitSet unreachableOwners;

    private @Nullable Warning warning;

    Assurance(AssuranceRow row) {
        acknowledgedLate = PledgeSets.decode(row.getAcknowledgedLate());
        expired = PledgeSets.decode(row.getExpired());
        unreportedCount = row.getUnreportedCount();
        unreachableOwners = PledgeSets.decode(row.getUnreachableOwners());
        warning = row.hasWarning() ? row.getWarning() : null;
    }

    void recordCall(int pledgeCount) {
        unreportedCount += pledgeCount;
    }

    /** Records the first report about a committed pledge. */
    void recordReport(int index, boolean isLateAcknowledgement) {
        unreportedCount--;
        acknowledgedLate.set(index, isLateAcknowledgement);
    }

    void recordValidity(ValidityReport report) {
        expired.set(report.getNumber() - 1, report.getExpired());
    }

    /** Returns the pledges whose acknowledgement has expired. Callers must not change the set. */
    BitSet getExpired() {
        return expired;
    }

    void recordUnreachableOwners(BitSet owners) {
        unreachableOwners = owners;
    }

    /** Callers must not change the set. */
    BitSet getUnreachableOwners() {
        return unreachableOwners;
    }

    void recordWarning(Warning sent) {
        warning = WarningUpdates.applyUpdate(Objects.requireNonNullElse(warning, Warning.getDefaultInstance()), sent);
    }

    boolean hasUnreportedEffects() {
        return unreportedCount > 0;
    }

    /** Returns false if no evaluation can find a reason to send a warning. */
    boolean mayWarn() {
        return unreportedCount > 0
                || !acknowledgedLate.isEmpty()
                || !expired.isEmpty()
                || !unreachableOwners.isEmpty()
                || warning != null;
    }

    @Nullable
    Warning findWarning() {
        return warning;
    }

    /** Returns the pledges whose acknowledgement arrived before the window's end, and that have neither expired nor been declined since. */
    BitSet selectAcknowledged(AcceptedPledges pledges) {
        return PledgeSets.select(
                pledges.size(),
                index -> !acknowledgedLate.get(index)
                        && !expired.get(index)
                        && pledges.getState(index).getEffectResponse() == EFFECT_RESPONSE_ACKNOWLEDGED);
    }

    /** Returns the acknowledged pledges whose decline would reach the home. */
    BitSet selectConfirmed(AcceptedPledges pledges) {
        return PledgeSets.filter(
                selectAcknowledged(pledges), index -> !unreachableOwners.get(pledges.getOwnerIndex(index)));
    }

    AssuranceRow toRow() {
        AssuranceRow.Builder row = AssuranceRow.newBuilder()
                .setUnreportedCount(unreportedCount)
                .setExpired(PledgeSets.encode(expired))
                .setUnreachableOwners(PledgeSets.encode(unreachableOwners))
                .setAcknowledgedLate(PledgeSets.encode(acknowledgedLate));
        return (warning == null ? row : row.setWarning(warning)).build();
    }
}
