package dev.troth.core.organization;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Caller;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.OrganizationRow;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.TokenRow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TokenRowsTest {
    private static final int TOKEN_COUNT = 5_000;
    private static final int CHECKPOINT_INTERVAL = 300;

    private final MemoryStateStore store = new MemoryStateStore();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storedTokensLeaveMemoryAndKeepTheirNamesAndSecrets(boolean hasSecretRow) {
        var rows = new TokenRows(store, _ -> {});
        var actor = new OrganizationActor(OrganizationRow.getDefaultInstance(), store);
        for (int index = 0; index < TOKEN_COUNT; index++) {
            RegisterToken registration = RegisterToken.newBuilder()
                    .setHolder(Caller.newBuilder().setTokenName("token-" + index))
                    .setSecretHash(hashSecret(index))
                    .build();
            rows.putRow(TokenRow.newBuilder()
                    .setRegistration(registration)
                    .setHasSecretRow(hasSecretRow)
                    .build());
            actor.applyEvent(OrganizationEvent.newBuilder()
                    .setTokenRegistered(registration)
                    .setHasSecretRow(hasSecretRow)
                    .build());
            assertThat(rows.getResidentCount()).isLessThanOrEqualTo(CHECKPOINT_INTERVAL);
            if (index % CHECKPOINT_INTERVAL == 0) {
                storeCheckpoint(actor);
            }
        }

        assertFindsTokens(rows);
        storeCheckpoint(actor);
        var reloaded = new TokenRows(store, _ -> {});
        assertThat(reloaded.getResidentCount()).isZero();
        assertFindsTokens(reloaded);
    }

    private static void assertFindsTokens(TokenRows rows) {
        for (int index : List.of(0, TOKEN_COUNT / 2, TOKEN_COUNT - 1, TOKEN_COUNT)) {
            assertThat(rows.findRow("token-" + index) != null).isEqualTo(index < TOKEN_COUNT);
            assertThat(rows.containsSecret(hashSecret(index))).isEqualTo(index < TOKEN_COUNT);
        }
    }

    private void storeCheckpoint(OrganizationActor actor) {
        List<RowSource> sources = new ArrayList<>();
        actor.captureChanges(sources);
        sources.forEach(source -> source.encodeRows(row -> store.write(List.of(row))));
    }

    private static ByteString hashSecret(int index) {
        return Hashes.sha256(ByteString.copyFromUtf8("secret-" + index));
    }
}
