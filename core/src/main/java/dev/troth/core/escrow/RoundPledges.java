package dev.troth.core.escrow;

import com.google.protobuf.ByteString;
import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.escrow.page.PledgePages;
import dev.troth.core.owner.grant.PoolKey;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.store.StateReader;
import dev.troth.core.validation.Limits;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The pledges that this organization's resources have in one round, with their totals. Each pledge is part of its
 * resource's state, and only that actor's events change it. They are stored by round because messages name them so.
 */
final class RoundPledges extends PledgePages {
    /** The order in which rounds get shared capacity: earliest deadline first. */
    static final Comparator<RoundPledges> PRIORITY = (first, second) -> first.deadlineMillis != second.deadlineMillis
            ? Long.compare(first.deadlineMillis, second.deadlineMillis)
            : first.getId().compareTo(second.getId());

    private static final Comparator<Grant> BY_RESOURCE = Comparator.comparingInt(grant -> grant.resource.getNumber());

    /** The time that a round needs after a wait, for a report and a probe. */
    private static final long DECISION_MARGIN_MILLIS = 2_000;

    private final IntFunction<ResourceActor> resources;
    private final RoundTerms terms;
    private final Window window;
    private final long deadlineMillis;
    private final boolean hasIntervals;

    private final boolean isPooled;
    private @Nullable PoolKey poolKey;
    private boolean closing;
    private int acceptedCount;
    private long pledgedKw;

    // Not stored. A retired round has no pending pledge, and so needs no lastNumber.
    private int lastNumber;
    private int answeredCount;
    private int unfinishedCount;
    private int liveCount;
    private int deferredHoldCount;
    private int endedGrantCount;

    /** Null while there is none. Each is part of its resource's state. */
    private @Nullable List<Grant> grants;

    // Maintained by EscrowMemory.
    long chargedBytes;

    // Maintained by DeferredHolds. No earlier pledge has a deferred hold.
    int nextHoldIndex;

    // Maintained by PledgeLinks.
    int linkSlot;
    int linkCount;

    /**
     * @param window equal to that of the row's terms
     * @param resources returns the resource that has a number
     */
    RoundPledges(ParticipationRow row, Window window, StateReader store, IntFunction<ResourceActor> resources) {
        super(row, store);
        this.resources = resources;
        this.window = window;
        terms = row.getTerms();
        hasIntervals = terms.hasIntervals();
        deadlineMillis = row.getTerms().getDeadlineMillis();
        isPooled = Rules.decode(row.getRulesVersion()).has(Feature.POOLED_GRANTS);
        closing = row.getClosing();
        acceptedCount = row.getAcceptedCount();
        pledgedKw = row.getPledgedKw();
        answeredCount = row.getOfferedCount();
    }

    /** Returns whether the round's shared pledges are granted through pools. */
    boolean isPooled() {
        return isPooled;
    }

    PoolKey getPoolKey() {
        if (poolKey == null) {
            poolKey = new PoolKey(
                    deadlineMillis, Identifiers.getOrganizationId(getId()).intern());
        }
        return poolKey;
    }

    long getGraceEndMillis() {
        return deadlineMillis + terms.getGraceMillis();
    }

    /** Returns the time after which a wait for a grant may leave the round too little time to finalize. */
    long getLatestWaitEndMillis() {
        long decideByMillis = terms.getDecideByMillis() == 0 ? Long.MAX_VALUE : terms.getDecideByMillis();
        return Math.min(decideByMillis, window.getEndMillis() - Limits.DELIVERY_MARGIN_MILLIS) - DECISION_MARGIN_MILLIS;
    }

    /** Reads every pledge of a round that was stored as live. */
    void indexPledges() {
        for (OwnPledge pledge : listPledges()) {
            unfinishedCount += pledge.isFinished() ? 0 : 1;
            liveCount += pledge.isLive() ? 1 : 0;
            deferredHoldCount += pledge.isHoldDeferred() ? 1 : 0;

            if (pledge.isPending()) {
                answeredCount--;
            } else {
                lastNumber = pledge.getNumber();
            }
        }
    }

    /** Adds a pledge that has only a name and options. */
    OwnPledge addPledge(String name, ByteString options) {
        int index = getOfferedCount();
        return new OwnPledge(this, index, appendPledge(name, options));
    }

    /** Accounts for a change to {@code pledge}. */
    void updatePledge(OwnPledge pledge, OwnPledge.Contribution before, OwnPledge.Contribution after) {
        unfinishedCount += (before.finished() ? 1 : 0) - (after.finished() ? 1 : 0);
        liveCount += (after.live() ? 1 : 0) - (before.live() ? 1 : 0);
        pledgedKw += after.countedKw() - before.countedKw();
        if (before.pending() && !after.pending()) {
            answeredCount++;
            if (pledge.wasAccepted()) {
                acceptedCount++;
                lastNumber = pledge.getNumber();
            } else {
                // A refused pledge has no number. This is only its key for findPledge.
                pledge.page.set(pledge.slot, PledgeField.NUMBER, lastNumber);
            }
        }
    }

    /** Accounts for {@link OwnPledge#applyDeferredOutcome}. */
    void addDeferredHold(OwnPledge pledge) {
        unfinishedCount -= pledge.isFinished() ? 1 : 0;
        deferredHoldCount++;
    }

    void removeDeferredHold() {
        deferredHoldCount--;
    }

    int getDeferredHoldCount() {
        return deferredHoldCount;
    }

    boolean hasDeferredHolds() {
        return deferredHoldCount > 0;
    }

    OwnPledge getPledge(int index) {
        return new OwnPledge(this, index, getPage(index));
    }

    /** Returns a view of all pledges, in the order in which they were offered. */
    List<OwnPledge> listPledges() {
        return new AbstractList<>() {
            @Override
            public OwnPledge get(int index) {
                return getPledge(index);
            }

            @Override
            public int size() {
                return getOfferedCount();
            }
        };
    }

    /** Returns the pledges that have a number, in ascending order. */
    List<OwnPledge> listAcceptedPledges() {
        List<OwnPledge> accepted = new ArrayList<>(acceptedCount);
        for (int index = 0; index < answeredCount; index++) {
            OwnPledge pledge = getPledge(index);
            if (pledge.wasAccepted()) {
                accepted.add(pledge);
            }
        }
        return accepted;
    }

    /** Returns the pledge that the home's next answer concerns, or null. The home answers offers in order. */
    @Nullable
    OwnPledge findOldestPending() {
        return answeredCount < getOfferedCount() ? getPledge(answeredCount) : null;
    }

    /** Returns the pledge at or after {@code firstIndex} to which the home gave {@code number}, or null. */
    @Nullable
    OwnPledge findPledge(int number, int firstIndex) {
        int index = searchNumber(number, firstIndex);
        OwnPledge pledge = index < answeredCount ? getPledge(index) : null;
        return pledge != null && pledge.wasAccepted() && pledge.getNumber() == number ? pledge : null;
    }

    /** Returns the first index, from {@code firstIndex} on, whose pledge is pending or has at least {@code number}. */
    int searchNumber(int number, int firstIndex) {
        int low = firstIndex;
        int high = answeredCount;
        // A message usually lists consecutive pledges, so the search starts at firstIndex and not in the middle.
        for (int probe = low; low < high; probe = (low + high) >>> 1) {
            if (getPage(probe).get(getSlot(probe), PledgeField.NUMBER) < number) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return low;
    }

    void addGrant(Grant grant) {
        if (grants == null) {
            grants = new ArrayList<>(1);
        }
        grants.add(grant);
    }

    /** Returns the round's grants by resource number. The caller must not change the list. */
    List<Grant> listGrants() {
        if (grants == null) {
            return List.of();
        }
        grants.sort(BY_RESOURCE);
        return grants;
    }

    void prefetchGrants(Prefetcher prefetcher) {
        if (grants != null) {
            grants.forEach(grant -> prefetcher.touch(grant.getUndeclinedKw()));
        }
    }

    boolean hasGrants() {
        return grants != null;
    }

    /** Only the outcome ends grants, so the list keeps the ended ones until the last has ended. */
    void countEndedGrant() {
        if (grants != null && ++endedGrantCount == grants.size()) {
            grants = null;
        }
    }

    String getResourceId(int resourceNumber) {
        return getResource(resourceNumber).getId();
    }

    ResourceActor getResource(int resourceNumber) {
        return resources.apply(resourceNumber);
    }

    Window getWindow() {
        return window;
    }

    /** Returns the window of a pledge with valid {@code pledgeTerms}. */
    Window getWindow(PledgeTerms pledgeTerms) {
        return pledgeTerms.hasWindow() ? pledgeTerms.getWindow() : window;
    }

    boolean hasIntervals() {
        return hasIntervals;
    }

    long getDeadlineMillis() {
        return deadlineMillis;
    }

    /** Returns whether a request has shown that the home's deadline has passed. */
    boolean isClosing() {
        return closing;
    }

    void markClosing() {
        closing = true;
    }

    int getAnsweredCount() {
        return answeredCount;
    }

    int getAcceptedCount() {
        return acceptedCount;
    }

    long getPledgedKw() {
        return pledgedKw;
    }

    /** Returns the highest number that the home gave to a pledge of this organization, or 0. */
    int getLastNumber() {
        return lastNumber;
    }

    /** Returns whether a pledge can still be committed. */
    boolean hasLivePledge() {
        return liveCount > 0;
    }

    /** Returns whether no pledge awaits a further message from the home. */
    boolean isFinished() {
        return unfinishedCount == 0;
    }
}
