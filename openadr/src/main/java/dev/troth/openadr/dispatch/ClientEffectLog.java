package dev.troth.openadr.dispatch;

import static dev.troth.client.TrothClient.await;
import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.SECONDS;
import static java.util.Objects.requireNonNull;

import dev.troth.client.TrothClient;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Follows one resource's effect feed through the API. Not thread-safe.
 *
 * <p>Each snapshot reads the feed to its end with linearizable reads, so neither a lagging replica nor a restart of
 * this process can produce an incomplete one. A failed read keeps its progress.
 */
final class ClientEffectLog implements EffectLog {
    private static final int PAGE_SIZE = 1000;

    private final TrothClient client;
    private final String resourceId;
    private final Map<String, CertifiedEffect> effectsById = new LinkedHashMap<>();
    private final Map<String, EffectResponse> responsesById = new HashMap<>();
    private String cursor = "";
    private Instant lastExpiredEnd = Instant.EPOCH;

    ClientEffectLog(TrothClient client, String resourceId) {
        this.client = client;
        this.resourceId = resourceId;
    }

    @Override
    public EffectSnapshot readSnapshot(Instant now) {
        // An ended effect can still be part of a current event, whose id changes when that effect expires. This
        // threshold moves only once a day, so that such changes are rare.
        Instant expiryThreshold = now.truncatedTo(DAYS).minus(1, DAYS);
        for (CertifiedEffect effect : List.copyOf(effectsById.values())) {
            if (effect.end().isBefore(expiryThreshold)) {
                expireEffect(effect.id(), effect.end());
            }
        }
        readFeed(expiryThreshold);
        readResponses(now);
        Set<String> declinedIds =
                effectsById.keySet().stream().filter(this::isDeclined).collect(Collectors.toSet());
        return new EffectSnapshot(List.copyOf(effectsById.values()), declinedIds, lastExpiredEnd);
    }

    @Override
    public void recordResponse(String effectId, EffectResponse response, String reason) {
        if (responsesById.get(effectId) != response) {
            Pledge pledge = await(client.respondToEffect(RespondToEffectRequest.newBuilder()
                    .setEffectId(effectId)
                    .setResponse(response)
                    .setReason(reason)
                    .build()));
            responsesById.put(effectId, pledge.getEffectResponse());
        }
    }

    private void readFeed(Instant expiryThreshold) {
        ListEffectsResponse page;
        do {
            page = await(client.listEffects(ListEffectsRequest.newBuilder()
                    .setResource(resourceId)
                    .setAfter(cursor)
                    .setLimit(PAGE_SIZE)
                    .build()));
            addEffects(page.getEffectsList(), expiryThreshold);
            cursor = page.getNextCursor();
        } while (page.getEffectsCount() == PAGE_SIZE);
    }

    /** Reads each round once, and all of them concurrently. The client verifies the home's signatures on an outcome. */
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
        Map<String, CompletableFuture<Round>> roundsById = newEffects.stream()
                .map(Effect::getRoundId)
                .distinct()
                .collect(Collectors.toMap(
                        id -> id,
                        id -> client.getRound(GetRoundRequest.newBuilder()
                                .setRoundId(id)
                                .setLimit(1)
                                .build())));
        for (Effect effect : newEffects) {
            Round round = await(requireNonNull(roundsById.get(effect.getRoundId())));
            effectsById.put(effect.getId(), createCertifiedEffect(effect, round));
        }
    }

    private static CertifiedEffect createCertifiedEffect(Effect effect, Round round) {
        if (round.getStatus() != RoundStatus.ROUND_STATUS_FINALIZED) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_INTERNAL,
                    "round_id=" + round.getId() + " has an effect, but its status is " + round.getStatus());
        }
        return new CertifiedEffect(
                effect.getId(),
                effect.getRoundId(),
                effect.getKw(),
                truncateToSecond(effect.getWindow().getStartMillis()),
                truncateToSecond(effect.getWindow().getEndMillis()),
                truncateToSecond(round.getDecidedAtMillis()),
                Hashes.toHex(Hashes.hashHeader(
                        round.getReceipt().getBatch().getCertificate().getHeader())));
    }

    /** The feed does not carry responses, and another client of the resource may decline an effect at any time. */
    private void readResponses(Instant now) {
        Map<String, CompletableFuture<Pledge>> pledgesById = new LinkedHashMap<>();
        for (CertifiedEffect effect : effectsById.values()) {
            boolean mayChange = effect.end().isAfter(now) && !isDeclined(effect.id());
            if (mayChange || !responsesById.containsKey(effect.id())) {
                pledgesById.put(
                        effect.id(),
                        client.getPledge(GetPledgeRequest.newBuilder()
                                .setRoundId(effect.roundId())
                                .setName(Identifiers.getName(effect.id()))
                                .build()));
            }
        }
        pledgesById.forEach((id, pledge) -> responsesById.put(id, await(pledge).getEffectResponse()));
    }

    private boolean isDeclined(String effectId) {
        return responsesById.get(effectId) == EffectResponse.EFFECT_RESPONSE_DECLINED;
    }

    private void expireEffect(String effectId, Instant end) {
        effectsById.remove(effectId);
        responsesById.remove(effectId);
        lastExpiredEnd = Collections.max(List.of(lastExpiredEnd, end));
    }

    private static Instant truncateToSecond(long epochMillis) {
        return Instant.ofEpochMilli(epochMillis).truncatedTo(SECONDS);
    }
}
