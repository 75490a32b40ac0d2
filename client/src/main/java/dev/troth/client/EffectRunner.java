package dev.troth.client;

import static dev.troth.client.TrothClient.await;

import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the effects of one resource: it verifies and acknowledges each, starts and stops it on time, and obeys notices.
 * The process can be killed at any moment. The next run repeats callbacks, so they must be idempotent on the effect's id.
 */
public final class EffectRunner {
    private static final System.Logger LOGGER = System.getLogger(EffectRunner.class.getName());
    private static final long RETRY_INTERVAL_MILLIS = 1_000;
    private static final long FEED_WAIT_MILLIS = 10_000;

    private static final int CLAIM_RULES_VERSION = 4;

    /** A late claim lets the other instance take over until then. */
    private static final long CLAIM_LEAD_MILLIS = 5_000;

    /** No two calls of {@link #onStart} and {@link #onStop} overlap. An exception ends {@link #run}. */
    public interface Device {
        void onStart(Effect effect);

        /** The effect has ended or is cancelled. It may never have started. */
        void onStop(String effectId);

        /** Precedes the other callbacks of a run that has a cursor. Stop any effect that is not in {@code activeIds}. */
        default void onResume(Set<String> activeIds) {}

        /** Returns a reason to decline the effect. */
        default Optional<String> checkEffect(Effect effect, Pledge pledge) {
            return Optional.empty();
        }

        default void onScheduled(Effect effect) {}

        default void onNotice(EffectNotice notice) {}

        default void onWarning(EffectWarning warning) {}
    }

    private enum Phase {
        UNCLAIMED,
        SCHEDULED,
        STARTED
    }

    private record Entry(Effect effect, long endMillis, Phase phase) {}

    private final TrothClient client;
    private final String resourceId;
    private final Path cursorFile;
    private final String instance;
    private final Device device;

    /** By the effect's id. Its monitor guards it and {@link #failure}. */
    private final Map<String, Entry> entries = new HashMap<>();

    private @Nullable Throwable failure;

    /** @param instance empty, or a name that differs between redundant processes and stays the same after a restart */
    public EffectRunner(TrothClient client, String resourceId, Path cursorFile, String instance, Device device) {
        this.client = client;
        this.resourceId = resourceId;
        this.cursorFile = cursorFile;
        this.instance = instance;
        this.device = device;
    }

    /** Runs the timers on this thread, until an interrupt or an error that is not retryable. It stops no effect when it ends. */
    public void run() throws InterruptedException {
        Thread reader = Thread.ofPlatform()
                .daemon()
                .name("troth-effects")
                .uncaughtExceptionHandler((thread, e) -> {
                    synchronized (entries) {
                        failure = e;
                        entries.notifyAll();
                    }
                })
                .start(this::followFeed);
        try {
            synchronized (entries) {
                while (failure == null) {
                    entries.wait(runDueTimers());
                }
                throw failure instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(failure);
            }
        } finally {
            reader.interrupt();
        }
    }

    /** Returns the milliseconds to wait: at most 1 s, because the clock can step. Stops precede starts. */
    private long runDueTimers() {
        long nowMillis = System.currentTimeMillis();
        entries.values().stream()
                .filter(entry -> entry.endMillis() <= nowMillis)
                .toList()
                .forEach(entry -> stopEffect(entry.effect().getId()));
        long nextMillis = nowMillis + 1_000;
        for (Entry entry : List.copyOf(entries.values())) {
            long startMillis = entry.effect().getWindow().getStartMillis();
            if (entry.phase() == Phase.SCHEDULED && startMillis <= nowMillis) {
                setPhase(entry, Phase.STARTED);
                device.onStart(entry.effect());
            }
            nextMillis = Math.min(nextMillis, startMillis > nowMillis ? startMillis : entry.endMillis());
        }
        return Math.max(1, nextMillis - System.currentTimeMillis());
    }

    private void followFeed() {
        String cursor = readCursor();
        boolean isResumed = cursor.isEmpty();
        boolean isSupported = instance.isEmpty();
        while (!Thread.currentThread().isInterrupted()) {
            try {
                if (!isSupported) {
                    requireClaims();
                    isSupported = true;
                }
                if (!isResumed && !cursor.isEmpty()) {
                    resumeEffects();
                }
                isResumed = true;
                EffectFeed feed = client.openEffectFeed(resourceId, cursor);
                feed.poll(Duration.ofMillis(claimDueEffects()), new Listener());
                if (!feed.getCursor().equals(cursor)) {
                    cursor = feed.getCursor();
                    writeCursor(cursor);
                }
            } catch (ApiException e) {
                if (e.getError().getRetryable()) {
                    LOGGER.log(System.Logger.Level.WARNING, "retrying: " + e.getMessage());
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_INTERVAL_MILLIS));
                } else if (e.getError().getCode() == ErrorCode.ERROR_CODE_INVALID_ARGUMENT && !cursor.isEmpty()) {
                    // The cursor is foreign, or the replica runs release 0.3.0, which refuses the parameter active.
                    LOGGER.log(System.Logger.Level.WARNING, "reading the feed from its start: " + e.getMessage());
                    cursor = "";
                } else {
                    throw e;
                }
            }
        }
    }

    /** Precedes every acknowledgement, because an effect that cannot be claimed is never delivered. */
    private void requireClaims() {
        ReplicaStatus status = await(client.getStatus());
        if (status.getRulesVersion() >= CLAIM_RULES_VERSION) {
            return;
        }
        throw status.getReady()
                ? new IllegalStateException(
                        "instance=%s needs rules version %d, but the organization has rules_version=%d"
                                .formatted(instance, CLAIM_RULES_VERSION, status.getRulesVersion()))
                : ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, "the replica is not ready");
    }

    private void resumeEffects() {
        List<Effect> effects = new ArrayList<>();
        var request = ListEffectsRequest.newBuilder().setResource(resourceId).setActive(true);
        ListEffectsResponse page;
        do {
            page = await(client.listEffects(request.build()));
            effects.addAll(page.getEffectsList());
            request.setAfter(page.getNextCursor());
        } while (page.getHasMore());
        device.onResume(effects.stream().map(Effect::getId).collect(Collectors.toSet()));
        effects.forEach(this::scheduleEffect);
    }

    /** Returns the milliseconds until the next claim is due. */
    private long claimDueEffects() {
        List<Entry> unclaimed;
        synchronized (entries) {
            unclaimed = entries.values().stream()
                    .filter(entry -> entry.phase() == Phase.UNCLAIMED)
                    .toList();
        }
        long nextMillis = Long.MAX_VALUE;
        for (Entry entry : unclaimed) {
            long dueMillis = entry.effect().getWindow().getStartMillis() - CLAIM_LEAD_MILLIS;
            if (dueMillis > System.currentTimeMillis()) {
                nextMillis = Math.min(nextMillis, dueMillis);
            } else if (tryAcknowledge(entry.effect().getId(), instance)) {
                setPhase(entry, Phase.SCHEDULED);
            } else {
                synchronized (entries) {
                    entries.remove(entry.effect().getId());
                }
            }
        }
        return Math.clamp(nextMillis - System.currentTimeMillis(), 0, FEED_WAIT_MILLIS);
    }

    private void scheduleEffect(Effect effect) {
        boolean hasEnded = effect.getWindow().getEndMillis() <= System.currentTimeMillis();
        Pledge pledge;
        try {
            pledge = await(client.getPledge(GetPledgeRequest.newBuilder()
                    .setRoundId(effect.getRoundId())
                    .setName(Identifiers.getName(effect.getId()))
                    .setWithProduct(true)
                    .build()));
        } catch (InvalidReceiptException e) {
            LOGGER.log(
                    System.Logger.Level.ERROR,
                    "the pledge of effect_id=" + effect.getId() + " cannot be verified: " + e.getMessage());
            if (!hasEnded) {
                rejectEffect(effect.getId(), "the agent cannot verify the pledge");
            }
            return;
        }
        if (hasEnded) {
            // An answered effect is a repeat from a lost cursor.
            if (pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_UNSPECIFIED) {
                declineEffect(effect.getId(), "the window ended before the agent saw the effect");
            }
            return;
        }
        // An acknowledgement succeeds even if the condition is lost. Its notice follows, perhaps many pages later.
        if (pledge.getConditionLost()) {
            return;
        }
        Optional<String> objection = device.checkEffect(effect, pledge);
        if (objection.isPresent()) {
            rejectEffect(effect.getId(), objection.get());
        } else if (tryAcknowledge(effect.getId(), "")) {
            addEntry(
                    effect,
                    pledge.getStandDownAtMillis() > 0
                            ? pledge.getStandDownAtMillis()
                            : effect.getWindow().getEndMillis());
        } else {
            stopEffect(effect.getId());
        }
    }

    private void addEntry(Effect effect, long endMillis) {
        synchronized (entries) {
            if (entries.putIfAbsent(
                            effect.getId(),
                            new Entry(effect, endMillis, instance.isEmpty() ? Phase.SCHEDULED : Phase.UNCLAIMED))
                    == null) {
                device.onScheduled(effect);
                entries.notifyAll();
            }
        }
    }

    private void setPhase(Entry entry, Phase phase) {
        synchronized (entries) {
            entries.replace(entry.effect().getId(), new Entry(entry.effect(), entry.endMillis(), phase));
            entries.notifyAll();
        }
    }

    private void stopEffect(String effectId) {
        synchronized (entries) {
            entries.remove(effectId);
            device.onStop(effectId);
        }
    }

    private void rejectEffect(String effectId, String reason) {
        stopEffect(effectId);
        declineEffect(effectId, reason);
    }

    /** Returns false if the effect is declined, or another instance has claimed it. */
    private boolean tryAcknowledge(String effectId, String claimant) {
        try {
            await(client.respondToEffect(RespondToEffectRequest.newBuilder()
                    .setEffectId(effectId)
                    .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                    .setInstance(claimant)
                    .build()));
            return true;
        } catch (ApiException e) {
            if (e.getError().getCode() != ErrorCode.ERROR_CODE_INVALID_STATE) {
                throw e;
            }
            return false;
        }
    }

    private void declineEffect(String effectId, String reason) {
        await(client.respondToEffect(RespondToEffectRequest.newBuilder()
                .setEffectId(effectId)
                .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                .setReason(reason)
                .build()));
    }

    private String readCursor() {
        try {
            String cursor = Files.exists(cursorFile)
                    ? Files.readString(cursorFile, StandardCharsets.ISO_8859_1).strip()
                    : "";
            if (cursor.matches("[!-~]{0,256}")) {
                return cursor;
            }
            LOGGER.log(
                    System.Logger.Level.WARNING,
                    "reading the feed from its start: cursorFile=" + cursorFile + " is corrupt");
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeCursor(String cursor) {
        try {
            Files.move(
                    Files.writeString(Path.of(cursorFile + ".tmp"), cursor),
                    cursorFile,
                    StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Listener implements EffectFeed.WarningListener {
        @Override
        public void onEffect(Effect effect) {
            scheduleEffect(effect);
        }

        @Override
        public void onNotice(EffectNotice notice) {
            if (notice.getReason() != NoticeReason.NOTICE_REASON_TARGET_LOST) {
                stopEffect(notice.getEffectId());
            }
            if (notice.getReason() == NoticeReason.NOTICE_REASON_CONDITION_LOST
                    && notice.getIssued()
                    && notice.getWindow().getEndMillis() > System.currentTimeMillis()) {
                declineEffect(notice.getEffectId(), "the pledge's condition no longer holds");
            }
            device.onNotice(notice);
        }

        @Override
        public void onWarning(EffectWarning warning) {
            if (warning.getStandDownAtMillis() > 0) {
                synchronized (entries) {
                    entries.computeIfPresent(
                            warning.getEffectId(),
                            (id, entry) -> new Entry(
                                    entry.effect(),
                                    Math.min(entry.endMillis(), warning.getStandDownAtMillis()),
                                    entry.phase()));
                    entries.notifyAll();
                }
            }
            device.onWarning(warning);
        }
    }
}
