package dev.troth.client;

import static dev.troth.client.EffectSchedule.CONDITION_LOST_REASON;
import static dev.troth.client.EffectSchedule.NO_END_MILLIS;
import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.WARNING;

import dev.troth.client.ScheduleState.Entry;
import dev.troth.client.ScheduleState.Phase;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectResponseResult;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends an {@link EffectRunner}'s requests in batches. They only edit its schedule. Python's {@code _effect_requests.py} is the same. */
final class EffectRequests {
    private static final System.Logger LOGGER = System.getLogger(EffectRunner.class.getName());
    private static final long FEED_WAIT_MILLIS = 10_000;
    private static final long RETRY_INTERVAL_MILLIS = 1_000;
    private static final long REFUSAL_RETRY_INTERVAL_MILLIS = 5_000;
    /** A read of an old pledge can take a request's whole timeout, during which no notice is read. */
    private static final long HISTORY_RETRY_INTERVAL_MILLIS = 60_000;
    /** The feed is read again after this much time on entries. */
    private static final long MAX_BATCH_MILLIS = 1_000;

    private static final int MIN_LIVE_BATCH_SIZE = 500;
    /** A late claim lets the other instance take over until then. */
    private static final long CLAIM_LEAD_MILLIS = 5_000;

    /** A claimant renews its acknowledgement at this part of the time since the start, within the next two bounds. */
    private static final long RENEWAL_INTERVAL_DIVISOR = 16;

    private static final long MIN_RENEWAL_INTERVAL_MILLIS = 5_000;
    private static final long MAX_RENEWAL_INTERVAL_MILLIS = 30_000;
    /** The interval is at least this long for each effect that is being delivered. */
    private static final long RENEWAL_MILLIS_PER_EFFECT = 2;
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
            .thenComparingLong(Entry::getStartMillis)
            .thenComparing(entry -> entry.isVerified);

    private enum Task {
        VERIFY,
        RENEW,
        DECLINE,
        SETTLE;

        static Task fromEntry(Entry entry) {
            if (entry.isLive()) {
                return entry.phase == Phase.SCHEDULED && entry.isVerified ? RENEW : VERIFY;
            }
            return entry.hasEnded() ? SETTLE : DECLINE;
        }
    }

    /** The last two components are the entry's, once the acknowledgement has succeeded. */
    private record Acknowledgement(
            Entry entry, String claimant, long validForMillis, long renewalMillis, long confirmationMillis) {}

    private final EffectReader.Api api;
    private final RunnerHost host;
    private final EffectSchedule schedule;
    private final String instance;
    private final EffectRunner.Device device;
    private final BatchSize liveBatchSize = new BatchSize(MIN_LIVE_BATCH_SIZE, MAX_BATCH_MILLIS);
    private final BatchSize historyBatchSize = new BatchSize(1, MAX_BATCH_MILLIS);

    private int rulesVersion;
    private long nextHistoryMillis;
    /** Read at most once in a call of {@link #sendDueRequests}. */
    private long organizationMillis;

    // These belong to one batch.
    private final Map<Entry, RuntimeException> failures = new LinkedHashMap<>();
    private long requestMillis;

    EffectRequests(
            EffectReader.Api api,
            RunnerHost host,
            EffectSchedule schedule,
            String instance,
            EffectRunner.Device device) {
        this.api = api;
        this.host = host;
        this.schedule = schedule;
        this.instance = instance;
        this.device = device;
    }

    /** A site recovery can restore an earlier version. */
    void resetRulesVersion() {
        rulesVersion = 0;
        if (!instance.isEmpty()) {
            readRulesVersion();
        }
    }

    /** Returns how long a poll at the feed's end may wait. */
    long computeWaitMillis(EffectFeed feed) {
        long waitMillis = FEED_WAIT_MILLIS;
        for (Entry entry : schedule.listEntries()) {
            waitMillis = Math.min(waitMillis, computeDelayMillis(entry, feed, /* hasMore= */ false));
        }
        return waitMillis;
    }

    /** {@code hasMore} is that of the feed's last page. */
    void sendDueRequests(EffectFeed feed, boolean hasMore) {
        organizationMillis = 0;
        long deadlineMillis = host.getMonotonicMillis() + MAX_BATCH_MILLIS;
        while (host.getMonotonicMillis() < deadlineMillis) {
            List<Entry> entries = schedule.listEntries().stream()
                    .filter(entry -> computeDelayMillis(entry, feed, hasMore) == 0)
                    .sorted(REQUEST_ORDER)
                    .toList();
            if (entries.isEmpty()) {
                break;
            }
            Task task = Task.fromEntry(entries.getFirst());
            BatchSize batchSize = task == Task.SETTLE ? historyBatchSize : liveBatchSize;
            List<Entry> batch = entries.stream()
                    .filter(entry -> Task.fromEntry(entry) == task)
                    .limit(batchSize.getValue())
                    .toList();
            runTask(task, batch, feed);
            batchSize.recordBatch(batch.size(), requestMillis);
            if (task == Task.VERIFY || task == Task.RENEW) {
                schedule.saveState();
            }
        }
        if (!hasMore) {
            schedule.saveState();
        }
    }

    /** Returns the time until the entry needs a request, or at least the wait of a long poll if it needs none. */
    private long computeDelayMillis(Entry entry, EffectFeed feed, boolean hasMore) {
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

    /** A failure concerns only its entry, and leaves that entry's timers as they are. */
    private void runTask(Task task, List<Entry> entries, EffectFeed feed) {
        requestMillis = 0;
        failures.clear();
        try {
            switch (task) {
                case VERIFY -> verifyEffects(entries);
                case RENEW -> renewAcknowledgements(entries);
                case DECLINE -> declineEffects(entries, feed);
                case SETTLE -> settleEndedEffects(entries, feed);
            }
        } catch (RuntimeException e) {
            entries.forEach(entry -> failures.put(entry, e));
        }
        if (!failures.isEmpty()) {
            var first = failures.entrySet().iterator().next();
            LOGGER.log(
                    WARNING,
                    "a request for effect_id=" + first.getKey().getId() + " failed, of failure_count=" + failures.size()
                            + ": " + first.getValue());
            failures.forEach(this::scheduleRetry);
        }
        schedule.applyEdits();
    }

    private void scheduleRetry(Entry entry, RuntimeException failure) {
        long nowMillis = host.getMonotonicMillis();
        entry.nextRequestMillis = nowMillis + getRetryIntervalMillis(failure);
        if (entry.hasEnded() && isRetryable(failure)) {
            nextHistoryMillis = nowMillis + HISTORY_RETRY_INTERVAL_MILLIS;
        } else if (!entry.isLive()
                && failure instanceof ApiException refusal
                && UNANSWERABLE_CODES.contains(refusal.getError().getCode())) {
            schedule.removeEntry(entry);
        }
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

    private void verifyEffects(List<Entry> entries) {
        Map<Entry, Pledge> accepted = new LinkedHashMap<>();
        fetchPledges(entries).forEach((entry, pledge) -> {
            try {
                if (pledge.isEmpty()) {
                    schedule.rejectEffect(entry.effect, "the agent cannot verify the pledge", entry.endMillis);
                } else if (checkPledge(entry, pledge.get())) {
                    accepted.put(entry, pledge.get());
                }
            } catch (RuntimeException e) {
                failures.put(entry, e);
            }
        });
        if (accepted.isEmpty()) {
            return;
        }
        schedule.applyEdits();
        if (rulesVersion < EXPIRY_RULES_VERSION) {
            // The organization may have activated that version since the last read.
            readRulesVersion();
        }
        List<Entry> unanswered = accepted.entrySet().stream()
                .filter(pair -> pair.getKey().phase == Phase.PENDING
                        && pair.getValue().getEffectResponse() == EffectResponse.EFFECT_RESPONSE_UNSPECIFIED)
                .map(Map.Entry::getKey)
                .toList();
        unanswered.forEach(entry -> schedule.setPhase(entry, Phase.ACKNOWLEDGING));
        if (!unanswered.isEmpty()) {
            schedule.saveState();
        }
        // A window may have ended since the check.
        accepted.keySet().removeIf(entry -> !schedule.hasEntry(entry));
        long effectCount = countPacedEffects();
        List<Acknowledgement> acknowledgements = new ArrayList<>();
        accepted.forEach((entry, pledge) -> acknowledgements.add(planAcknowledgement(
                entry, !pledge.getInstance().isEmpty() || isClaimDue(entry) ? instance : "", effectCount)));
        sendAcknowledgements(acknowledgements);
    }

    /** Returns whether to acknowledge the effect. */
    private boolean checkPledge(Entry entry, Pledge pledge) {
        long endMillis = pledge.getStandDownAtMillis() > 0 ? pledge.getStandDownAtMillis() : NO_END_MILLIS;
        if (!applyPledge(entry, pledge.getEffectResponse(), pledge.getConditionLost(), endMillis)) {
            return false;
        }
        if (!instance.isEmpty() && isClaimedElsewhere(entry, pledge)) {
            schedule.setPhase(entry, Phase.CLAIMED_ELSEWHERE);
            return false;
        }
        if (entry.isVerified) {
            return true;
        }
        schedule.requireOpen();
        Optional<String> objection;
        try {
            objection = device.checkEffect(entry.effect, pledge);
        } catch (Error e) {
            // Otherwise it would end every step before the feed is read.
            throw new IllegalStateException("checkEffect failed", e);
        }
        objection.ifPresent(reason -> schedule.rejectEffect(entry.effect, reason, NO_END_MILLIS));
        return objection.isEmpty();
    }

    /** A site recovery can lose a claim, whose instance still delivers the effect and repeats the claim. */
    private boolean isClaimedElsewhere(Entry entry, Pledge pledge) {
        return pledge.getInstance().isEmpty()
                ? entry.phase == Phase.CLAIMED_ELSEWHERE
                : !pledge.getInstance().equals(instance);
    }

    /** A claim of rules version 4 does not expire, so its first renewal awaits the activation of version 5. */
    private void renewAcknowledgements(List<Entry> entries) {
        if (!instance.isEmpty() && rulesVersion < EXPIRY_RULES_VERSION) {
            readRulesVersion();
            if (rulesVersion < EXPIRY_RULES_VERSION) {
                entries.forEach(entry -> entry.renewalMillis = host.getMonotonicMillis() + MAX_RENEWAL_INTERVAL_MILLIS);
                return;
            }
        }
        long effectCount = countPacedEffects();
        sendAcknowledgements(entries.stream()
                .map(entry -> planAcknowledgement(entry, instance, effectCount))
                .toList());
    }

    private boolean isClaimDue(Entry entry) {
        return entry.getStartMillis() - CLAIM_LEAD_MILLIS <= host.getWallMillis();
    }

    /** Returns the number of effects whose confirmations or renewals can coincide. */
    private long countPacedEffects() {
        return schedule.listEntries().stream()
                .filter(entry -> entry.isLive() && (instance.isEmpty() || isClaimDue(entry)))
                .count();
    }

    /** Returns the wall time of a single runner's final acknowledgement, or 0 if the next one is final. */
    private long computeConfirmationMillis(Entry entry, long effectCount) {
        if (rulesVersion < EXPIRY_RULES_VERSION || (entry.phase == Phase.SCHEDULED && entry.isVerified)) {
            return 0;
        }
        long dueMillis =
                entry.getStartMillis() - CONFIRMATION_LEAD_MILLIS - RENEWAL_MILLIS_PER_EFFECT * (effectCount - 1);
        // In any other phase, the effect does not start if the response is lost.
        return entry.phase == Phase.SCHEDULED && dueMillis <= host.getWallMillis() ? 0 : dueMillis;
    }

    private Acknowledgement planAcknowledgement(Entry entry, String claimant, long effectCount) {
        if (instance.isEmpty()) {
            long confirmationMillis = computeConfirmationMillis(entry, effectCount);
            return new Acknowledgement(
                    entry, claimant, confirmationMillis == 0 ? 0 : PROVISIONAL_VALIDITY_MILLIS, 0, confirmationMillis);
        }
        if (rulesVersion < EXPIRY_RULES_VERSION) {
            return new Acknowledgement(entry, claimant, 0, host.getMonotonicMillis() + MAX_RENEWAL_INTERVAL_MILLIS, 0);
        }
        if (claimant.isEmpty()) {
            // More than this time remains, so the acknowledgement expires at the start.
            return new Acknowledgement(entry, claimant, CLAIM_LEAD_MILLIS, 0, 0);
        }
        long intervalMillis = Math.max(
                RENEWAL_MILLIS_PER_EFFECT * effectCount,
                Math.clamp(
                        (host.getWallMillis() - entry.getStartMillis()) / RENEWAL_INTERVAL_DIVISOR,
                        MIN_RENEWAL_INTERVAL_MILLIS,
                        MAX_RENEWAL_INTERVAL_MILLIS));
        return new Acknowledgement(
                entry,
                claimant,
                2 * intervalMillis + VALIDITY_MARGIN_MILLIS,
                host.getMonotonicMillis() + intervalMillis,
                0);
    }

    private void sendAcknowledgements(List<Acknowledgement> acknowledgements) {
        sendBatch(
                api.respondToEffects(),
                acknowledgements,
                acknowledgement -> RespondToEffectRequest.newBuilder()
                        .setEffectId(acknowledgement.entry().getId())
                        .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                        .setInstance(acknowledgement.claimant())
                        .setValidForMillis(acknowledgement.validForMillis())
                        .build(),
                this::applyAcknowledgement);
    }

    private void applyAcknowledgement(Acknowledgement acknowledgement, BatchResult<EffectResponseResult> result) {
        Entry entry = acknowledgement.entry();
        ApiException failure = result.failure();
        if (failure == null) {
            entry.renewalMillis = acknowledgement.renewalMillis();
            entry.confirmationMillis = acknowledgement.confirmationMillis();
            EffectResponseResult response = result.getOrThrow();
            if (applyPledge(entry, response.getEffectResponse(), response.getConditionLost(), NO_END_MILLIS)) {
                schedule.setPhase(
                        entry, acknowledgement.claimant().equals(instance) ? Phase.SCHEDULED : Phase.UNCLAIMED);
            }
        } else if (failure.getError().getCode() != ErrorCode.ERROR_CODE_INVALID_STATE) {
            failures.put(entry, failure);
        } else if (acknowledgement.claimant().isEmpty()) {
            schedule.removeEntry(entry);
        } else {
            // If the claim is refused for a decline, its notice removes the entry.
            schedule.setPhase(entry, Phase.CLAIMED_ELSEWHERE);
        }
    }

    /** Returns whether the effect is still to be delivered. An acknowledgement succeeds despite a lost condition. */
    private boolean applyPledge(Entry entry, EffectResponse response, boolean isConditionLost, long endMillis) {
        if (response == EffectResponse.EFFECT_RESPONSE_DECLINED || response == EffectResponse.EFFECT_RESPONSE_EXPIRED) {
            schedule.removeEntry(entry);
            return false;
        }
        if (isConditionLost) {
            schedule.rejectEffect(entry.effect, CONDITION_LOST_REASON, entry.endMillis);
            return false;
        }
        return schedule.limitEnd(entry, endMillis);
    }

    private void declineEffects(List<Entry> entries, EffectFeed feed) {
        Map<Entry, String> reasons = new LinkedHashMap<>();
        for (Entry entry : entries) {
            if (entry.endMillis == NO_END_MILLIS || fetchOrganizationMillis() < entry.endMillis) {
                reasons.put(entry, entry.reason);
            } else {
                schedule.removeEntry(entry);
            }
        }
        sendDeclines(reasons, feed);
    }

    /** Declines the effects that nothing delivered. A decline is final, so it never rests on the local clock. */
    private void settleEndedEffects(List<Entry> entries, EffectFeed feed) {
        long confirmedMillis = fetchOrganizationMillis();
        long nowMillis = host.getWallMillis();
        List<Entry> ended = new ArrayList<>();
        List<Entry> postponed = new ArrayList<>();
        for (Entry entry : entries) {
            if (entry.endMillis <= confirmedMillis) {
                ended.add(entry);
            } else if (nowMillis < entry.endMillis) {
                schedule.setPhase(entry, Phase.PENDING);
            } else {
                postponed.add(entry);
                entry.nextRequestMillis = host.getMonotonicMillis() + FEED_WAIT_MILLIS;
            }
        }
        if (!postponed.isEmpty()) {
            LOGGER.log(
                    WARNING,
                    "effect_id=" + postponed.getFirst().getId() + " has ended only by the local clock, "
                            + (nowMillis - confirmedMillis) + " ms ahead");
        }
        Map<Entry, String> reasons = new LinkedHashMap<>();
        fetchPledges(ended)
                .forEach((entry, pledge) -> pledge.map(found -> findDeclineReason(entry, found))
                        .ifPresentOrElse(reason -> reasons.put(entry, reason), () -> schedule.removeEntry(entry)));
        sendDeclines(reasons, feed);
    }

    private @Nullable String findDeclineReason(Entry entry, Pledge pledge) {
        if (pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_UNSPECIFIED) {
            boolean isUnseen = entry.phase == Phase.MISSED || !schedule.mayHaveLostAcknowledgement(entry);
            return isUnseen ? "the window ended before the agent saw the effect" : null;
        }
        // An outdated file hides a claim that an earlier run made and delivered.
        boolean isOwnUnusedClaim = entry.isVerified && pledge.getInstance().equals(instance);
        boolean isUnstarted = entry.phase == Phase.MISSED
                && pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED
                && (pledge.getInstance().isEmpty() || isOwnUnusedClaim);
        return isUnstarted ? "the window ended before the agent could start the effect" : null;
    }

    /** They fail if a site recovery has followed the cursor. The next read of the feed then discards the entries. */
    private void sendDeclines(Map<Entry, String> reasons, EffectFeed feed) {
        if (reasons.isEmpty()) {
            return;
        }
        if (rulesVersion < EXPIRY_RULES_VERSION) {
            readRulesVersion();
        }
        boolean supportsIfCursor = rulesVersion >= EXPIRY_RULES_VERSION;
        if (!supportsIfCursor) {
            schedule.requireOpen();
            ListEffectsResponse unusedPage = feed.pollPage(Duration.ZERO);
        }
        sendBatch(
                api.respondToEffects(),
                List.copyOf(reasons.entrySet()),
                decline -> RespondToEffectRequest.newBuilder()
                        .setEffectId(decline.getKey().getId())
                        .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                        .setReason(decline.getValue())
                        .setIfCursor(supportsIfCursor ? feed.getCursor() : "")
                        .build(),
                (decline, result) -> {
                    ApiException failure = result.failure();
                    if (failure == null) {
                        schedule.removeEntry(decline.getKey());
                    } else {
                        failures.put(decline.getKey(), failure);
                    }
                });
    }

    /** Omits the entries whose read has failed. A pledge that cannot be verified is empty. */
    private Map<Entry, Optional<Pledge>> fetchPledges(List<Entry> entries) {
        Map<Entry, Optional<Pledge>> pledges = new LinkedHashMap<>();
        sendBatch(
                api.getPledges(),
                entries,
                entry -> GetPledgeRequest.newBuilder()
                        .setRoundId(entry.effect.getRoundId())
                        .setName(Identifiers.getName(entry.getId()))
                        .setWithProduct(true)
                        .build(),
                (entry, result) -> {
                    ApiException failure = result.failure();
                    if (failure == null) {
                        pledges.put(entry, Optional.of(result.getOrThrow()));
                    } else if (failure instanceof InvalidReceiptException) {
                        LOGGER.log(
                                ERROR,
                                "the pledge of effect_id=" + entry.getId() + " cannot be verified: "
                                        + failure.getMessage());
                        pledges.put(entry, Optional.empty());
                    } else {
                        failures.put(entry, failure);
                    }
                });
        return pledges;
    }

    private <I, Q, R> void sendBatch(
            Function<List<Q>, List<R>> send,
            List<I> items,
            Function<I, Q> createRequest,
            BiConsumer<I, R> applyResult) {
        schedule.requireOpen();
        long startMillis = host.getMonotonicMillis();
        List<R> results = items.isEmpty()
                ? List.of()
                : send.apply(items.stream().map(createRequest).toList());
        requestMillis += host.getMonotonicMillis() - startMillis;
        for (int index = 0; index < items.size(); index++) {
            applyResult.accept(items.get(index), results.get(index));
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

    static boolean isRetryable(RuntimeException failure) {
        return failure instanceof ApiException e && e.getError().getRetryable();
    }

    static long getRetryIntervalMillis(RuntimeException failure) {
        return isRetryable(failure) ? RETRY_INTERVAL_MILLIS : REFUSAL_RETRY_INTERVAL_MILLIS;
    }
}
