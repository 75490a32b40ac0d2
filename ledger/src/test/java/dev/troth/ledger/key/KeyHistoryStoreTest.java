package dev.troth.ledger.key;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyHistoryStoreTest {
    @Test
    void prefersXdgStateHomeAndThenHome() {
        assertThat(KeyHistoryStore.resolveUserStateDirectory(Map.of("HOME", "/srv", "XDG_STATE_HOME", "/state")))
                .hasToString("/state/troth");
        assertThat(KeyHistoryStore.resolveUserStateDirectory(Map.of("HOME", "/srv", "XDG_STATE_HOME", "")))
                .hasToString("/srv/.local/state/troth");
    }
}
