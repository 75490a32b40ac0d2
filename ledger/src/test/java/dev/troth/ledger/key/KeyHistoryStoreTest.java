package dev.troth.ledger.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import dev.troth.proto.Federation;
import dev.troth.proto.Pledge;
import dev.troth.protocol.json.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyHistoryStoreTest {
    /** If this test fails, the change makes clients forget the ended key epochs. The fixture never changes, and Python reads it too. */
    @Test
    void readsTheKeyHistoryOfRelease050() throws VerificationException {
        Path sourceDirectory = Path.of("../audit/src/test/fixtures/rules-1");
        Path stateDirectory = Path.of("src/test/fixtures/state-0.5.0");
        Federation federation = Json.readFile(sourceDirectory.resolve("federation.json"), Federation.newBuilder())
                .build();
        var store = new KeyHistoryStore(stateDirectory, federation, "a");
        if (Boolean.getBoolean("troth.fixtures.write") && Files.notExists(stateDirectory)) {
            Pledge pledge = Json.readFile(sourceDirectory.resolve("pledge.json"), Pledge.newBuilder())
                    .build();
            store.writeEpochEnd(0, pledge.getReceipt().getBatch().getKeyHistory(0));
        }

        KeyHistory history = store.extendHistory(KeyHistory.verify(federation, "a", List.of()));

        assertThat(history.getLatestKeySet().getEpoch()).isOne();
    }

    @Test
    void prefersXdgStateHomeAndThenHome() {
        assertThat(KeyHistoryStore.resolveUserStateDirectory(Map.of("HOME", "/srv", "XDG_STATE_HOME", "/state")))
                .hasToString("/state/troth");
        assertThat(KeyHistoryStore.resolveUserStateDirectory(Map.of("HOME", "/srv", "XDG_STATE_HOME", "")))
                .hasToString("/srv/.local/state/troth");
    }
}
