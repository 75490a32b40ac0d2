package dev.troth.core.owner.grant;

import dev.troth.core.pool.PoolLimits;
import dev.troth.core.pool.Profile;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.PoolChanged;
import dev.troth.proto.PoolDebit;
import dev.troth.proto.PoolReport;
import dev.troth.proto.PoolRow;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.List;

/**
 * The kW of one resource that one home may commit to the shared pledges of its rounds with one deadline. Only that home's
 * messages lower it. It is part of the resource's state, and its fields are those of {@link PoolRow}.
 */
public final class Pool {
    private final PoolKey key;

    private Profile requested = Profile.ZERO;
    private Profile granted = Profile.ZERO;
    private Profile released = Profile.ZERO;
    private Profile committed = Profile.ZERO;
    private Profile held = Profile.ZERO;
    private Profile declined = Profile.ZERO;
    private Profile forfeited = Profile.ZERO;
    private String declinedRoundId = "";
    private PoolReport report = PoolReport.getDefaultInstance();
    private boolean isComplete;

    // Maintained by ResourcePools.
    boolean isChanged;
    boolean hasRow;
    boolean isCountedAsBlocked;

    Pool(PoolKey key) {
        this.key = key;
    }

    void restoreRow(PoolRow row) {
        requested = Profile.fromProto(row.getRequested());
        report = row.getReport();
        granted = Profile.fromProto(report.getGranted());
        released = Profile.fromProto(row.getReleased());
        committed = Profile.fromProto(row.getCommitted());
        declined = Profile.fromProto(row.getDeclined());
        forfeited = Profile.fromProto(row.getForfeited());
        declinedRoundId = row.getDeclinedRoundId();
        isComplete = row.getComplete();
        held = granted.subtract(released).subtract(committed);
        hasRow = true;
    }

    /** Returns the kW that leave the pool and stay consumed. */
    Profile applyEvent(PoolChanged event) {
        Profile consumed = Profile.ZERO;
        switch (event.getKindCase()) {
            case REQUESTED -> {
                requested = Profile.fromProto(event.getRequested().getRequested());
                released = Profile.fromProto(event.getRequested().getReleased());
                Profile kw = Profile.fromProto(event.getRequested().getForfeited());
                declined = declined.subtract(kw);
                forfeited = forfeited.add(kw);
            }
            case RESTORED -> {
                Profile kw = Profile.fromProto(event.getRestored());
                declined = declined.add(kw);
                forfeited = forfeited.subtract(kw);
            }
            case REPORTED -> {
                PoolReport reported = event.getReported();
                report = reported.getHolderIdsCount() + reported.getTakenByCount() == 0
                        ? reported
                        : reported.toBuilder().clearHolderIds().clearTakenBy().build();
                granted = Profile.fromProto(report.getGranted());
            }
            case DEBITED -> {
                PoolDebit debit = event.getDebited();
                if (!Mutation.POOL_NOT_DEBITED.isActive()) {
                    debit(
                            Profile.of(debit.getStartMillis(), debit.getEndMillis(), debit.getKw()),
                            Profile.of(debit.getStartMillis(), debit.getEndMillis(), debit.getDeclinedKw()));
                }
            }
            case COMPLETED -> consumed = complete(!event.getCompleted() || Mutation.COMPLETE_RELEASES_ALL.isActive());
            case ABANDONED -> {
                consumed = Profile.fromProto(event.getAbandoned());
                debit(consumed, consumed);
            }
            case KIND_NOT_SET -> throw new InvariantViolation("pool event without a kind: " + key);
        }
        held = granted.subtract(released).subtract(committed);
        return consumed;
    }

    /** No counter changes, because an outcome that commits these kW may be in flight. */
    void addDecline(String roundId, Profile pledge) {
        Profile marked = declined.add(pledge).min(getUsable());
        if (!marked.equals(declined) && !Mutation.DECLINED_GRANT_RELEASED.isActive()) {
            declined = marked;
            declinedRoundId = roundId;
        }
    }

    /**
     * Returns the declined kW that a request forfeits.
     *
     * @param stated what the request itself forfeits
     * @param pledged the pool's live pledges
     */
    Profile computeForfeited(Profile release, Profile stated, Profile pledged) {
        Profile remaining = held.subtract(release);
        Profile unusable = getUsable().getExcessOver(remaining.max(pledged));
        return unusable.max(stated.min(release)).min(declined);
    }

    /** Returns the forfeited kW that the live pledges lack beside {@code freeKw}, at most {@code lostKw}, in {@code step}. */
    long computeRestorableKw(Profile.Segment step, Profile pledged, long freeKw, long lostKw) {
        Window window = step.window();
        long lackingKw =
                pledged.subtract(getUsable()).getMaxKw(window.getStartMillis(), window.getEndMillis()) - freeKw;
        return Math.max(0, Math.min(Math.min(lackingKw, lostKw), step.kw()));
    }

    public PoolKey getKey() {
        return key;
    }

    /** Returns what the home may commit. */
    public Profile getHeld() {
        return held;
    }

    /** Returns what no other pool, claim or firm pledge can have now. */
    public Profile getOccupied() {
        return getUsable().add(forfeited);
    }

    /** Returns the part of {@link #getOccupied} that never becomes free. An outcome commits it, or the pool's end consumes it. */
    public Profile getUnreleasable() {
        return declined.add(forfeited);
    }

    /** Returns the declined kW that the pool's own live pledges can still use. */
    public Profile getDeclined() {
        return declined;
    }

    /** Returns the part of {@link #getHeld} that prevents lower limits, given the pool's live pledges. */
    public Profile getUndeclined(Profile pledged) {
        return held.getExcessOver(declined).max(held.min(pledged));
    }

    /** Returns what the home has selected, including its commitments whose outcomes are not applied yet. */
    public Profile getDemand() {
        return isComplete ? held : requested.getExcessOver(released.add(committed));
    }

    /** Returns whether the home has decided all rounds of the pool, and so releases nothing more. */
    public boolean isComplete() {
        return isComplete;
    }

    /** Returns whether the pool has all that it requests, and knows so. Only a rival that waits can change its report. */
    boolean isSatisfied() {
        return isComplete || (report.getFinal() && isUnlimited() && granted.covers(requested));
    }

    /** Returns whether an undecided round of another pool or claim has kW that this pool's pledges lack. */
    boolean isBlocked() {
        return !isComplete && (!report.getAvailable().equals(report.getAttainable()) || !granted.covers(requested));
    }

    boolean isUnlimited() {
        return PoolLimits.isUnlimited(report.getAvailable()) && PoolLimits.isUnlimited(report.getAttainable());
    }

    boolean hasEnded() {
        return isComplete && held.isZero();
    }

    boolean hasDeclines() {
        return !declinedRoundId.isEmpty();
    }

    String getDeclinedRoundId() {
        return declinedRoundId;
    }

    /** Returns what the pool holds, or can be granted again without free capacity. */
    Profile getUsable() {
        return declined.isZero() ? held : held.max(declined);
    }

    Profile getForfeited() {
        return forfeited;
    }

    Profile getRequested() {
        return requested;
    }

    Profile getGranted() {
        return granted;
    }

    Profile getReleased() {
        return released;
    }

    Profile getCommitted() {
        return committed;
    }

    /** Returns the last one, without names. */
    PoolReport getReport() {
        return report;
    }

    void captureRow(String resourceId, List<RowSource> sources) {
        String rowId = resourceId + " " + key.homeId();
        long deadlineMillis = key.deadlineMillis();
        if (hasEnded()) {
            sources.add(output -> output.accept(Table.POOL.encodeDeletion(rowId, deadlineMillis)));
            return;
        }
        PoolRow row = PoolRow.newBuilder()
                .setResourceId(resourceId)
                .setHomeId(key.homeId())
                .setDeadlineMillis(deadlineMillis)
                .setRequested(requested.toProto())
                .setReleased(released.toProto())
                .setCommitted(committed.toProto())
                .setDeclined(declined.toProto())
                .setForfeited(forfeited.toProto())
                .setDeclinedRoundId(declinedRoundId)
                .setReport(report)
                .setComplete(isComplete)
                .build();
        sources.add(output -> output.accept(Table.POOL.encodeRow(row, rowId, deadlineMillis)));
        hasRow = true;
    }

    private void debit(Profile kw, Profile declinedKw) {
        if (!declined.isZero()) {
            declined = declined.getExcessOver(declinedKw).min(getUsable().subtract(kw));
        }
        committed = committed.add(kw);
    }

    /** What the home has committed, but no applied outcome has debited, is below {@link #requested}, and so stays held. */
    private Profile complete(boolean releasesAll) {
        Profile release = releasesAll ? held : held.min(granted.getExcessOver(requested));
        released = released.add(release);
        isComplete = true;
        if (!hasDeclines()) {
            return Profile.ZERO;
        }
        Profile unusable = getUsable().subtract(held.subtract(release)).min(declined);
        Profile consumed = unusable.add(forfeited);
        declined = declined.subtract(unusable);
        forfeited = Profile.ZERO;
        return consumed;
    }
}
