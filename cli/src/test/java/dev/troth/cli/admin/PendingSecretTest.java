package dev.troth.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class PendingSecretTest {
    @Test
    void prefersXdgStateHomeAndThenHome() {
        assertThat(PendingSecret.resolveUserStateDirectory(Map.of("HOME", "/srv", "XDG_STATE_HOME", "/state")))
                .hasToString("/state/troth");
        assertThat(PendingSecret.resolveUserStateDirectory(Map.of("HOME", "/srv", "XDG_STATE_HOME", "")))
                .hasToString("/srv/.local/state/troth");
    }
}
