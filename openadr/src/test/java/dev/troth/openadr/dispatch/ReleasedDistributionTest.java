package dev.troth.openadr.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.openadr.dispatch.EffectSnapshot.Position;
import dev.troth.proto.WarningReason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** If this test fails, the change makes the adapter lose or misread its state file. The fixture never changes. */
class ReleasedDistributionTest {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures/state-0.5.0");
    private static final Instant START = Instant.parse("2027-01-15T17:00:00Z");

    @Test
    void readsEveryFieldOfRelease050() throws IOException {
        var expected = new DistributionFile.Contents(
                List.of(createEvent("sent", /* cancelled= */ false), createEvent("cancelled", /* cancelled= */ true)),
                new Position("issued north:sent", Set.of("north:declined"), START.minusSeconds(7_200), 1),
                new SignalFormat("peak", "settings", Set.of("certificate-hash")),
                List.of(createEvent("pending", /* cancelled= */ false)),
                Map.of(new Opt("unmatched", 3, /* optIn= */ false), START.minusSeconds(30)),
                Set.of("north:unsent"),
                Set.of("restored"),
                START.minusSeconds(20),
                List.of(createEvent("unconfirmed", /* cancelled= */ false)),
                Set.of("derived"),
                Set.of("sent"),
                Set.of("north:moved"),
                Map.of("north:sent", WarningReason.WARNING_REASON_TARGET_AT_RISK));
        var file = new DistributionFile(FIXTURE_DIRECTORY, "north:battery");
        if (Boolean.getBoolean("troth.fixtures.write") && !file.exists()) {
            Files.createDirectories(FIXTURE_DIRECTORY);
            file.writeContents(expected);
        }

        assertThat(file.readContents()).isEqualTo(expected);
    }

    private static Event createEvent(String id, boolean cancelled) {
        var effect = new CertifiedEffect(
                "north:" + id,
                "home:peak",
                40,
                START,
                START.plusSeconds(3_600),
                START.minusSeconds(600),
                "header-hash");
        return new Event(
                id,
                2,
                cancelled,
                List.of(effect.withStandDown(START.plusSeconds(1_800).toEpochMilli())));
    }
}
