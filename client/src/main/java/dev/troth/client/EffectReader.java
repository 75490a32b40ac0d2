package dev.troth.client;

import static dev.troth.client.EffectSchedule.CONDITION_LOST_REASON;
import static dev.troth.client.EffectSchedule.NO_END_MILLIS;
import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.WARNING;

import dev.troth.client.ScheduleState.Entry;
import dev.troth.client.ScheduleState.Phase;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.RecoveryCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends an {@link EffectRunner}'s requests, which only edit its schedule. Python's {@code _reader.py} is the same. */
final class EffectReader {
    private static final System.Logger LOGGER = System.getLogger(EffectRunner.class.getName());
    private static final long FEED_WAIT_MILLIS = 10_000;
    private static final long RETRY_INTERVAL_MILLIS = 1_000;
    private static final long REFUSAL_RETRY_INTERVAL_MILLIS = 5_000;
    /** A read of an old pledge can take a request's whole timeout, during which no notice is read. */
    private static final long HISTORY_RETRY_INTERVAL_MILLIS = 60_000;
    /** The feed is read again after this much time on entries. */
    private static final long MAX_BATCH_MILLIS = 1_000;
    /** A late claim lets the other instance take over until then. */
    private static final long CLAIM_LEAD_MILLIS = 5_000;

    /** A claimant renews its acknowledgement at this part of the time since the start, within the next two bounds. */
    private static final long RENEWAL_INTERVAL_DIVISOR = 16;

    private static final long MIN_RENEWAL_INTERVAL_MILLIS = 5_000;
    private static final long MAX_RENEWAL_INTERVAL_MILLIS = 30_000;
    /** Requests are sequential, so the interval is at least this long for each effect that is being delivered. */
    private static final long RENEWAL_MILLIS_PER_EFFECT = 100;
    /** An acknowledgement is valid for two intervals and this time, which lets a renewal outlast a failover. */
    private static final long VALIDITY_MARGIN_MILLIS = 5_000;

    /** Of a single runner's first acknowledgement, which its second request replaces. */
    private static final long PROVISIONAL_VALIDITY_MILLIS = 5_000;
    /** That request precedes the start by this time, and by {@link #RENEWAL_MILLIS_PER_EFFECT} for each other effect. */
    private static final long CONFIRMATION_LEAD_MILLIS = 15_000;

    private static final int CLAIM_RULES_VERSION = 4;
    private static final int EXPIRY_RULES_VERSION = 5;

    /** These are about the effect, so neither time nor another token overcomes them. */
    private static final Set<ErrorCode> UNANSWERABLE_CODES = Set.of(
            ErrorCode.ERROR_CODE_NOT_FOUND, ErrorCode.ERROR_CODE_UNKNOWN_ROUND, ErrorCode.ERROR_CODE_INVALID_STATE);

    private static final Comparator<Entry> REQUEST_ORDER = Comparator.comparing(Entry::hasEnded)
            .thenComparingLong(entry -> entry.nextRequestMillis)
            .thenComparingLong(Entry::getStartMillis);

    /** The blocking forms of a {@link TrothClient}'s methods. */
    record Api(
            Supplier<ReplicaStatus> getStatus,
            Function<ListEffectsRequest, ListEffectsResponse> listEffects,
            Function<GetPledgeRequest, Pledge> getPledge,
            Function<RespondToEffectRequest, Pledge> respondToEffect) {}

    private final Api api;
    private final RunnerHost host;
    private final EffectSchedule schedule;
    private final String resourceId;
    private final String instance;
    private final EffectRunner.Device device;

    private EffectFeed feed;
    /** Reads the feed from its start, for the warnings that precede the stored cursor. */
    private EffectFeed earlierFeed;

    private int rulesVersion;
    /** The number of site recoveries that precede the last list of active effects. */
    private long recoveryCount;

    private boolean isResumed;
    private boolean isCursorRefused;
    private boolean hasPage;
    /** The last page did not reach the feed's end. */
    private boolean hasMore;

    private long nextHistoryMillis;
    /** Read at most once in a batch. */
    private long organizationMillis;

    EffectReader(
            Api api,
            RunnerHost host,
            EffectSchedule schedule,
            String resourceId,
            String instance,
            EffectRunner.Device device) {
        this.api = api;
        this.host = host;
        this.schedule = schedule;
        this.resourceId = resourceId;
        this.instance = instance;
        this.device = device;
        feed = new EffectFeed(api.listEffects(), resourceId, schedule.getCursor());
        earlierFeed = new EffectFeed(api.listEffects(), resourceId, "");
    }

    /** Handles the entries that are due, and reads one page. */
    void runStep() {
        try {
            if (!isResumed) {
                resumeEffects();
            }
            handleDueEntries();
            if (hasPage && schedule.needsEarlierWarnings()) {
                readEarlierPage();
            }
            readPage();
        } catch (RuntimeException e) {
            schedule.requireOpen();
            hasPage = false;
            if (isRetryable(e)) {
                LOGGER.log(WARNING, "retrying: " + e.getMessage());
            } else {
                LOGGER.log(ERROR, "cannot read the feed; the run ends when its schedule is empty: " + e);
                schedule.recordReaderFailure(e);
            }
            host.sleep(getRetryIntervalMillis(e));
        }
    }

    private void resumeEffects() {
        // A site recovery can restore an earlier version.
        rulesVersion = 0;
        if (!instance.isEmpty()) {
            readRulesVersion();
        }
        List<Effect> effects = new ArrayList<>();
        var request = ListEffectsRequest.newBuilder().setResource(resourceId).setActive(true);
        ListEffectsResponse page;
        do {
            schedule.requireOpen();
            page = api.listEffects().apply(request.build());
            effects.addAll(page.getEffectsList());
            request.setAfter(page.getNextCursor());
        } while (page.getHasMore());
        recoveryCount = RecoveryCursor.parse(page.getNextCursor()).recoveryCount();
        earlierFeed = new EffectFeed(api.listEffects(), resourceId, "");
        isResumed = schedule.resumeEffects(effects, isCursorRefused);
        isCursorRefused = false;
        schedule.saveState();
    }

    /** Throws in a pair if the version has no claims, because an effect that cannot be claimed is never delivered. */
    private void readRulesVersion() {
        schedule.requireOpen();
        ReplicaStatus status = api.getStatus().get();
        rulesVersion = status.getRulesVersion();
        if (instance.isEmpty() || rulesVersion >= CLAIM_RULES_VERSION) {
            return;
        }
        throw status.getReady()
                ? new IllegalStateException(
                        "instance=%s needs rules version %d, but the organization has rules_version=%d"
                                .formatted(instance, CLAIM_RULES_VERSION, status.getRulesVersion()))
                : ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, "the replica is not ready");
    }

    /** One page a step, so that a long history delays no notice and no request. */
    private void readEarlierPage() {
        schedule.requireOpen();
        hasPage = false;
        ListEffectsResponse page = earlierFeed.pollPage(Duration.ZERO);
        schedule.applyEarlierWarnings(page);
        earlierFeed.advancePast(page);
    }

    private void readPage() {
        // After a failure, a long poll would delay the evidence that the feed is readable.
        long waitMillis = hasPage && !hasMore ? FEED_WAIT_MILLIS : 0;
        for (Entry entry : schedule.listEntries()) {
            waitMillis = Math.min(waitMillis, computeDelayMillis(entry));
        }
        schedule.requireOpen();
        ListEffectsResponse page;
        try {
            page = feed.pollPage(Duration.ofMillis(waitMillis));
        } catch (ApiException e) {
            if (e.getError().getCode() != ErrorCode.ERROR_CODE_INVALID_ARGUMENT
                    || feed.getCursor().isEmpty()) {
                throw e;
            }
            restartFeed(e.getError().getMessage());
            return;
        }
        // An empty cursor is never refused.
        if (RecoveryCursor.parse(page.getNextCursor()).recoveryCount() != recoveryCount) {
            restartFeed("a site recovery has followed the list of active effects");
            return;
        }
        hasPage = true;
        hasMore = page.getHasMore();
        Map<String, Long> liveEnds = listLiveEnds();
        List<EffectWarning> restoredWarnings = schedule.applyPage(page);
        page.getNoticesList().forEach(notice -> schedule.invokeCallback(device::onNotice, notice));
        page.getWarningsList().forEach(warning -> schedule.invokeCallback(device::onWarning, warning));
        restoredWarnings.forEach(warning -> schedule.invokeCallback(device::onWarning, warning));
        feed.advancePast(page);
        schedule.setCursor(feed.getCursor());
        // The file grows with each page of a long history, which a restart can read again.
        if (!hasMore || !listLiveEnds().equals(liveEnds)) {
            schedule.saveState();
        }
    }

    /** The cursor is foreign, or precedes a site recovery, which may have lost acknowledgements too. */
    private void restartFeed(String cause) {
        LOGGER.log(WARNING, "reading the feed from its start: " + cause);
        feed = new EffectFeed(api.listEffects(), resourceId, "");
        isResumed = false;
        isCursorRefused = true;
    }

    private Map<String, Long> listLiveEnds() {
        return schedule.listEntries().stream()
                .filter(Entry::isLive)
                .collect(Collectors.toMap(Entry::getId, entry -> entry.endMillis));
    }

    /** Returns the time until the entry needs a request, or at least the wait of a long poll if it needs none. */
    private long computeDelayMillis(Entry entry) {
        // A decline needs a cursor.
        if ((entry.hasEnded() && hasMore)
                || (!entry.isLive() && feed.getCursor().isEmpty())) {
            return FEED_WAIT_MILLIS;
        }
        long dueMillis = Math.max(entry.nextRequestMillis, entry.hasEnded() ? nextHistoryMillis : 0);
        long delayMillis = Math.max(0, dueMillis - host.getMonotonicMillis());
        if (!entry.isLive() || !entry.isVerified) {
            return delayMillis;
        }
        if (entry.phase == Phase.SCHEDULED && entry.renewalMillis != 0) {
            return Math.max(delayMillis, entry.renewalMillis - host.getMonotonicMillis());
        }
        if (entry.phase == Phase.SCHEDULED && entry.confirmationMillis != 0) {
            return Math.max(delayMillis, entry.confirmationMillis - host.getWallMillis());
        }
        return entry.phase == Phase.UNCLAIMED
                ? Math.max(delayMillis, entry.getStartMillis() - CLAIM_LEAD_MILLIS - host.getWallMillis())
                : FEED_WAIT_MILLIS;
    }

    private void handleDueEntries() {
        organizationMillis = 0;
        long deadlineMillis = host.getMonotonicMillis() + MAX_BATCH_MILLIS;
        while (host.getMonotonicMillis() < deadlineMillis) {
            Entry entry = schedule.listEntries().stream()
                    .filter(candidate -> computeDelayMillis(candidate) == 0)
                    .min(REQUEST_ORDER)
                    .orElse(null);
            if (entry == null) {
                break;
            }
            boolean isLive = entry.isLive();
            handleEntry(entry);
            if (isLive) {
                schedule.saveState();
            }
        }
        if (!hasMore) {
            schedule.saveState();
        }
    }

    /** A failure concerns only this entry, and leaves its timers as they are. */
    private void handleEntry(Entry entry) {
        try {
            if (entry.phase == Phase.SCHEDULED && entry.isVerified) {
                renewAcknowledgement(entry);
            } else if (entry.isLive()) {
                verifyEffect(entry);
            } else if (entry.phase == Phase.DECLINING) {
                declineEffect(entry);
            } else {
                settleEndedEffect(entry);
            }
        } catch (RuntimeException e) {
            LOGGER.log(WARNING, "a request for effect_id=" + entry.getId() + " failed: " + e);
            long nowMillis = host.getMonotonicMillis();
            entry.nextRequestMillis = nowMillis + getRetryIntervalMillis(e);
            if (entry.hasEnded() && isRetryable(e)) {
                nextHistoryMillis = nowMillis + HISTORY_RETRY_INTERVAL_MILLIS;
            } else if (!entry.isLive()
                    && e instanceof ApiException refusal
                    && UNANSWERABLE_CODES.contains(refusal.getError().getCode())) {
                schedule.removeEntry(entry);
            }
        }
    }

    private void verifyEffect(Entry entry) {
        Pledge pledge = fetchPledge(entry);
        if (pledge == null) {
            schedule.rejectEffect(entry.effect, "the agent cannot verify the pledge", entry.endMillis);
            return;
        }
        if (!applyPledge(entry, pledge)) {
            return;
        }
        if (!instance.isEmpty() && isClaimedElsewhere(entry, pledge)) {
            schedule.setPhase(entry, Phase.CLAIMED_ELSEWHERE);
            return;
        }
        if (!entry.isVerified) {
            schedule.requireOpen();
            Optional<String> objection = device.checkEffect(entry.effect, pledge);
            if (objection.isPresent()) {
                schedule.rejectEffect(entry.effect, objection.get(), NO_END_MILLIS);
                return;
            }
        }
        if (rulesVersion < EXPIRY_RULES_VERSION) {
            // The organization may have activated that version since the last read.
            readRulesVersion();
        }
        if (entry.phase == Phase.PENDING && pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_UNSPECIFIED) {
            schedule.setPhase(entry, Phase.ACKNOWLEDGING);
            schedule.saveState();
        }
        acknowledgeEffect(entry, !pledge.getInstance().isEmpty() || isClaimDue(entry) ? instance : "");
    }

    /** A claim of rules version 4 does not expire, so its first renewal awaits the activation of version 5. */
    private void renewAcknowledgement(Entry entry) {
        if (!instance.isEmpty() && rulesVersion < EXPIRY_RULES_VERSION) {
            readRulesVersion();
            if (rulesVersion < EXPIRY_RULES_VERSION) {
                entry.renewalMillis = host.getMonotonicMillis() + MAX_RENEWAL_INTERVAL_MILLIS;
                return;
            }
        }
        acknowledgeEffect(entry, instance);
    }

    private boolean isClaimDue(Entry entry) {
        return entry.getStartMillis() - CLAIM_LEAD_MILLIS <= host.getWallMillis();
    }

    private long computeRenewalIntervalMillis(Entry entry) {
        long effectCount = schedule.listEntries().stream()
                .filter(other -> other.isLive() && isClaimDue(other))
                .count();
        return Math.max(
                RENEWAL_MILLIS_PER_EFFECT * effectCount,
                Math.clamp(
                        (host.getWallMillis() - entry.getStartMillis()) / RENEWAL_INTERVAL_DIVISOR,
                        MIN_RENEWAL_INTERVAL_MILLIS,
                        MAX_RENEWAL_INTERVAL_MILLIS));
    }

    /** Returns the wall time of a single runner's final acknowledgement, or 0 if the next one is final. */
    private long computeConfirmationMillis(Entry entry) {
        if (rulesVersion < EXPIRY_RULES_VERSION || (entry.phase == Phase.SCHEDULED && entry.isVerified)) {
            return 0;
        }
        long effectCount = schedule.listEntries().stream().filter(Entry::isLive).count();
        long dueMillis =
                entry.getStartMillis() - CONFIRMATION_LEAD_MILLIS - RENEWAL_MILLIS_PER_EFFECT * (effectCount - 1);
        // In any other phase, the effect does not start if the response is lost.
        return entry.phase == Phase.SCHEDULED && dueMillis <= host.getWallMillis() ? 0 : dueMillis;
    }

    /** A site recovery can lose a claim, whose instance still delivers the effect and repeats the claim. */
    private boolean isClaimedElsewhere(Entry entry, Pledge pledge) {
        return pledge.getInstance().isEmpty()
                ? entry.phase == Phase.CLAIMED_ELSEWHERE
                : !pledge.getInstance().equals(instance);
    }

    private void acknowledgeEffect(Entry entry, String claimant) {
        schedule.requireOpen();
        long validForMillis = 0;
        long renewalMillis = 0;
        long confirmationMillis = 0;
        if (instance.isEmpty()) {
            confirmationMillis = computeConfirmationMillis(entry);
            validForMillis = confirmationMillis == 0 ? 0 : PROVISIONAL_VALIDITY_MILLIS;
        } else if (rulesVersion >= EXPIRY_RULES_VERSION && claimant.isEmpty()) {
            // More than this time remains, so the acknowledgement expires at the start.
            validForMillis = CLAIM_LEAD_MILLIS;
        } else if (rulesVersion >= EXPIRY_RULES_VERSION) {
            long intervalMillis = computeRenewalIntervalMillis(entry);
            validForMillis = 2 * intervalMillis + VALIDITY_MARGIN_MILLIS;
            renewalMillis = host.getMonotonicMillis() + intervalMillis;
        } else {
            renewalMillis = host.getMonotonicMillis() + MAX_RENEWAL_INTERVAL_MILLIS;
        }
        Pledge pledge;
        try {
            pledge = api.respondToEffect()
                    .apply(RespondToEffectRequest.newBuilder()
                            .setEffectId(entry.getId())
                            .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                            .setInstance(claimant)
                            .setValidForMillis(validForMillis)
                            .build());
        } catch (ApiException e) {
            if (e.getError().getCode() != ErrorCode.ERROR_CODE_INVALID_STATE) {
                throw e;
            }
            // If a claim is refused for a decline, its notice removes the entry.
            if (claimant.isEmpty()) {
                schedule.removeEntry(entry);
            } else {
                schedule.setPhase(entry, Phase.CLAIMED_ELSEWHERE);
            }
            return;
        }
        entry.renewalMillis = renewalMillis;
        entry.confirmationMillis = confirmationMillis;
        if (applyPledge(entry, pledge)) {
            schedule.setPhase(entry, claimant.equals(instance) ? Phase.SCHEDULED : Phase.UNCLAIMED);
        }
    }

    /** Returns whether the effect is still to be delivered. An acknowledgement succeeds despite a lost condition. */
    private boolean applyPledge(Entry entry, Pledge pledge) {
        if (pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_DECLINED
                || pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_EXPIRED) {
            schedule.removeEntry(entry);
            return false;
        }
        if (pledge.getConditionLost()) {
            schedule.rejectEffect(entry.effect, CONDITION_LOST_REASON, entry.endMillis);
            return false;
        }
        return schedule.limitEnd(
                entry, pledge.getStandDownAtMillis() > 0 ? pledge.getStandDownAtMillis() : NO_END_MILLIS);
    }

    private void declineEffect(Entry entry) {
        if (entry.endMillis == NO_END_MILLIS || fetchOrganizationMillis() < entry.endMillis) {
            sendDecline(entry, entry.reason);
        }
        schedule.removeEntry(entry);
    }

    /** Declines an effect that nothing delivered. A decline is final, so it never rests on the local clock. */
    private void settleEndedEffect(Entry entry) {
        if (fetchOrganizationMillis() < entry.endMillis) {
            long nowMillis = host.getWallMillis();
            if (nowMillis < entry.endMillis) {
                schedule.setPhase(entry, Phase.PENDING);
            } else {
                LOGGER.log(
                        WARNING,
                        "effect_id=" + entry.getId() + " has ended only by the local clock, "
                                + (nowMillis - organizationMillis) + " ms ahead");
                entry.nextRequestMillis = host.getMonotonicMillis() + FEED_WAIT_MILLIS;
            }
            return;
        }
        Pledge pledge = fetchPledge(entry);
        if (pledge != null) {
            // An outdated file hides a claim that an earlier run made and delivered.
            boolean isOwnUnusedClaim = entry.isVerified && pledge.getInstance().equals(instance);
            if (pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_UNSPECIFIED) {
                if (entry.phase == Phase.MISSED || !schedule.mayHaveLostAcknowledgement(entry)) {
                    sendDecline(entry, "the window ended before the agent saw the effect");
                }
            } else if (entry.phase == Phase.MISSED
                    && pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED
                    && (pledge.getInstance().isEmpty() || isOwnUnusedClaim)) {
                sendDecline(entry, "the window ended before the agent could start the effect");
            }
        }
        schedule.removeEntry(entry);
    }

    /** Throws if a site recovery has followed the cursor. The next read of the feed then discards the entry. */
    private void sendDecline(Entry entry, String reason) {
        if (rulesVersion < EXPIRY_RULES_VERSION) {
            readRulesVersion();
        }
        boolean supportsIfCursor = rulesVersion >= EXPIRY_RULES_VERSION;
        if (!supportsIfCursor) {
            schedule.requireOpen();
            ListEffectsResponse unusedPage = feed.pollPage(Duration.ZERO);
        }
        schedule.requireOpen();
        Pledge unused = api.respondToEffect()
                .apply(RespondToEffectRequest.newBuilder()
                        .setEffectId(entry.getId())
                        .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                        .setReason(reason)
                        .setIfCursor(supportsIfCursor ? feed.getCursor() : "")
                        .build());
    }

    /** Returns null if the pledge cannot be verified. */
    private @Nullable Pledge fetchPledge(Entry entry) {
        schedule.requireOpen();
        try {
            return api.getPledge()
                    .apply(GetPledgeRequest.newBuilder()
                            .setRoundId(entry.effect.getRoundId())
                            .setName(Identifiers.getName(entry.getId()))
                            .setWithProduct(true)
                            .build());
        } catch (InvalidReceiptException e) {
            LOGGER.log(ERROR, "the pledge of effect_id=" + entry.getId() + " cannot be verified: " + e.getMessage());
            return null;
        }
    }

    private long fetchOrganizationMillis() {
        if (organizationMillis == 0) {
            schedule.requireOpen();
            organizationMillis = api.getStatus().get().getClockTimeMillis();
        }
        if (organizationMillis == 0) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, "the replica's status has no clock_time");
        }
        return organizationMillis;
    }

    private static boolean isRetryable(RuntimeException failure) {
        return failure instanceof ApiException e && e.getError().getRetryable();
    }

    private static long getRetryIntervalMillis(RuntimeException failure) {
        return isRetryable(failure) ? RETRY_INTERVAL_MILLIS : REFUSAL_RETRY_INTERVAL_MILLIS;
    }
}
