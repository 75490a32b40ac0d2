package dev.troth.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.client.ScheduleState.Entry;
import dev.troth.client.ScheduleState.Phase;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.WarningReason;
import dev.troth.proto.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** If this test fails, the change makes a runner lose its stored schedule. The fixture never changes, and Python reads it too. */
class ReleasedScheduleTest {
    private static final Path FIXTURE_FILE = Path.of("src/test/fixtures/schedule-0.5.0.txt");
    private static final String RESOURCE_ID = "north:battery";
    private static final String INSTANCE = "primary";
    private static final Window WINDOW = Window.newBuilder()
            .setStartMillis(1_800_000_000_000L)
            .setEndMillis(1_800_003_600_000L)
            .build();

    @Test
    void readsEveryKindOfLineOfRelease050() throws IOException {
        ScheduleState expected = createState();
        if (Boolean.getBoolean("troth.fixtures.write") && Files.notExists(FIXTURE_FILE)) {
            Files.createDirectories(FIXTURE_FILE.getParent());
            Files.writeString(FIXTURE_FILE, expected.formatText() + "\n");
        }

        var actual = new ScheduleState(INSTANCE);
        actual.parseText(Files.readString(FIXTURE_FILE), RESOURCE_ID);

        assertThat(actual.formatText()).isEqualTo(expected.formatText());
    }

    private static ScheduleState createState() {
        var state = new ScheduleState(INSTANCE);
        state.cursor = "1~12";
        state.recoveryMillis = WINDOW.getStartMillis() - 60_000;
        for (String name :
                "PENDING ACKNOWLEDGING UNCLAIMED SCHEDULED CLAIMED_ELSEWHERE ENDED MISSED DECLINING".split(" ", -1)) {
            Effect effect = Effect.newBuilder()
                    .setId("north:" + name.toLowerCase(Locale.ROOT))
                    .setRoundId("home:peak")
                    .setResource(RESOURCE_ID)
                    .setKw(40)
                    .setWindow(WINDOW)
                    .build();
            Phase phase = Phase.valueOf(name);
            String reason = phase == Phase.DECLINING ? "above 40 °C" : "";
            state.entries.put(effect.getId(), new Entry(effect, phase, WINDOW.getEndMillis() - 1_000, reason));
        }
        state.stopIds.add("north:ended");
        state.warnedIds.add("north:scheduled");
        state.unreadIds.add("north:pending");
        state.warnings.put(
                "north:unclaimed",
                EffectWarning.newBuilder()
                        .setEffectId("north:unclaimed")
                        .setResource(RESOURCE_ID)
                        .setWindow(WINDOW)
                        .setReason(WarningReason.WARNING_REASON_TARGET_AT_RISK)
                        .build());
        return state;
    }
}
