package dev.troth.node.process;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.File;
import java.nio.file.Path;

/** Reports the space on the volume that holds the data directory. */
public record DiskMetrics(Path dataDirectory) implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry registry) {
        File directory = dataDirectory.toFile();
        Gauge.builder("troth.disk.free.bytes", directory::getUsableSpace)
                .description("Bytes that the replica can still store on the data directory's volume")
                .register(registry);
        Gauge.builder("troth.disk.size.bytes", directory::getTotalSpace)
                .description("Size of the data directory's volume")
                .register(registry);
    }
}
