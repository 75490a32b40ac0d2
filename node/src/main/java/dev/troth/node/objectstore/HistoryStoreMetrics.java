package dev.troth.node.objectstore;

import dev.troth.node.runtime.OffloadSettings;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Reports how much history is in the stores, and their errors. Both are 0 for a replica that has none. */
public record HistoryStoreMetrics(@Nullable OffloadSettings settings, IntSupplier offloadedSegmentCount)
        implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry registry) {
        Gauge.builder("troth.history.offloaded.segments", offloadedSegmentCount::getAsInt)
                .description("Archive segments that are in the history stores and not on this replica's disk")
                .register(registry);
        // A counter holds its object weakly, so the object is the registry.
        FunctionCounter.builder(
                        "troth.history.store.errors",
                        registry,
                        _ -> settings == null ? 0 : settings.store().getErrorCount())
                .description("Failed calls to the history stores, and copies that were missing or wrong")
                .register(registry);
    }
}
