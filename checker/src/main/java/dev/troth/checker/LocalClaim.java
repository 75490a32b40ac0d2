package dev.troth.checker;

import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_PENDING;

import dev.troth.proto.GrantRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** One version 4 round's shared pledges on one resource, and their grant, as the owner's log shows them. */
final class LocalClaim {
    final String roundId;
    final ResourceModel resource;
    final Window window;
    final long deadlineMillis;
    private final long limitMillis;
    final List<LocalPledge> pledges = new ArrayList<>(1);

    GrantRequest request = GrantRequest.getDefaultInstance();
    long requestTimeoutAtMillis;
    long grantedKw;

    /** The grant, or the request while that is unanswered or waiting. */
    long demandedKw;

    /** What was granted and then declined, and is not consumed yet. No other round can have it. */
    long declinedKw;

    /** What declined pledges have consumed of the grant, apart from their commitments. */
    long consumedKw;

    /** What the outcome may still commit of the grant that it ended. */
    long committableKw;

    /** The pool from which the abandonment of its home has consumed kW. */
    @Nullable
    LocalPool abandonedPool;

    LocalClaim(String roundId, ResourceModel resource, Window window, RoundTerms terms) {
        this.roundId = roundId;
        this.resource = resource;
        this.window = window;
        deadlineMillis = terms.getDeadlineMillis();
        limitMillis = Math.min(
                window.getEndMillis() - RoundModel.MAX_DELIVERY_MARGIN_MILLIS,
                terms.getDecideByMillis() == 0 ? Long.MAX_VALUE : terms.getDecideByMillis());
    }

    /** Returns whether the round could expire if it waited until the request's timeout. */
    boolean mayExpireAfterTimeout() {
        return requestTimeoutAtMillis + ClosingModel.MAX_CUTOFF_MARGIN_MILLIS > limitMillis;
    }

    @Nullable
    LocalPool findPool() {
        return resource.pools.get(new LocalPool.Key(Identifiers.getOrganizationId(roundId), deadlineMillis));
    }

    /** Takes what the home has committed to this abandoned round so far, and returns whether the owner has consumed it. */
    boolean tryChargeAbandoned(long committedKw) {
        return committedKw <= consumedKw
                || (abandonedPool != null && abandonedPool.tryChargeAbandoned(this, committedKw - consumedKw));
    }

    boolean precedes(LocalClaim other) {
        return deadlineMillis == other.deadlineMillis
                ? roundId.compareTo(other.roundId) < 0
                : deadlineMillis < other.deadlineMillis;
    }

    void setAmounts(long newGrantedKw, long newDeclinedKw) {
        long previousKw = getClaimedKw();
        grantedKw = newGrantedKw;
        declinedKw = newDeclinedKw;
        resource.claim(window, getClaimedKw() - previousKw);
    }

    long getClaimedKw() {
        return Math.max(grantedKw, declinedKw);
    }

    /** Returns the amounts of the accepted pledges that are not declined. */
    LongSummaryStatistics summarizeLiveKw() {
        return pledges.stream()
                .filter(pledge -> pledge.status == PLEDGE_STATUS_ACCEPTED && !pledge.isCancelled())
                .mapToLong(pledge -> pledge.kw)
                .summaryStatistics();
    }

    /** Returns the live kW, and what the pending pledges would add to them. */
    long sumHeldKw() {
        return summarizeLiveKw().getSum()
                + pledges.stream()
                        .filter(pledge -> pledge.status == PLEDGE_STATUS_PENDING)
                        .mapToLong(pledge ->
                                Math.max(0, pledge.kw - (pledge.predecessor == null ? 0 : pledge.predecessor.kw)))
                        .sum();
    }

    /** Returns the kW that stay consumed, but that no live pledge can use within the grant. They do not prevent a lower capacity. */
    long getUnusableKw() {
        long usableKw = Math.min(grantedKw, summarizeLiveKw().getSum());
        return consumedKw + Math.clamp(getClaimedKw() - usableKw, 0, declinedKw);
    }

    @Override
    public String toString() {
        return "the grant of " + roundId + " on " + resource.id;
    }
}
