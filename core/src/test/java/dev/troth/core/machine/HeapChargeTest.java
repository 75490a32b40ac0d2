package dev.troth.core.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica lets the charges fill 90% of its heap, so none may be below the memory that it stands for. */
class HeapChargeTest {
    @Test
    void chargesEachFleetAtLeastTheHeapThatItRetains() throws IOException, InterruptedException {
        Process probe = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "-XX:+UseCompactObjectHeaders",
                        "-XX:+UseSerialGC",
                        "-XX:MarkSweepDeadRatio=0",
                        "-XX:TieredStopAtLevel=1",
                        "--sun-misc-unsafe-memory-access=allow",
                        "--enable-native-access=ALL-UNNAMED",
                        "--class-path",
                        System.getProperty("java.class.path"),
                        HeapChargeProbe.class.getName())
                .redirectErrorStream(true)
                .start();
        List<String> lines = probe.inputReader(UTF_8).lines().toList();

        assertThat(probe.waitFor()).as("%s", lines).isZero();
        assertThat(lines).isNotEmpty().allSatisfy(line -> {
            String[] fields = line.split(" ", -1);
            long chargedBytes = Long.parseLong(fields[1]);
            assertThat(Long.parseLong(fields[2])).as(line).isBetween(chargedBytes / 5, chargedBytes);
        });
    }
}
