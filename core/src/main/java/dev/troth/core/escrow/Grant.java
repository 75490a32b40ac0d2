package dev.troth.core.escrow;

import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.GrantRequested;
import dev.troth.proto.GrantRow;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The kW of one resource that one round's home may commit to its shared pledges. It lasts from the first request to the
 * outcome, and so can outlast its {@link SharedClaim}. Only a request or the outcome lowers it.
 *
 * <p>Only the home knows which pledges a grant is for. A decline therefore takes granted kW from all other rounds at once,
 * but not from the live pledges of its own round.
 */
final class Grant {
    final ResourceActor resource;
    final RoundPledges round;

    /** Whether the next checkpoint captures this grant. Maintained by {@link Grants}. */
    boolean changed;

    /** Maintained by {@link Grants}. */
    boolean isIndexedAsUnsatisfied;

    private final Window window;
    private @Nullable SharedClaim claim;

    private GrantRequest request = GrantRequest.getDefaultInstance();
    private long untilMillis;

    /** Null until the request is answered. */
    private @Nullable GrantReport report;

    private long declinedKw;
    private long consumedKw;
    private boolean hasRow;
    private boolean hasEnded;

    Grant(ResourceActor resource, RoundPledges round) {
        this.resource = resource;
        this.round = round;
        window = round.getWindow();
        findClaim();
    }

    /** Call it after a change to the round's shared pledges. */
    void findClaim() {
        claim = resource.getHoldings().getClaims().find(round);
    }

    @Nullable
    SharedClaim getClaim() {
        return claim;
    }

    /** Returns whether the claim has all that it can use, and knows so. Only a rival that waits can then change its report. */
    boolean isSatisfied() {
        return report != null
                && !report.getWaiting()
                && report.getKeepKw() == report.getAttainableKw()
                && report.getKeepKw() >= getLiveKw();
    }

    /** Returns whether the grant can take capacity from others, or is recalled. */
    boolean isContending() {
        return report == null || isWaiting() || isRecalled();
    }

    void restoreRow(GrantRow row) {
        request = row.getRequest();
        untilMillis = row.getUntilMillis();
        report = row.hasReport() ? row.getReport() : null;
        declinedKw = row.getDeclinedKw();
        consumedKw = row.getConsumedKw();
        hasRow = true;
    }

    void applyRequested(GrantRequested event) {
        request = event.getRequest();
        untilMillis = event.getUntilMillis();
        report = null;
        declinedKw -= event.getConsumedKw();
        consumedKw += event.getConsumedKw();
    }

    void applyRestored(long kw) {
        declinedKw += kw;
        consumedKw -= kw;
    }

    void applyReported(GrantReport event) {
        report = event.getTakenByCount() == 0
                ? event
                : event.toBuilder().clearTakenBy().build();
    }

    void applyEnded() {
        request = GrantRequest.getDefaultInstance();
        report = null;
        declinedKw = 0;
        hasEnded = true;
    }

    /** The grant stays, because an outcome that commits a sibling of the declined pledge may be in flight. */
    void addDecline(long kw) {
        if (Mutation.DECLINED_GRANT_RELEASED.isActive()) {
            return;
        }
        if (Mutation.DECLINE_LOWERS_GRANT.isActive() && report != null) {
            report = report.toBuilder()
                    .setGrantedKw(Math.max(0, getGrantedKw() - kw))
                    .build();
            return;
        }
        declinedKw = Math.min(declinedKw + kw, getHeldKw());
    }

    Window getWindow() {
        return window;
    }

    GrantRequest getRequest() {
        return request;
    }

    /** Returns the last answer to the request, without {@code taken_by}, or null. */
    @Nullable
    GrantReport getReport() {
        return report;
    }

    long getGrantedKw() {
        return report == null ? request.getKeepKw() : report.getGrantedKw();
    }

    /** Returns what no other round can have. */
    long getHeldKw() {
        return Math.max(getGrantedKw(), declinedKw);
    }

    /** A request times out only after its first answer, so a delayed pass still serves it. */
    long getRequestedKw(long nowMillis) {
        return report == null || (isWaiting() && nowMillis < untilMillis) ? request.getRequestedKw() : getGrantedKw();
    }

    /** Returns the requested kW that the grant lacks and that no commitment has taken, as of the last report. */
    long getLackingKw(long nowMillis) {
        long expectedKw = report == null ? Long.MAX_VALUE : report.getExpectedKw();
        return Math.max(0, Math.min(getRequestedKw(nowMillis), expectedKw) - getGrantedKw());
    }

    boolean isWaiting() {
        return report != null && report.getWaiting();
    }

    boolean isRecalled() {
        return report != null && report.getKeepKw() < report.getGrantedKw();
    }

    /** Returns whether a request of the resource has timed out during a recall that the home has yet to answer. */
    boolean isRecallOverdue() {
        return report != null && report.getRecallOverdue();
    }

    long getUntilMillis() {
        return untilMillis;
    }

    /** Returns the part of {@link #getHeldKw} that never becomes free. The outcome commits or consumes it. */
    long getDeclinedKw() {
        return declinedKw;
    }

    /** Returns the declined kW that neither {@code keepKw} nor the live pledges need. */
    long getUnusableKw(long keepKw) {
        return Math.clamp(getHeldKw() - Math.max(keepKw, getLiveKw()), 0, declinedKw);
    }

    /** Returns the part of the grant that prevents lower limits. It covers every outcome's commitments that are not declined. */
    long getUndeclinedKw() {
        return Math.clamp(getLiveKw(), getGrantedKw() - declinedKw, getGrantedKw());
    }

    /** Returns the declined kW that its requests have turned into a commitment. */
    long getConsumedKw() {
        return consumedKw;
    }

    /** Returns the part of {@link #getConsumedKw} that the live pledges lack. */
    long getRestorableKw() {
        return claim == null ? 0 : Math.clamp(getLiveKw() - getHeldKw() - getUnlockedKw(), 0, consumedKw);
    }

    long getUnlockedKw() {
        return resource.getHoldings().getCapacity().getUnlockedKw(window);
    }

    boolean hasEnded() {
        return hasEnded;
    }

    void captureRow(List<RowSource> sources) {
        if (hasEnded) {
            if (hasRow) {
                sources.add(output -> output.accept(Table.GRANT.encodeDeletion(getRowId())));
            }
            return;
        }
        GrantRow.Builder builder = GrantRow.newBuilder()
                .setResourceId(resource.getId())
                .setRoundId(round.getId())
                .setRequest(request)
                .setUntilMillis(untilMillis)
                .setDeclinedKw(declinedKw)
                .setConsumedKw(consumedKw);
        GrantRow row = (report == null ? builder : builder.setReport(report)).build();
        sources.add(output -> output.accept(Table.GRANT.encodeRow(row, getRowId())));
        hasRow = true;
    }

    private long getLiveKw() {
        return claim == null ? 0 : claim.sharedKw;
    }

    private String getRowId() {
        return resource.getId() + " " + round.getId();
    }
}
