package dev.troth.core.closing;

import dev.troth.core.actor.Holders;
import dev.troth.proto.ClaimRow;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantRequest;
import dev.troth.protocol.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the home knows of one claim: a round's shared pledges on one resource. The fields are those of {@link ClaimRow}. */
final class Claim {
    /** An estimate before the first report after the deadline. */
    private static final long UNLIMITED_KW = Long.MAX_VALUE;

    final int index;
    final String resourceId;
    final int ownerIndex;

    private int sequence;
    private long requestedKw;
    private long intendedKw;
    private long grantedKw;
    private long keepKw;
    private long expectedKw = UNLIMITED_KW;
    private long attainableKw = UNLIMITED_KW;
    private boolean unanswered;
    private boolean waiting;
    private boolean repeatDue;
    private boolean yielded;
    private List<String> takenBy = List.of();

    Claim(int index, String resourceId, int ownerIndex) {
        this.index = index;
        this.resourceId = resourceId;
        this.ownerIndex = ownerIndex;
    }

    Claim createGrantedCopy() {
        Claim copy = new Claim(index, resourceId, ownerIndex);
        copy.grantedKw = UNLIMITED_KW;
        return copy;
    }

    /**
     * Returns the request that gives the owner these amounts, or null if it would change nothing.
     *
     * @param selectedKw what the round would commit now, or 0 if it states no intent
     */
    @Nullable
    GrantRequest createRequest(long neededKw, long selectedKw, long timeoutMillis, boolean isEarly) {
        long newKeepKw = Math.min(keepKw, neededKw);
        long newIntendedKw = Math.min(newKeepKw, selectedKw);
        boolean lowersAmount = newKeepKw < grantedKw || neededKw < requestedKw;
        boolean asksForMore = !isComplete(neededKw) && (!waiting || neededKw > requestedKw);
        if (!lowersAmount && !asksForMore && newIntendedKw == intendedKw && (isEarly || !repeatDue)) {
            return null;
        }
        return GrantRequest.newBuilder()
                .setResource(resourceId)
                .setSequence(sequence + 1)
                .setKeepKw(newKeepKw)
                .setRequestedKw(neededKw)
                .setIntendedKw(newIntendedKw)
                .setTimeoutMillis(timeoutMillis)
                .setEarly(isEarly)
                .build();
    }

    void applyRequest(GrantRequest request) {
        sequence = request.getSequence();
        requestedKw = request.getRequestedKw();
        intendedKw = request.getIntendedKw();
        grantedKw = request.getKeepKw();
        keepKw = grantedKw;
        unanswered = true;
        waiting = grantedKw < requestedKw;
        repeatDue = false;
    }

    /** Ignores a report that crossed a later request, because that request may have lowered the grant. */
    void applyReport(GrantReport report) {
        if (report.getSequence() != sequence && !Mutation.CROSSED_REPORT_COUNTED.isActive()) {
            if (Mutation.OLD_ESTIMATE_COUNTED.isActive() && !report.getEarly()) {
                expectedKw = report.getExpectedKw();
            }
            return;
        }
        grantedKw = report.getGrantedKw();
        keepKw = Mutation.RECALL_IGNORED.isActive() ? grantedKw : report.getKeepKw();
        unanswered = false;
        waiting = report.getWaiting();
        repeatDue = report.getRecallOverdue() || (report.getEarly() && report.getExpectedKw() < requestedKw);
        // Pledges and holds still change after an early report, so it must not exclude a pledge.
        if (!report.getEarly()) {
            expectedKw = report.getExpectedKw();
            attainableKw = report.getAttainableKw();
            takenBy = List.copyOf(Holders.limitList(report.getTakenByList(), index));
        }
    }

    /** Returns whether waiting would add none of {@code neededKw} to the grant. */
    boolean isComplete(long neededKw) {
        return grantedKw >= Math.min(expectedKw, neededKw);
    }

    boolean hasRequestedGrant() {
        return grantedKw == requestedKw && !isRecalled();
    }

    void markYielded() {
        yielded = true;
    }

    boolean isYielded() {
        return yielded;
    }

    boolean isRecalled() {
        return keepKw < grantedKw;
    }

    boolean isWaiting() {
        return waiting;
    }

    /** Returns whether the owner has reported that the claim waits, or an intent shows that some claim did. */
    boolean isContended() {
        return (waiting && !unanswered) || intendedKw > 0;
    }

    int getSequence() {
        return sequence;
    }

    long getGrantedKw() {
        return grantedKw;
    }

    long getExpectedKw() {
        return expectedKw;
    }

    long getAttainableKw() {
        return attainableKw;
    }

    List<String> getTakenBy() {
        return takenBy;
    }

    ClaimRow toRow() {
        return ClaimRow.newBuilder()
                .setIndex(index)
                .setSequence(sequence)
                .setRequestedKw(requestedKw)
                .setIntendedKw(intendedKw)
                .setGrantedKw(grantedKw)
                .setKeepKw(keepKw)
                .setExpectedKw(expectedKw)
                .setAttainableKw(attainableKw)
                .setUnanswered(unanswered)
                .setWaiting(waiting)
                .setRepeatDue(repeatDue)
                .setYielded(yielded)
                .addAllTakenBy(takenBy)
                .build();
    }

    void loadRow(ClaimRow row) {
        sequence = row.getSequence();
        requestedKw = row.getRequestedKw();
        intendedKw = row.getIntendedKw();
        grantedKw = row.getGrantedKw();
        keepKw = row.getKeepKw();
        expectedKw = row.getExpectedKw();
        attainableKw = row.getAttainableKw();
        unanswered = row.getUnanswered();
        waiting = row.getWaiting();
        repeatDue = row.getRepeatDue();
        yielded = row.getYielded();
        takenBy = List.copyOf(row.getTakenByList());
    }
}
