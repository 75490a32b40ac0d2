package dev.troth.core.escrow;

import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.GrantRequested;
import dev.troth.proto.GrantRow;
import dev.troth.proto.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The kW of one resource that one round's home may commit to its shared pledges. It lasts from the first request to the
 * outcome, and so can outlast its {@link SharedClaim}. Only a request or the outcome lowers it.
 */
final class Grant {
    final ResourceActor resource;
    final RoundPledges round;

    /** Whether the next checkpoint captures this grant. Maintained by {@link Grants}. */
    boolean changed;

    private GrantRequest request = GrantRequest.getDefaultInstance();
    private long untilMillis;

    /** Null until the request is answered. */
    private @Nullable GrantReport report;

    private long declinedKw;
    private boolean timedOut;
    private boolean hasRow;
    private boolean hasEnded;

    Grant(ResourceActor resource, RoundPledges round) {
        this.resource = resource;
        this.round = round;
    }

    void restoreRow(GrantRow row) {
        request = row.getRequest();
        untilMillis = row.getUntilMillis();
        report = row.hasReport() ? row.getReport() : null;
        declinedKw = row.getDeclinedKw();
        timedOut = row.getTimedOut();
        hasRow = true;
    }

    void applyRequested(GrantRequested event) {
        request = event.getRequest();
        untilMillis = event.getUntilMillis();
        report = null;
        declinedKw -= event.getConsumedKw();
    }

    void applyReported(GrantReport event) {
        report = event.getTakenByCount() == 0
                ? event
                : event.toBuilder().clearTakenBy().build();
        if (!event.getWaiting() && request.getRequestedKw() > 0) {
            timedOut = event.getGrantedKw() < request.getRequestedKw();
        }
    }

    void applyEnded() {
        request = GrantRequest.getDefaultInstance();
        report = null;
        hasEnded = true;
    }

    /** The grant stays, because an outcome that commits a sibling of the declined pledge may be in flight. */
    void addDecline(long kw) {
        long remainingKw = getGrantedKw() - declinedKw;
        boolean wasGranted =
                kw <= remainingKw && (getGrantedKw() >= request.getRequestedKw() || !hasFittingPledge(remainingKw));
        // Only the home knows which pledges a partial grant is for, so the live ones keep what they can use.
        declinedKw += wasGranted ? kw : Math.clamp(remainingKw - getLiveKw(), 0, kw);
    }

    Window getWindow() {
        return round.getWindow();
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

    /** A request times out only after its first answer, so a delayed pass still serves it. */
    long getRequestedKw(long nowMillis) {
        return report == null || (isWaiting() && nowMillis < untilMillis) ? request.getRequestedKw() : getGrantedKw();
    }

    boolean isWaiting() {
        return report != null && report.getWaiting();
    }

    /** Returns whether the home has released the grant although no recall for it has failed. */
    boolean isReleased() {
        return request.getRequestedKw() == 0 && !timedOut;
    }

    long getUntilMillis() {
        return untilMillis;
    }

    /** Returns the part of the grant that declined pledges consume when it falls. */
    long getDeclinedKw() {
        return declinedKw;
    }

    /** Returns the part of the grant that prevents lower limits. It covers every outcome's commitments that are not declined. */
    long getUndeclinedKw() {
        return Math.clamp(getLiveKw(), getGrantedKw() - declinedKw, getGrantedKw());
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
                .setTimedOut(timedOut);
        GrantRow row = (report == null ? builder : builder.setReport(report)).build();
        sources.add(output -> output.accept(Table.GRANT.encodeRow(row, getRowId())));
        hasRow = true;
    }

    private long getLiveKw() {
        SharedClaim claim = resource.getHoldings().getClaims().find(round);
        return claim == null ? 0 : claim.sharedKw;
    }

    private boolean hasFittingPledge(long limitKw) {
        SharedClaim claim = resource.getHoldings().getClaims().find(round);
        return claim != null && claim.streamPledges().anyMatch(pledge -> pledge.getKw() <= limitKw);
    }

    private String getRowId() {
        return resource.getId() + " " + round.getId();
    }
}
