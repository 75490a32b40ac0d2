package dev.troth.core.escrow;

import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_TOO_LARGE;

import dev.troth.core.escrow.page.PledgeField;
import dev.troth.proto.ApiError;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Charges one organization's resources and pledges for the heap that they take at their peak. The charges derive from
 * the actors' state, so they are not stored. Input that would raise a sum above its limit is refused.
 */
final class EscrowMemory {

    /** For the first page of a round that has a pledge. */
    private static final long ROUND_BYTES = 768;

    private static final long PLEDGE_BYTES = 384;
    private static final long SHARED_PLEDGE_BYTES = 896;
    /** Added for a pledge with a window or a group: its entry in a group, and a step of that group's power. */
    private static final long GROUP_MEMBER_BYTES = 256;

    /** Each home may have this fraction of the limit on pending pledges, whatever the others have. */
    private static final long PENDING_SHARE_COUNT = 128;

    /** A subject may use this multiple of the memory that is free. */
    private static final long SHARE_OF_FREE_BYTES = 15;

    private final EscrowLimits limits;
    private final SharedTables tables;
    private ChargeRates rates = ChargeRates.COMPACT;

    private long resourceBytes;
    private long pledgeBytes;
    private int limitFactor = 1;

    EscrowMemory(EscrowLimits limits, SharedTables tables) {
        this.tables = tables;
        this.limits = limits;
    }

    void setLimitFactor(int factor) {
        limitFactor = factor;
    }

    int getLimitFactor() {
        return limitFactor;
    }

    void setRates(ChargeRates newRates, List<ResourceActor> resources) {
        if (!newRates.equals(rates)) {
            rates = newRates;
            for (ResourceActor resource : resources) {
                updateCharge(resource);
                updateTermsCharge(resource);
            }
        }
    }

    long getChargedBytes() {
        return resourceBytes + getPledgeBytes();
    }

    /** Returns whether {@code terms} have a higher charge than {@code resource} has now. */
    boolean raisesCharge(ResourceActor resource, ResourceTerms terms) {
        return rates.estimateResourceBytes(new ResourceLimits(terms, terms), resource.getSubjectCount())
                > resource.chargedBytes;
    }

    /** Call it after each change to the terms, the subjects or the holdings of {@code resource}. */
    void updateCharge(ResourceActor resource) {
        int windowBytes = rates.estimateWindowBytes(resource.getHoldings());
        boolean hasNewSubject = resource.chargedSubjectCount != resource.getSubjectCount();
        if (hasNewSubject || windowBytes != resource.chargedWindowBytes) {
            addWindowBytes(resource, -resource.chargedWindowBytes);
            resource.chargedSubjectCount = resource.getSubjectCount();
            resource.chargedWindowBytes = windowBytes;
            addWindowBytes(resource, windowBytes);
        }
        if (hasNewSubject || resource.chargedVersion != resource.getVersion()) {
            updateTermsCharge(resource);
        }
    }

    /** A pledge counts, also for its subject, until its round retires. That includes a refused one. */
    void chargePledge(ResourceActor resource, OwnPledge pledge) {
        RoundPledges round = pledge.getRound();
        long bytes = estimatePledgeBytes(pledge);
        resource.getSubject(pledge.getSubjectIndex()).chargedBytes += bytes;
        bytes += round.chargedBytes == 0 ? ROUND_BYTES : 0;
        round.chargedBytes += bytes;
        pledgeBytes += bytes;
    }

    /** Takes a retired round, any number of times. */
    void releaseRound(RoundPledges round, Resources resources) {
        if (round.chargedBytes > 0) {
            for (OwnPledge pledge : round.listPledges()) {
                resources.getOwner(pledge).getSubject(pledge.getSubjectIndex()).chargedBytes -=
                        estimatePledgeBytes(pledge);
            }
            pledgeBytes -= round.chargedBytes;
            round.chargedBytes = 0;
        }
    }

    /** Returns why {@code resource}, which is null if it is new, cannot have {@code newLimits}; or null. */
    @Nullable
    ApiError checkTerms(String resourceId, @Nullable ResourceActor resource, ResourceLimits newLimits) {
        return checkResourceBytes("terms of resource " + resourceId + " need ", computeAddedBytes(resource, newLimits));
    }

    long computeAddedBytes(@Nullable ResourceActor resource, ResourceLimits newLimits) {
        return resource == null
                ? rates.estimateResourceBytes(newLimits, 0)
                : rates.estimateResourceBytes(newLimits, resource.getSubjectCount()) - resource.chargedBytes;
    }

    long getFreeResourceBytes() {
        return Math.max(0, getMaxResourceBytes() - resourceBytes);
    }

    /** Returns why {@code subject} cannot add a pledge in {@code window}, or null. */
    @Nullable
    ApiError checkPledge(ResourceActor resource, String subject, Window window, boolean isShared) {
        if (getPledgeBytes() >= getMaxPledgeBytes()) {
            return ApiErrors.create(
                    ERROR_CODE_OVERLOADED,
                    "this organization's commitments and its pledges in unfinished rounds have reached the limit of "
                            + getMaxPledgeBytes() + " bytes of memory");
        }
        Holdings holdings = resource.getHoldings();
        SharedClaims claims = holdings.getClaims();
        if (holdings.getWindowCount() >= limits.maxWindowCount()
                && (isShared ? claims.getWindows().find(window) == null : !holdings.hasReservation(window))) {
            return createWindowError(resource, "pledges or commitments", limits.maxWindowCount());
        }
        if (isShared
                && claims.getWindows().size() >= limits.maxSharedWindowCount()
                && claims.getWindows().find(window) == null) {
            return createWindowError(resource, "shared pledges", limits.maxSharedWindowCount());
        }
        if (isShared && holdings.getSharedPledgeCount() >= limits.maxSharedPledgeCount()) {
            return ApiErrors.create(
                    ERROR_CODE_OVERLOADED,
                    "resource " + resource.getId() + " has " + limits.maxSharedPledgeCount()
                            + " live shared pledges, which is the limit");
        }
        return resource.hasSubject(subject)
                ? null
                : checkResourceBytes(
                        "the first pledge of subject=" + subject + " on resource " + resource.getId() + " needs ",
                        rates.estimateResourceBytes(holdings.getLimits(), resource.getSubjectCount() + 1)
                                - resource.chargedBytes);
    }

    /** Returns whether so little is free that a subject can have reached its share. */
    boolean isScarce(long remainingHeapBytes) {
        return getPledgeBytes() / SHARE_OF_FREE_BYTES > getFreePledgeBytes(remainingHeapBytes);
    }

    /** Returns why {@code subject} has to leave the free memory to others, or null. */
    @Nullable
    ApiError checkSubjectShare(String subject, @Nullable ResourceActor resource, long remainingHeapBytes) {
        Subject known = tables.findSubject(subject);
        long usedBytes = known == null ? 0 : known.chargedBytes;
        if (resource != null && resource.getSubjectCount() > 0) {
            usedBytes = Math.max(usedBytes, resource.getSubject(resource.getSubjectCount() - 1).chargedBytes);
        }
        long freeBytes = getFreePledgeBytes(remainingHeapBytes);
        return usedBytes <= SHARE_OF_FREE_BYTES * freeBytes
                ? null
                : ApiErrors.create(
                        ERROR_CODE_OVERLOADED,
                        "the pledges and commitments of subject=" + subject + " have reached their share of this"
                                + " organization's limit of " + getMaxPledgeBytes()
                                + " bytes, or of its heap; the last " + freeBytes + " bytes are for other subjects");
    }

    private long getFreePledgeBytes(long remainingHeapBytes) {
        return Math.max(0, Math.min(remainingHeapBytes, getMaxPledgeBytes() - getPledgeBytes()));
    }

    private long getMaxPledgeBytes() {
        return limits.maxPledgeBytes() * limitFactor;
    }

    private long getMaxResourceBytes() {
        return limits.maxResourceBytes() * limitFactor;
    }

    private long getPledgeBytes() {
        return pledgeBytes + (rates.chargesNamedRounds() ? tables.namedRounds.getChargedBytes() : 0);
    }

    /** A resource's windows count for the last subject that began to pledge it. */
    private void addWindowBytes(ResourceActor resource, long bytes) {
        pledgeBytes += bytes;
        if (resource.chargedSubjectCount > 0) {
            resource.getSubject(resource.chargedSubjectCount - 1).chargedBytes += bytes;
        }
    }

    private void updateTermsCharge(ResourceActor resource) {
        long bytes = rates.estimateResourceBytes(resource.getHoldings().getLimits(), resource.getSubjectCount());
        resourceBytes += bytes - resource.chargedBytes;
        resource.chargedBytes = bytes;
        resource.chargedVersion = resource.getVersion();
    }

    /** The array of names and options grows by doubling. */
    private static long estimatePledgeBytes(OwnPledge pledge) {
        return (pledge.isSet(PledgeField.SHARED) ? SHARED_PLEDGE_BYTES : PLEDGE_BYTES)
                + (pledge.isSet(PledgeField.DAY_OPTIONS) ? GROUP_MEMBER_BYTES : 0)
                + 2 * (pledge.get(PledgeField.NAME_LENGTH) + pledge.get(PledgeField.OPTIONS_LENGTH));
    }

    /** Returns why no pledge can be sent to {@code homeId}, or null. Homes that do not answer cannot block the others. */
    @Nullable
    ApiError checkPendingBytes(String homeId, long homeBytes, long totalBytes) {
        if (totalBytes < limits.maxPendingBytes() || homeBytes < limits.maxPendingBytes() / PENDING_SHARE_COUNT) {
            return null;
        }
        return ApiErrors.create(
                ERROR_CODE_OVERLOADED,
                "pledges that await an answer from " + homeId + " and other homes have reached the limit of "
                        + limits.maxPendingBytes() + " bytes");
    }

    private @Nullable ApiError checkResourceBytes(String prefix, long addedBytes) {
        if (addedBytes <= 0 || resourceBytes + addedBytes <= getMaxResourceBytes()) {
            return null;
        }
        return ApiErrors.create(
                ERROR_CODE_TOO_LARGE,
                prefix + addedBytes + " more bytes of memory, but this organization's resources take " + resourceBytes
                        + " of at most " + getMaxResourceBytes() + ", at " + rates.resourceBytes() + " a resource, "
                        + rates.agentBytes() + " an agent, " + ChargeRates.STEP_BYTES + " a schedule step and "
                        + ChargeRates.BUDGET_BYTES
                        + " an energy budget; remove past steps and budgets, or raise pledge_memory_gib");
    }

    private static ApiError createWindowError(ResourceActor resource, String holdings, int limit) {
        return ApiErrors.create(
                ERROR_CODE_OVERLOADED,
                "resource " + resource.getId() + " has " + holdings + " in " + limit
                        + " different windows, which is the limit");
    }
}
