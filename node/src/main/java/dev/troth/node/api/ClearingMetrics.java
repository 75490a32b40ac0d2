package dev.troth.node.api;

import dev.troth.core.view.IssuedEffect;
import dev.troth.node.history.BlockListener;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundUpdate;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.JsonLayout;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Counts the outcomes of the rounds that this organization is home to or has pledged in, their power and their delay. */
public final class ClearingMetrics implements BlockListener, MeterBinder {
    private static final Duration[] DELAY_BUCKETS = LongStream.of(
                    25, 50, 100, 150, 250, 500, 1_000, 2_500, 5_000, 10_000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private record Meters(
            Map<RoundStatus, Counter> homeOutcomes,
            Map<RoundStatus, Counter> participantOutcomes,
            Counter committedMegawatts,
            Counter effectMegawatts,
            Timer deadlineToEffect) {}

    private final String ownIdPrefix;
    private final LongSupplier wallMillis;
    private final BooleanSupplier isServing;
    private volatile @Nullable Meters meters;
    private boolean hasServed;

    /** Until {@code isServing} is first true, the replica executes old blocks, which do not count. */
    public ClearingMetrics(String organizationId, LongSupplier wallMillis, BooleanSupplier isServing) {
        this.ownIdPrefix = Identifiers.join(organizationId, "");
        this.wallMillis = wallMillis;
        this.isServing = isServing;
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        meters = new Meters(
                createOutcomeCounters(registry, "home"),
                createOutcomeCounters(registry, "participant"),
                Counter.builder("troth.committed.megawatts")
                        .description("Power that this organization's own rounds committed")
                        .register(registry),
                Counter.builder("troth.effect.megawatts")
                        .description("Power of the effects of this organization's resources")
                        .register(registry),
                Timer.builder("troth.deadline.to.effect")
                        .description("Time from a finalized round's deadline until its outcome was certified here")
                        .serviceLevelObjectives(DELAY_BUCKETS)
                        .register(registry));
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        addResults(block.output().roundUpdates(), block.output().effects());
    }

    void addResults(List<RoundUpdate> updates, List<IssuedEffect> effects) {
        Meters current = meters;
        hasServed = hasServed || isServing.getAsBoolean();
        if (current == null || !hasServed || (updates.isEmpty() && effects.isEmpty())) {
            return;
        }
        long nowMillis = wallMillis.getAsLong();
        for (RoundUpdate update : updates) {
            if (!update.getBystander()) {
                addUpdate(current, update, nowMillis);
            }
        }
        current.effectMegawatts()
                .increment(effects.stream().mapToDouble(IssuedEffect::kw).sum() / 1e3);
    }

    private void addUpdate(Meters current, RoundUpdate update, long nowMillis) {
        boolean isHome = update.getId().startsWith(ownIdPrefix);
        Counter outcomes = (isHome ? current.homeOutcomes() : current.participantOutcomes()).get(update.getStatus());
        if (outcomes != null) {
            outcomes.increment();
        }
        if (update.getStatus() == RoundStatus.ROUND_STATUS_FINALIZED) {
            long delayMillis = Math.max(0, nowMillis - update.getTerms().getDeadlineMillis());
            current.deadlineToEffect().record(delayMillis, TimeUnit.MILLISECONDS);
            if (isHome) {
                current.committedMegawatts().increment(update.getCommittedKw() / 1e3);
            }
        }
    }

    private static Map<RoundStatus, Counter> createOutcomeCounters(MeterRegistry registry, String role) {
        Map<RoundStatus, Counter> counters = new EnumMap<>(RoundStatus.class);
        for (RoundStatus status : List.of(
                RoundStatus.ROUND_STATUS_FINALIZED,
                RoundStatus.ROUND_STATUS_ABORTED,
                RoundStatus.ROUND_STATUS_ABANDONED)) {
            counters.put(
                    status,
                    Counter.builder("troth.outcomes")
                            .description("Outcomes of the rounds that this organization is home to or has pledged in")
                            .tags("role", role, "status", JsonLayout.formatEnum(status))
                            .register(registry));
        }
        return counters;
    }
}
