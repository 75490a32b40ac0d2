package dev.troth.core.escrow;

import dev.troth.core.clearing.OfferMemory;
import dev.troth.core.escrow.event.NewPledge;
import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.state.Table;
import dev.troth.core.state.WriteOnceIndex;
import dev.troth.core.store.StateReader;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.PledgeNameRow;
import java.util.HashMap;
import java.util.Map;

/** What derives from the events of all resources together: the names of pledges, and the memory of the pending ones. */
final class PledgeIndexes {
    /** The approximate memory of a pending pledge and its offer, apart from its options. */
    private static final long PENDING_OVERHEAD_BYTES = 240;

    private static final class ByteCounter {
        long byteCount;
        long chargeBytes;
    }

    private final WriteOnceIndex<NameBinding, PledgeNameRow> names;
    private final Map<String, ByteCounter> pendingBytesByHome = new HashMap<>();
    private final SubjectUsage subjectUsage = new SubjectUsage();
    private long totalPendingBytes;

    PledgeIndexes(StateReader store) {
        names = new WriteOnceIndex<>(
                Table.PLEDGE_NAME, PledgeNameRow.parser(), NameBinding::writeRow, NameBinding::fromRow, store);
    }

    /** The caller must not add a name. */
    WriteOnceIndex<NameBinding, PledgeNameRow> getNames() {
        return names;
    }

    SubjectUsage getSubjectUsage() {
        return subjectUsage;
    }

    long getPendingBytes(String homeId) {
        ByteCounter counter = pendingBytesByHome.get(homeId);
        return counter == null ? 0 : counter.byteCount;
    }

    long getPendingChargeBytes(String homeId) {
        ByteCounter counter = pendingBytesByHome.get(homeId);
        return counter == null ? 0 : counter.chargeBytes;
    }

    long getTotalPendingBytes() {
        return totalPendingBytes;
    }

    void applyRecorded(Participation round, NewPledge event, OwnPledge pledge) {
        names.put(event.name(), new NameBinding(event.roundId(), pledge.getIndex(), null));
        addPendingBytes(round, pledge, 1);
    }

    void applyRefused(EscrowEvent event) {
        names.put(event.getPledgeName(), new NameBinding(event.getRoundId(), 0, event.getRefused()));
    }

    void applyAnswered(Participation round, OwnPledge pledge) {
        addPendingBytes(round, pledge, -1);
    }

    /** Restores a pending pledge after a restart. */
    void restorePending(Participation round, OwnPledge pledge) {
        addPendingBytes(round, pledge, 1);
    }

    private void addPendingBytes(Participation round, OwnPledge pledge, int sign) {
        long bytes = sign * (PENDING_OVERHEAD_BYTES + pledge.get(PledgeField.OPTIONS_LENGTH));
        ByteCounter counter = pendingBytesByHome.computeIfAbsent(round.getHomeId(), _ -> new ByteCounter());
        counter.byteCount += bytes;
        counter.chargeBytes += sign * computeMaxCharge(pledge);
        totalPendingBytes += bytes;
    }

    /** Counts the condition's nodes, because a bound from its encoded size is several times their charge. */
    private static long computeMaxCharge(OwnPledge pledge) {
        long baseBytes = OfferMemory.computeMaxBaseCharge(
                pledge.get(PledgeField.NAME_LENGTH) + pledge.getResourceId().length(),
                pledge.get(PledgeField.OPTIONS_LENGTH));
        return baseBytes + (pledge.hasOptions() ? OfferMemory.computeConditionCharge(pledge.getTerms()) : 0);
    }
}
