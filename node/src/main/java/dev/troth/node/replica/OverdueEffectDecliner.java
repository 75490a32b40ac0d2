package dev.troth.node.replica;

import dev.troth.core.block.SealedBlock;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.IssuedEffect;
import dev.troth.ledger.key.KeySets;
import dev.troth.node.clock.GroupClock;
import dev.troth.node.clock.LocalInstant;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.replica.health.Readiness;
import dev.troth.node.replica.request.CommandRouter;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.BlockSignature;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.KeySet;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Declines the effects whose block was certified only after their window had ended, so that no agent could read them in
 * time. The rules see only the block time, which precedes a stall of execution.
 *
 * <p>A replica that executes such a block reports the time until which it had not signed it. Its own delay proves nothing,
 * because the others may have certified the block. An effect is declined once every quorum has a member that reports a
 * time at or after the window's end. The decline is an ordinary, idempotent command, which each such member submits.
 *
 * <p>Runs on the publish executor, except where noted.
 */
final class OverdueEffectDecliner {
    private static final Logger LOGGER = LoggerFactory.getLogger(OverdueEffectDecliner.class);

    /** No token has an empty name. */
    private static final Caller CALLER =
            Caller.newBuilder().setRole(Role.ROLE_OPERATOR).build();

    private static final String REASON = "its block was certified only after its window had ended";

    /** Above the number of blocks that can be uncertified, so only a replica that is catching up reaches it. */
    private static final int MAX_BLOCK_COUNT = 1_024;

    private static final int MAX_BATCH_SIZE = 1_000;
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

    /** How often a certified block is reported, because a link can drop messages. */
    private static final int MAX_REPORT_COUNT = 30;

    private final Environment environment;
    private final String replicaId;
    private final Executor executor;
    private final GroupLinks links;
    private final GroupClock clock;
    private final Readiness readiness;
    private final CommandRouter router;
    private final NavigableMap<Long, OverdueBlock> blocksByHeight = new TreeMap<>();

    /** For each height, the {@code unsigned_until_millis} of each replica id, including this replica's. */
    private final NavigableMap<Long, Map<String, Long>> reportsByHeight = new TreeMap<>();

    private long publishedHeight;
    private boolean submitting;

    private static final class OverdueBlock {
        final KeySet signingKeySet;
        final long estimatedSealMillis;
        final LocalInstant sealInstant;

        /** The overdue effects that this replica has not declined, ascending by the window's end. */
        final Deque<IssuedEffect> effects;

        long nextReportNanos;
        int reportCount;

        OverdueBlock(
                KeySet signingKeySet,
                long estimatedSealMillis,
                LocalInstant sealInstant,
                long firstReportNanos,
                List<IssuedEffect> effects) {
            this.signingKeySet = signingKeySet;
            this.estimatedSealMillis = estimatedSealMillis;
            this.sealInstant = sealInstant;
            this.effects = new ArrayDeque<>(effects);
            this.nextReportNanos = firstReportNanos;
        }
    }

    OverdueEffectDecliner(
            Environment environment,
            String replicaId,
            Executor executor,
            GroupLinks links,
            GroupClock clock,
            Readiness readiness,
            CommandRouter router) {
        this.environment = environment;
        this.replicaId = replicaId;
        this.executor = executor;
        this.links = links;
        this.clock = clock;
        this.readiness = readiness;
        this.router = router;
    }

    /** Call it on the seal executor, before this replica signs {@code block}. */
    void inspectBlock(SealedBlock block) {
        long height = block.getHeight();
        // An earlier release would take a report for a signature, and an earlier process may have signed an older
        // block.
        if (block.getOutput().effects().isEmpty()
                || block.getBlock().getRulesVersion() < Rules.VERSION_3.getVersion()
                || !readiness.isCommittedAfterStart(height)) {
            return;
        }
        LocalInstant now = LocalInstant.readClocks(environment);
        long nowMillis = clock.getTimeMillis().orElse(Long.MIN_VALUE);
        List<IssuedEffect> effects = block.getOutput().effects().stream()
                .filter(effect -> effect.window().getEndMillis() <= nowMillis)
                .sorted(Comparator.comparingLong(effect -> effect.window().getEndMillis()))
                .toList();
        if (effects.isEmpty()) {
            return;
        }
        var overdue =
                new OverdueBlock(block.getSigningKeySet(), nowMillis, now, environment.getMonotonicNanos(), effects);
        executor.execute(() -> {
            if (blocksByHeight.size() < MAX_BLOCK_COUNT) {
                blocksByHeight.put(height, overdue);
            }
        });
    }

    void onReport(String senderId, BlockSignature report) {
        long height = report.getHeight();
        if (needsReports(height) && (reportsByHeight.size() < MAX_BLOCK_COUNT || reportsByHeight.containsKey(height))) {
            getReports(height).put(senderId, report.getUnsignedUntilMillis());
        }
    }

    void onPublished(long height) {
        publishedHeight = height;
    }

    void onTick() {
        blocksByHeight.forEach((height, block) -> {
            sendReport(height, block);
            submitDeclines(height, block);
        });
        blocksByHeight
                .entrySet()
                .removeIf(entry -> entry.getValue().reportCount >= MAX_REPORT_COUNT
                        && listProvenEffects(entry.getKey(), entry.getValue()).isEmpty());
        reportsByHeight.keySet().removeIf(height -> !needsReports(height));
    }

    private boolean needsReports(long height) {
        return height > publishedHeight || blocksByHeight.containsKey(height);
    }

    private Map<String, Long> getReports(long height) {
        return reportsByHeight.computeIfAbsent(height, _ -> new HashMap<>());
    }

    private void sendReport(long height, OverdueBlock block) {
        if (environment.getMonotonicNanos() - block.nextReportNanos < 0) {
            return;
        }
        Long unsignedUntilMillis = getReports(height).get(replicaId);
        if (unsignedUntilMillis == null) {
            // The estimate follows a jump of the local clocks, so a confirmed time bounds it.
            OptionalLong confirmedMillis = clock.getConfirmedTimeMillis();
            if (confirmedMillis.isEmpty()) {
                return;
            }
            long elapsedMillis = LocalInstant.readClocks(environment).getMaxMillisSince(block.sealInstant);
            unsignedUntilMillis = Math.min(block.estimatedSealMillis, confirmedMillis.getAsLong() - elapsedMillis);
            getReports(height).put(replicaId, unsignedUntilMillis);
        }
        block.nextReportNanos = environment.getMonotonicNanos() + REPORT_INTERVAL.toNanos();
        if (height <= publishedHeight) {
            block.reportCount++;
        }
        links.broadcast(
                GroupChannel.CERTIFICATION,
                BlockSignature.newBuilder()
                        .setHeight(height)
                        .setUnsignedUntilMillis(unsignedUntilMillis)
                        .build()
                        .toByteString());
    }

    /** Submits one batch at a time. The next tick repeats a batch that has failed. */
    private void submitDeclines(long height, OverdueBlock block) {
        List<IssuedEffect> effects = submitting ? List.of() : listProvenEffects(height, block);
        if (effects.isEmpty()) {
            return;
        }
        submitting = true;
        var result = new CompletableFuture<List<CommandResult>>();
        var _ = result.whenCompleteAsync(
                (_, failure) -> {
                    submitting = false;
                    if (failure == null) {
                        effects.forEach(_ -> block.effects.removeFirst());
                        LOGGER.warn(
                                "Declined effects that were certified after their window: height={} effect_count={}",
                                height,
                                effects.size());
                    }
                },
                executor);
        router.submit(
                CALLER,
                effects.stream().map(OverdueEffectDecliner::createDecline).toList(),
                result);
    }

    /** Returns the first batch of the block's effects whose window ended before any quorum can have signed it. */
    private List<IssuedEffect> listProvenEffects(long height, OverdueBlock block) {
        Map<String, Long> reports = getReports(height);
        long minCertificationMillis = block.signingKeySet.getMembersList().stream()
                .map(member -> reports.getOrDefault(member.getId(), Long.MIN_VALUE))
                .sorted()
                .toList()
                .get(KeySets.getQuorum(block.signingKeySet) - 1);
        return block.effects.stream()
                .takeWhile(effect -> effect.window().getEndMillis() <= minCertificationMillis)
                .limit(MAX_BATCH_SIZE)
                .toList();
    }

    private static Command createDecline(IssuedEffect effect) {
        return Command.newBuilder()
                .setRespondToEffect(RespondToEffectRequest.newBuilder()
                        .setEffectId(effect.toProto().getId())
                        .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                        .setReason(REASON))
                .build();
    }
}
