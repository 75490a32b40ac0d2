package dev.troth.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.Pledge;
import dev.troth.proto.Window;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EffectRunnerTest extends TwoReplicaFixture {
    @TempDir
    Path directory;

    @Test
    void readsNoEffectIfTheRulesHaveNoClaims() {
        assertThatThrownBy(() -> runUntilStop("second")).hasMessageContaining("instance=second needs rules version 4");

        assertThat(first.receivedWaitMillis).isEmpty();
        assertThat(second.receivedWaitMillis).isEmpty();
    }

    @Test
    void stopsAtAScheduledStandDownWithoutANotice() {
        first.effectPageFilter = (_, page) -> page.toBuilder()
                .setEffects(
                        0,
                        Effect.newBuilder()
                                .setId("org-01:p")
                                .setRoundId("org-01:peak")
                                .setWindow(Window.newBuilder().setEndMillis(Long.MAX_VALUE)))
                .setWarnings(
                        0, EffectWarning.newBuilder().setEffectId("org-01:p").setStandDownAtMillis(1))
                .build();
        second.effectPageFilter = first.effectPageFilter;
        first.effectResponse = Pledge.newBuilder()
                .setId("org-01:p")
                .setEffectResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                .build();
        second.effectResponse = first.effectResponse;

        assertThatThrownBy(() -> runUntilStop("")).hasMessage("stopped org-01:p");
    }

    private void runUntilStop(String instance) throws InterruptedException {
        var device = new EffectRunner.Device() {
            @Override
            public void onStart(Effect effect) {}

            @Override
            public void onStop(String effectId) {
                throw new CancellationException("stopped " + effectId);
            }
        };
        new EffectRunner(client, "", directory.resolve("cursor"), instance, device).run();
    }
}
