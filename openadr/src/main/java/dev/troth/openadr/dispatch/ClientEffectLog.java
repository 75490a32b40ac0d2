package dev.troth.openadr.dispatch;

import static dev.troth.client.TrothClient.await;
import static java.time.temporal.ChronoUnit.SECONDS;
import static java.util.Objects.requireNonNull;

import dev.troth.client.TrothClient;
import dev.troth.ledger.hash.Hashes;
import dev.troth.openadr.dispatch.EffectSnapshot.Change;
import dev.troth.openadr.dispatch.EffectSnapshot.Position;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.Resource;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.WarningReason;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.RecoveryCursor;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one resource's effect feed through the API. Not thread-safe.
 *
 * <p>Each snapshot reads the feed to its end with linearizable reads, so neither a lagging replica nor a restart of
 * this process can produce an incomplete one. A failed read keeps its progress.
 */
final class ClientEffectLog implements EffectLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientEffectLog.class);
    private static final int MAX_CONCURRENT_RESPONSES = 256;
    private static final int PAGE_SIZE = 1000;
    private static final int MAX_PLEDGE_PAGE_SIZE = 10_000;

    private final TrothClient client;
    private final String resourceId;
    private final String product;
    private final EffectHistory effectHistory;
    private final boolean includeWarnings;
    private final EffectWarnings warnings = new EffectWarnings();
    private final Map<String, CertifiedEffect> effectsById = new LinkedHashMap<>();
    private final Map<String, EffectResponse> responsesById = new HashMap<>();
    /** The changes that the feed has shown. Under rules version 1 it has no declines. */
    private final Set<Change> history = new LinkedHashSet<>();

    private final Set<String> deferredIds = new HashSet<>();
    private final Map<String, Integer> roundRulesVersionsById = new HashMap<>();
    private final ExpirySupport expirySupport = new ExpirySupport();
    /** Only a response removes an id, because a read can precede the timer of an expiry that was just requested. */
    private final Set<String> expiredAcknowledgementIds = new HashSet<>();
    /** No event has one of these effects, so its decline changes no id. */
    private final Set<String> otherProductIds = new HashSet<>();

    private final Map<String, String> withholdingCausesById = new LinkedHashMap<>();
    /** The withheld effects whose outcome could not be verified. Each snapshot tries again. */
    private final Map<String, Effect> unverifiedEffectsById = new LinkedHashMap<>();
    /** The verified effects whose product has not been read yet. */
    private final Set<String> uncheckedProductIds = new HashSet<>();

    private Set<String> unorderedDeclinedIds = Set.of();
    private String cursor = "";
    private Instant lastExpiredEnd = Instant.EPOCH;
    /** The organization's time at which {@link System#nanoTime} was 0. */
    private volatile @Nullable Instant clockOrigin;

    ClientEffectLog(TrothClient client, String resourceId, String product) {
        this(client, resourceId, product, /* includeWarnings= */ true);
    }

    private ClientEffectLog(TrothClient client, String resourceId, String product, boolean includeWarnings) {
        this.includeWarnings = includeWarnings;
        this.product = product;
        this.client = client;
        this.resourceId = resourceId;
        this.effectHistory = new EffectHistory(client, resourceId);
    }

    @Override
    public Instant readTime() {
        ReplicaStatus status = await(client.getStatus());
        if (status.getClockTimeMillis() == 0) {
            // Any replica answers a status request. A linearizable read moves the client to one with a quorum.
            var _ = readResource();
            status = await(client.getStatus());
        }
        if (status.getClockTimeMillis() == 0) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE, status.getReplicaId() + " does not know the organization's time");
        }
        expirySupport.recordStatus(status);
        Instant time = Instant.ofEpochMilli(Math.max(status.getClockTimeMillis(), status.getBlockTimeMillis()));
        clockOrigin = time.minusNanos(System.nanoTime());
        return time;
    }

    @Override
    public Supplier<Instant> captureTime() {
        long capturedNanos = System.nanoTime();
        return () -> {
            Instant origin = clockOrigin;
            return origin == null ? Instant.MIN : origin.plusNanos(capturedNanos);
        };
    }

    @Override
    public EffectSnapshot readSnapshot(Instant now) {
        return readSnapshot(now, EffectSnapshot.computeExpiryThreshold(now), true);
    }

    @Override
    public void refreshWithheldEffects(Instant now) {
        var _ = readSnapshot(now, EffectSnapshot.computeExpiryThreshold(now), false);
    }

    private EffectSnapshot readSnapshot(Instant now, Instant expiryThreshold, boolean declinesLostConditions) {
        for (CertifiedEffect effect : List.copyOf(effectsById.values())) {
            if (effect.end().isBefore(expiryThreshold)) {
                expireEffect(effect.id(), effect.end());
            }
        }
        history.removeIf(change -> !effectsById.containsKey(change.effect().id()));
        effectHistory.retainEffects(effectsById.keySet());
        certifyEffects(List.copyOf(unverifiedEffectsById.values()));
        // Reading the feed again after a decline makes the snapshot a prefix of the log, which PastEvents can replay.
        do {
            readFeed(now, expiryThreshold);
        } while (refreshResponses(now, declinesLostConditions));
        Set<Change> changes = listChanges();
        unorderedDeclinedIds = effectsById.values().stream()
                .filter(effect -> isDeclined(effect.id()) && !changes.contains(new Change(effect, true)))
                .map(CertifiedEffect::id)
                .collect(Collectors.toSet());
        effectHistory.loadEntries(listResponseKeys(EffectResponse.EFFECT_RESPONSE_DECLINED));
        return createSnapshot(effect ->
                isWithheld(effect.id()) || otherProductIds.contains(effect.id()) || isDeclinedUnsent(effect.id()));
    }

    @Override
    public boolean isUnverified(String effectId) {
        return unverifiedEffectsById.containsKey(effectId);
    }

    @Override
    public boolean isDeclinedUnsent(String effectId) {
        var key = new EffectHistory.Key(effectId, EffectResponse.EFFECT_RESPONSE_DECLINED);
        return effectHistory.getEntry(key).getReason().equals(ResponseReasons.WITHHELD);
    }

    @Override
    public Map<String, Opt> readOptIns() {
        Map<String, Opt> optIns = new HashMap<>();
        List<EffectHistory.Key> keys = listResponseKeys(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
        effectHistory.loadEntries(keys);
        for (EffectHistory.Key key : keys) {
            ResponseReasons.parseOptIn(effectHistory.getEntry(key).getReason())
                    .ifPresent(optIn -> optIns.put(key.effectId(), optIn));
        }
        return optIns;
    }

    private List<EffectHistory.Key> listResponseKeys(EffectResponse lastResponse) {
        return effectsById.keySet().stream()
                .filter(id -> responsesById.get(id) == lastResponse)
                .map(id -> new EffectHistory.Key(id, lastResponse))
                .toList();
    }

    @Override
    public List<Change> readLogOrder(List<Change> changes) {
        effectHistory.loadEntries(changes.stream().map(ClientEffectLog::toKey).toList());
        return changes.stream()
                .sorted(Comparator.comparingLong(
                        change -> effectHistory.getEntry(toKey(change)).getSequence()))
                .toList();
    }

    private static EffectHistory.Key toKey(Change change) {
        return new EffectHistory.Key(
                change.effect().id(),
                change.isDecline()
                        ? EffectResponse.EFFECT_RESPONSE_DECLINED
                        : EffectResponse.EFFECT_RESPONSE_UNSPECIFIED);
    }

    @Override
    public EffectSnapshot getReplaySnapshot(Instant now) {
        return createSnapshot(effect -> isWithheld(effect.id()) && effect.end().isAfter(now));
    }

    /** An effect that was verified late keeps its position in the feed. */
    private Set<Change> listChanges() {
        return history.stream()
                .map(change -> new Change(
                        requireNonNull(effectsById.get(change.effect().id())), change.isDecline()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private EffectSnapshot createSnapshot(Predicate<CertifiedEffect> isExcluded) {
        Set<Change> changes = listChanges();
        changes.removeIf(change -> isExcluded.test(change.effect()));
        return new EffectSnapshot(List.copyOf(changes), lastExpiredEnd, unorderedDeclinedIds, Set.copyOf(deferredIds));
    }

    @Override
    public EffectSnapshot readExtendedSnapshot(Instant now, Instant expiryThreshold) {
        return new ClientEffectLog(client, resourceId, product, /* includeWarnings= */ false)
                .readSnapshot(now, expiryThreshold, true);
    }

    @Override
    public List<CertifiedEffect> listChangedEffects(Position position) {
        return new EffectSnapshot(List.copyOf(history), lastExpiredEnd, unorderedDeclinedIds, deferredIds)
                .listChangedEffects(position);
    }

    @Override
    public Set<String> listPossiblyWithheldIds() {
        Set<String> answeredHomeIds = effectsById.values().stream()
                .filter(effect -> isAnswered(effect.id()))
                .map(effect -> Identifiers.getOrganizationId(effect.roundId()))
                .collect(Collectors.toSet());
        return effectsById.values().stream()
                .filter(effect -> withholdingCausesById.containsKey(effect.id())
                        || !answeredHomeIds.contains(Identifiers.getOrganizationId(effect.roundId())))
                .map(CertifiedEffect::id)
                .collect(Collectors.toSet());
    }

    @Override
    public Map<CertifiedEffect, String> listWithheldEffects() {
        return withholdingCausesById.entrySet().stream()
                .filter(entry -> isWithheld(entry.getKey()))
                .collect(Collectors.toMap(
                        entry -> requireNonNull(effectsById.get(entry.getKey())), Map.Entry::getValue));
    }

    @Override
    public boolean isAnswered(String effectId) {
        return responsesById.getOrDefault(effectId, EffectResponse.EFFECT_RESPONSE_UNSPECIFIED)
                != EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;
    }

    @Override
    public boolean canExpireAcknowledgement(String effectId) {
        CertifiedEffect effect = effectsById.get(effectId);
        return effect != null
                && expirySupport.supportsRound(effect.roundId(), roundRulesVersionsById.getOrDefault(effectId, 0));
    }

    @Override
    public long getRecoveryCount() {
        return RecoveryCursor.parse(cursor).recoveryCount();
    }

    @Override
    public boolean isLostInRecovery(CertifiedEffect effect) {
        if (readRecoveryCount() == 0) {
            return false;
        }
        CertifiedEffect current = effectsById.get(effect.id());
        if (current != null) {
            return !current.roundId().equals(effect.roundId())
                    || !current.start().equals(effect.start())
                    || !current.end().equals(effect.end());
        }
        try {
            return !hasCurrentWindow(
                    effect,
                    await(client.withoutReceiptVerification()
                            .getPledge(createPledgeRequest(effect).build())));
        } catch (ApiException e) {
            if (e.getError().getCode() != ErrorCode.ERROR_CODE_NOT_FOUND) {
                throw e;
            }
            return true;
        }
    }

    /** As {@link #getRecoveryCount}, but also before the first snapshot. */
    private long readRecoveryCount() {
        if (!cursor.isEmpty()) {
            return getRecoveryCount();
        }
        ListEffectsResponse page = await(client.listEffects(ListEffectsRequest.newBuilder()
                .setResource(resourceId)
                .setLimit(1)
                .build()));
        return RecoveryCursor.parse(page.getNextCursor()).recoveryCount();
    }

    @Override
    public boolean hasExpiredAcknowledgement(String effectId) {
        return expiredAcknowledgementIds.contains(effectId);
    }

    @Override
    public boolean declineEndedEffect(CertifiedEffect effect, String reason) {
        TrothClient unverifiedClient = client.withoutReceiptVerification();
        try {
            Pledge pledge =
                    await(unverifiedClient.getPledge(createPledgeRequest(effect).build()));
            if (pledge.getAcknowledgementExpired() || !pledge.getEffectIssued() || !hasCurrentWindow(effect, pledge)) {
                return false;
            }
            // A site recovery can also fall between those reads and a retry of this request.
            Pledge declined = await(unverifiedClient.respondToEffect(RespondToEffectRequest.newBuilder()
                    .setEffectId(effect.id())
                    .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                    .setReason(reason)
                    .setIfCursor(expirySupport.supportsIfCursor() ? cursor : "")
                    .build()));
            responsesById.put(effect.id(), declined.getEffectResponse());
            return true;
        } catch (ApiException e) {
            ErrorCode code = e.getError().getCode();
            if (code != ErrorCode.ERROR_CODE_NOT_FOUND && code != ErrorCode.ERROR_CODE_INVALID_STATE) {
                throw e;
            }
            return false;
        }
    }

    /** After a site recovery, the id of the effect's pledge or round can return with another window. */
    private boolean hasCurrentWindow(CertifiedEffect effect, Pledge pledge) {
        Window window = pledge.getTerms().hasWindow()
                ? pledge.getTerms().getWindow()
                : await(client.withoutReceiptVerification()
                                .getRound(GetRoundRequest.newBuilder()
                                        .setRoundId(effect.roundId())
                                        .setLimit(1)
                                        .build()))
                        .getTerms()
                        .getWindow();
        return truncateToSecond(window.getStartMillis()).equals(effect.start())
                && truncateToSecond(window.getEndMillis()).equals(effect.end());
    }

    private static GetPledgeRequest.Builder createPledgeRequest(CertifiedEffect effect) {
        return GetPledgeRequest.newBuilder().setRoundId(effect.roundId()).setName(Identifiers.getName(effect.id()));
    }

    @Override
    public void expireAcknowledgement(CertifiedEffect effect) {
        String effectId = effect.id();
        if (responsesById.get(effectId) != EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED
                || hasExpiredAcknowledgement(effectId)) {
            return;
        }
        Map<String, EffectResponse> logged = trySendResponse(RespondToEffectRequest.newBuilder()
                .setEffectId(effectId)
                .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                .setValidForMillis(1)
                .build());
        // The request may have waited for a quorum until after the end.
        boolean isApplied = !logged.isEmpty() && captureTime().get().isBefore(effect.end());
        if (isApplied) {
            expiredAcknowledgementIds.add(effectId);
        }
        LOGGER.error(
                "Expiring the acknowledgement of effect_id={}, because {}: accepted={}",
                effectId,
                ResponseReasons.UNCONFIRMED,
                isApplied);
    }

    @Override
    public void recordResponse(String effectId, EffectResponse response, String reason) {
        if (responsesById.get(effectId) != response || (hasExpiredAcknowledgement(effectId) && !isDeclined(effectId))) {
            Pledge pledge = await(client.withoutReceiptVerification()
                    .respondToEffect(RespondToEffectRequest.newBuilder()
                            .setEffectId(effectId)
                            .setResponse(response)
                            .setReason(reason)
                            .build()));
            responsesById.put(effectId, pledge.getEffectResponse());
            expiredAcknowledgementIds.remove(effectId);
        }
    }

    @Override
    public void sendResponses(List<RespondToEffectRequest> requests) {
        requests.stream()
                .filter(request -> responsesById.get(request.getEffectId()) != request.getResponse())
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_RESPONSES, this::trySendResponse))
                .forEach(responsesById::putAll);
    }

    /** Returns the logged response by effect id, or nothing after a definite refusal. */
    private Map<String, EffectResponse> trySendResponse(RespondToEffectRequest request) {
        try {
            Pledge pledge = await(client.withoutReceiptVerification().respondToEffect(request));
            return Map.of(request.getEffectId(), pledge.getEffectResponse());
        } catch (ApiException e) {
            if (e.getError().getRetryable()) {
                throw e;
            }
            return Map.of();
        }
    }

    /**
     * A page does not order its notices among its effects, unless it ends at its only effect. So a page that has both
     * effects and declines is read again in smaller parts.
     */
    private void readFeed(Instant now, Instant expiryThreshold) {
        int limit = PAGE_SIZE;
        while (true) {
            ListEffectsResponse page = await(client.listEffects(ListEffectsRequest.newBuilder()
                    .setResource(resourceId)
                    .setAfter(cursor)
                    .setLimit(limit)
                    .setIncludeWarnings(includeWarnings)
                    .build()));
            List<String> declinedIds = page.getNoticesList().stream()
                    .filter(notice -> notice.getReason() == NoticeReason.NOTICE_REASON_DECLINED)
                    .filter(notice ->
                            !truncateToSecond(notice.getWindow().getEndMillis()).isBefore(expiryThreshold))
                    .map(EffectNotice::getEffectId)
                    .toList();
            if (limit > 1 && !declinedIds.isEmpty() && page.getEffectsCount() > 0) {
                limit = Math.max(1, page.getEffectsCount() / 2);
                continue;
            }
            declinedIds.forEach(this::addDecline);
            addEffects(page.getEffectsList(), expiryThreshold);
            page.getWarningsList().stream()
                    .filter(warning -> effectsById.containsKey(warning.getEffectId()))
                    .forEach(warning -> warnings.recordWarning(warning, now));
            cursor = page.getNextCursor();
            if (!page.getHasMore() && page.getEffectsCount() < limit) {
                return;
            }
            limit = Math.min(PAGE_SIZE, 2 * limit);
        }
    }

    /** Ignores a pledge that was declined before its effect was issued. */
    private void addDecline(String effectId) {
        CertifiedEffect effect = effectsById.get(effectId);
        if (effect != null) {
            responsesById.put(effectId, EffectResponse.EFFECT_RESPONSE_DECLINED);
            history.add(new Change(effect, true));
        }
    }

    private void addEffects(List<Effect> effects, Instant expiryThreshold) {
        List<Effect> newEffects = new ArrayList<>();
        for (Effect effect : effects) {
            Instant end = truncateToSecond(effect.getWindow().getEndMillis());
            if (end.isBefore(expiryThreshold)) {
                expireEffect(effect.getId(), end);
            } else if (!effectsById.containsKey(effect.getId())) {
                newEffects.add(effect);
            }
        }
        certifyEffects(newEffects);
    }

    /** Reads each round once, and all of them concurrently. The client verifies the home's signatures on an outcome. */
    private void certifyEffects(List<Effect> newEffects) {
        Map<String, CompletableFuture<Round>> roundsById = newEffects.stream()
                .map(Effect::getRoundId)
                .distinct()
                .collect(Collectors.toMap(id -> id, this::readRound));
        for (Effect effect : newEffects) {
            Round round = awaitRound(effect, requireNonNull(roundsById.get(effect.getRoundId())));
            CertifiedEffect certified = createCertifiedEffect(effect, round);
            effectsById.put(effect.getId(), certified);
            history.add(new Change(certified, false));
            roundRulesVersionsById.put(effect.getId(), round.getRulesVersion());
            if (effect.getLate()
                    && TrothClient.isDecided(round)
                    && certified.decidedAt().isBefore(certified.start())) {
                deferredIds.add(effect.getId());
            }
        }
    }

    /** An agent gets a receipt only with a page that shows its own excluded and partly committed pledges. */
    private CompletableFuture<Round> readRound(String roundId) {
        GetRoundRequest request =
                GetRoundRequest.newBuilder().setRoundId(roundId).setLimit(1).build();
        return client.getRound(request)
                .thenCompose(round -> round.getReceiptWithheld()
                        ? client.getRound(request.toBuilder()
                                .setLimit(MAX_PLEDGE_PAGE_SIZE)
                                .build())
                        : CompletableFuture.completedFuture(round));
    }

    /** Withholds the effect if it cannot be sent. Returns an empty round if the outcome cannot be verified. */
    private Round awaitRound(Effect effect, CompletableFuture<Round> response) {
        Round round;
        try {
            round = await(response);
        } catch (ApiException e) {
            if (e.getError().getRetryable()) {
                throw e;
            }
            unverifiedEffectsById.put(effect.getId(), effect);
            withholdingCausesById.put(effect.getId(), e.getError().getMessage());
            return Round.getDefaultInstance();
        }
        if (round.getStatus() != RoundStatus.ROUND_STATUS_FINALIZED) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_INTERNAL,
                    "round_id=" + round.getId() + " has an effect, but its status is " + round.getStatus());
        }
        unverifiedEffectsById.remove(effect.getId());
        withholdingCausesById.remove(effect.getId());
        uncheckedProductIds.add(effect.getId());
        return round;
    }

    private static CertifiedEffect createCertifiedEffect(Effect effect, Round round) {
        return new CertifiedEffect(
                effect.getId(),
                effect.getRoundId(),
                effect.getKw(),
                truncateToSecond(effect.getWindow().getStartMillis()),
                truncateToSecond(effect.getWindow().getEndMillis()),
                truncateToSecond(round.getDecidedAtMillis()),
                round.hasReceipt()
                        ? Hashes.toHex(Hashes.hashHeader(
                                round.getReceipt().getBatch().getCertificate().getHeader()))
                        : "");
    }

    /** Returns whether an effect has become declined. Another client of the resource may decline one at any time. */
    private boolean refreshResponses(Instant now, boolean declinesLostConditions) {
        // No receipt covers the fields that are read here, and the federation file may lack a home's keys.
        TrothClient unverifiedClient = client.withoutReceiptVerification();
        Map<String, CompletableFuture<Pledge>> pledgesById = new LinkedHashMap<>();
        for (CertifiedEffect effect : effectsById.values()) {
            boolean mayChange = effect.end().isAfter(now) && !isDeclined(effect.id());
            if (mayChange || uncheckedProductIds.contains(effect.id())) {
                pledgesById.put(
                        effect.id(),
                        unverifiedClient.getPledge(createPledgeRequest(effect)
                                .setWithProduct(uncheckedProductIds.contains(effect.id()))
                                .build()));
            }
        }
        List<String> undeclinedIds =
                pledgesById.keySet().stream().filter(id -> !isDeclined(id)).toList();
        pledgesById.forEach((id, response) -> {
            Pledge pledge = await(response);
            if (uncheckedProductIds.contains(id)) {
                checkProduct(id, pledge.getProduct());
            }
            responsesById.put(id, pledge.getEffectResponse());
            if (pledge.getAcknowledgementExpired()) {
                expiredAcknowledgementIds.add(id);
            }
            effectsById.computeIfPresent(id, (_, effect) -> effect.withStandDown(pledge.getStandDownAtMillis()));
            if (declinesLostConditions
                    && pledge.getConditionLost()
                    && requireNonNull(effectsById.get(id)).end().isAfter(now)) {
                declineLostEffect(id);
            }
        });
        return undeclinedIds.stream().anyMatch(this::isDeclined);
    }

    /** A former agent may not decline. The loss of a condition is final, so its VEN gets the cancellation all the same. */
    private void declineLostEffect(String effectId) {
        try {
            recordResponse(effectId, EffectResponse.EFFECT_RESPONSE_DECLINED, "the pledge's condition no longer holds");
        } catch (ApiException e) {
            if (e.getError().getCode() != ErrorCode.ERROR_CODE_PERMISSION_DENIED) {
                throw e;
            }
            responsesById.put(effectId, EffectResponse.EFFECT_RESPONSE_DECLINED);
        }
    }

    /** Withholds an effect of another product. */
    private void checkProduct(String effectId, String effectProduct) {
        if (effectProduct.isEmpty()) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "effect_id=" + effectId + " has no product; upgrade the replicas to release 0.3.0 or later");
        }
        uncheckedProductIds.remove(effectId);
        if (!effectProduct.equals(product)) {
            otherProductIds.add(effectId);
            withholdingCausesById.put(
                    effectId, "it has product=" + effectProduct + ", but the VEN's sign is for product=" + product);
        }
    }

    private Resource readResource() {
        return await(client.getResource(GetResourceRequest.newBuilder()
                .setName(Identifiers.getName(resourceId))
                .build()));
    }

    private boolean isWithheld(String effectId) {
        return withholdingCausesById.containsKey(effectId) && !isDeclined(effectId);
    }

    @Override
    public boolean isDeclined(String effectId) {
        return responsesById.get(effectId) == EffectResponse.EFFECT_RESPONSE_DECLINED;
    }

    @Override
    public @Nullable WarningReason findWarning(String effectId) {
        return warnings.findReason(effectId);
    }

    private void expireEffect(String effectId, Instant end) {
        warnings.removeEffect(effectId);
        effectsById.remove(effectId);
        responsesById.remove(effectId);
        deferredIds.remove(effectId);
        roundRulesVersionsById.remove(effectId);
        expiredAcknowledgementIds.remove(effectId);
        otherProductIds.remove(effectId);
        withholdingCausesById.remove(effectId);
        unverifiedEffectsById.remove(effectId);
        uncheckedProductIds.remove(effectId);
        lastExpiredEnd = Collections.max(List.of(lastExpiredEnd, end));
    }

    private static Instant truncateToSecond(long epochMillis) {
        return Instant.ofEpochMilli(epochMillis).truncatedTo(SECONDS);
    }
}
