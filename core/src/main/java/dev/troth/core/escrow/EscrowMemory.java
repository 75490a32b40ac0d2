package dev.troth.core.escrow;

import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_TOO_LARGE;

import dev.troth.proto.ApiError;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Charges one organization's resources and pledges for the heap that they take at their peak. The charges derive from
 * the actors' state, so they are not stored. Input that would raise a sum above its limit is refused.
 */
final class EscrowMemory {
    private static final long RESOURCE_BYTES = 1_664;
    /** Also for each subject that has pledged a resource, if it has more of those than agents. */
    private static final long AGENT_BYTES = 768;

    private static final long STEP_BYTES = 320;
    private static final long BUDGET_BYTES = 384;

    /** Also for the cache of a resource that has any window. */
    private static final long WINDOW_BYTES = 1_024;
    /** For the first page of a round that has a pledge. */
    private static final long ROUND_BYTES = 768;

    private static final long PLEDGE_BYTES = 384;
    private static final long SHARED_PLEDGE_BYTES = 896;

    /** Each home may have this fraction of the limit on pending pledges, whatever the others have. */
    private static final long PENDING_SHARE_COUNT = 128;

    /** A subject may use this multiple of the memory that is free. */
    private static final long SHARE_OF_FREE_BYTES = 15;

    private final EscrowLimits limits;
    /** A resource's windows count for the last subject that began to pledge it. */
    private final Map<String, long[]> windowCountsBySubject = new HashMap<>();

    private long resourceBytes;
    private long pledgeBytes;
    private long maxPledgeBytes;

    EscrowMemory(EscrowLimits limits) {
        this.limits = limits;
        maxPledgeBytes = limits.maxPledgeBytes();
    }

    /** A limit below what is charged only refuses new pledges. */
    void scalePledgeLimit(int factor) {
        maxPledgeBytes = limits.maxPledgeBytes() * Math.max(1, factor);
    }

    /** @param recordLength of the name and the options, whose array grows by doubling */
    static long estimatePledgeBytes(boolean isShared, long recordLength) {
        return (isShared ? SHARED_PLEDGE_BYTES : PLEDGE_BYTES) + 2 * recordLength;
    }

    long getChargedBytes() {
        return resourceBytes + pledgeBytes;
    }

    /** Returns whether {@code terms} have a higher charge than {@code resource} has now. */
    static boolean raisesCharge(ResourceActor resource, ResourceTerms terms) {
        return estimateResourceBytes(new ResourceLimits(terms, terms), resource.getSubjectCount())
                > resource.chargedBytes;
    }

    /** Call it after each change to the terms, the subjects or the holdings of {@code resource}. */
    void updateCharge(ResourceActor resource) {
        int windowCount = resource.getHoldings().getWindowCount();
        windowCount += windowCount > 0 ? 1 : 0;
        pledgeBytes += WINDOW_BYTES * (windowCount - resource.chargedWindowCount);
        if (resource.chargedSubjectCount == resource.getSubjectCount()) {
            addSubjectWindows(resource, resource.chargedSubjectCount, windowCount - resource.chargedWindowCount);
        } else {
            addSubjectWindows(resource, resource.chargedSubjectCount, -resource.chargedWindowCount);
            addSubjectWindows(resource, resource.getSubjectCount(), windowCount);
        }
        resource.chargedWindowCount = windowCount;
        if (resource.chargedVersion != resource.getVersion()
                || resource.chargedSubjectCount != resource.getSubjectCount()) {
            long bytes = estimateResourceBytes(resource.getHoldings().getLimits(), resource.getSubjectCount());
            resourceBytes += bytes - resource.chargedBytes;
            resource.chargedBytes = bytes;
            resource.chargedVersion = resource.getVersion();
            resource.chargedSubjectCount = resource.getSubjectCount();
        }
    }

    /** Call it after {@code round} has gained a pledge or may have retired. */
    void updateCharge(Participation round) {
        RoundPledges pledges = round.getPledges();
        long bytes = round.isRetired() || pledges.getOfferedCount() == 0 ? 0 : ROUND_BYTES + pledges.getByteCount();
        pledgeBytes += bytes - pledges.chargedBytes;
        pledges.chargedBytes = bytes;
    }

    /** Returns why {@code resource}, which is null if it is new, cannot have {@code newLimits}; or null. */
    @Nullable
    ApiError checkTerms(String resourceId, @Nullable ResourceActor resource, ResourceLimits newLimits) {
        return checkResourceBytes("terms of resource " + resourceId + " need ", computeAddedBytes(resource, newLimits));
    }

    static long computeAddedBytes(@Nullable ResourceActor resource, ResourceLimits newLimits) {
        return resource == null
                ? estimateResourceBytes(newLimits, 0)
                : estimateResourceBytes(newLimits, resource.getSubjectCount()) - resource.chargedBytes;
    }

    long getFreeResourceBytes() {
        return Math.max(0, limits.maxResourceBytes() - resourceBytes);
    }

    /** Returns why {@code subject} cannot add a pledge in {@code window}, or null. */
    @Nullable
    ApiError checkPledge(ResourceActor resource, String subject, Window window, boolean isShared) {
        if (pledgeBytes >= maxPledgeBytes) {
            return ApiErrors.create(
                    ERROR_CODE_OVERLOADED,
                    "this organization's commitments and its pledges in unfinished rounds have reached the limit of "
                            + maxPledgeBytes + " bytes of memory");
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
                        estimateResourceBytes(holdings.getLimits(), resource.getSubjectCount() + 1)
                                - resource.chargedBytes);
    }

    /** Returns whether so little is free that a subject can have reached its share. */
    boolean isScarce(long remainingHeapBytes) {
        return pledgeBytes / SHARE_OF_FREE_BYTES > getFreePledgeBytes(remainingHeapBytes);
    }

    /**
     * Returns why {@code subject} has to leave the free memory to others, or null.
     *
     * @param undecidedBytes of the subject's pledges in rounds without an outcome
     */
    @Nullable
    ApiError checkSubjectShare(
            String subject, @Nullable ResourceActor resource, long undecidedBytes, long remainingHeapBytes) {
        long windowCount = getSubjectWindowCount(subject);
        if (resource != null && resource.getSubjectCount() > 0) {
            windowCount = Math.max(
                    windowCount, getSubjectWindowCount(resource.getSubjects().getLast()));
        }
        long freeBytes = getFreePledgeBytes(remainingHeapBytes);
        return undecidedBytes + WINDOW_BYTES * windowCount <= SHARE_OF_FREE_BYTES * freeBytes
                ? null
                : ApiErrors.create(
                        ERROR_CODE_OVERLOADED,
                        "the pledges and commitments of subject=" + subject + " have reached their share of this"
                                + " organization's limit of " + maxPledgeBytes
                                + " bytes, or of its heap; the last " + freeBytes + " bytes are for other subjects");
    }

    private long getFreePledgeBytes(long remainingHeapBytes) {
        return Math.max(0, Math.min(remainingHeapBytes, maxPledgeBytes - pledgeBytes));
    }

    private long getSubjectWindowCount(String subject) {
        long[] counter = windowCountsBySubject.get(subject);
        return counter == null ? 0 : counter[0];
    }

    private void addSubjectWindows(ResourceActor resource, int subjectCount, int windowCount) {
        if (subjectCount > 0 && windowCount != 0) {
            windowCountsBySubject.computeIfAbsent(resource.getSubject(subjectCount - 1), _ -> new long[1])[0] +=
                    windowCount;
        }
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
        if (addedBytes <= 0 || resourceBytes + addedBytes <= limits.maxResourceBytes()) {
            return null;
        }
        return ApiErrors.create(
                ERROR_CODE_TOO_LARGE,
                prefix + addedBytes + " more bytes of memory, but this organization's resources take " + resourceBytes
                        + " of at most " + limits.maxResourceBytes() + ", at " + RESOURCE_BYTES + " a resource, "
                        + AGENT_BYTES + " an agent, " + STEP_BYTES + " a schedule step and " + BUDGET_BYTES
                        + " an energy budget; remove past steps and budgets");
    }

    private static ApiError createWindowError(ResourceActor resource, String holdings, int limit) {
        return ApiErrors.create(
                ERROR_CODE_OVERLOADED,
                "resource " + resource.getId() + " has " + holdings + " in " + limit
                        + " different windows, which is the limit");
    }

    private static long estimateResourceBytes(ResourceLimits limits, int subjectCount) {
        int agentCount = Math.max(1, Math.max(limits.terms().getAgentsCount(), subjectCount));
        return RESOURCE_BYTES
                + AGENT_BYTES * agentCount
                + estimateLimitBytes(limits.terms())
                + (limits.isLowered() ? estimateLimitBytes(limits.ceiling()) : 0);
    }

    private static long estimateLimitBytes(ResourceTerms terms) {
        return STEP_BYTES * terms.getScheduleCount() + BUDGET_BYTES * terms.getEnergyBudgetsCount();
    }
}
