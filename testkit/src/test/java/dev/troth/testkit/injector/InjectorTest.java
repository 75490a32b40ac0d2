package dev.troth.testkit.injector;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.testkit.fault.MachineFault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InjectorTest {
    @Test
    void changeIsUndoneEvenIfApplyingItFails(@TempDir Path directory) {
        Path logFile = directory.resolve("a 'quoted' $name");
        var shell = new Shell(Map.of("LOG", logFile.toString()));
        var change = new Shell.Change("echo applied >>\"$LOG\"", "echo undone >>\"$LOG\"");

        shell.apply(change).run();
        Runnable endFailedChange = shell.apply(change.followWith(new Shell.Change("false", "true")));

        assertThatThrownBy(endFailedChange::run).hasMessageContaining("exit status 1");
        assertThat(logFile).hasContent("applied\nundone\napplied\nundone\n");
    }

    @Test
    void bottleneckPassesItsBandwidthAndDropsWhatExceedsItsQueue() {
        var bottleneck = new PacketPolicy.Bottleneck();
        int bytesPerMillisecond = MachineFault.NARROW_BITS_PER_SECOND / Byte.SIZE / 1_000;

        long[] delayNanos = LongStream.range(0, 1_000)
                .map(_ -> bottleneck.decideDelayNanos(bytesPerMillisecond, -5))
                .toArray();

        assertThat(delayNanos[99]).isEqualTo(Duration.ofMillis(100).toNanos());
        assertThat(delayNanos[999]).isEqualTo(PacketPolicy.DROP);
        assertThat(bottleneck.decideDelayNanos(bytesPerMillisecond, ofSeconds(1).toNanos()))
                .isEqualTo(1_000_000);
    }
}
