package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.state.Table;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.proto.Caller;
import dev.troth.proto.Event;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.TokenRow;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TokenTableTest {
    private final MemoryStateStore store = new MemoryStateStore();
    private final TokenTable tokens = new TokenTable(store, null, createRegistration("admin", 0));

    @Test
    void rotationDoesNotRaiseTheCharge() {
        for (int height = 1; height <= 100; height++) {
            RegisterToken registration = createRegistration("token-" + height, height + 1);
            var event = OrganizationEvent.newBuilder()
                    .setTokenRegistered(registration)
                    .setHasSecretRow(true);
            tokens.applyBlock(
                    height,
                    /* timeMillis= */ height,
                    List.of(Event.newBuilder().setOrganization(event).build()));
            assertThat(tokens.getLiveCount()).isEqualTo(2);
            storeRow(registration);
            tokens.captureChanges().encodeRows(row -> store.write(List.of(row)));
            tokens.onStored(height);

            assertThat(tokens.getChargedBytes()).isEqualTo(2 * TokenTable.TOKEN_BYTES);
        }

        assertThat(tokens.findResident(TokenTable.hashSecret("token-1"))).isNull();
        assertThat(tokens.find(TokenTable.hashSecret("token-1")).getExpiresAtMillis())
                .isEqualTo(2);
        assertThat(tokens.listTokens("", 1_000)).hasSize(101);
        assertThat(List.of(tokens.hasExpiryBy(100), tokens.hasExpiryBy(101))).containsExactly(false, true);
    }

    /** A state transfer writes rows before it has verified them. */
    @Test
    void rowThatNoBlockRegisteredMakesNoTokenValid() {
        storeRow(createRegistration("invented", 0));

        assertThat(tokens.findByName("invented")).isNull();
    }

    private void storeRow(RegisterToken registration) {
        TokenRow row = TokenRow.newBuilder().setRegistration(registration).build();
        store.write(List.of(Table.TOKEN.encodeRow(row, registration.getHolder().getTokenName())));
    }

    private static RegisterToken createRegistration(String name, long expiresAtMillis) {
        return RegisterToken.newBuilder()
                .setHolder(Caller.newBuilder().setTokenName(name))
                .setSecretHash(TokenTable.hashSecret(name))
                .setExpiresAtMillis(expiresAtMillis)
                .build();
    }
}
