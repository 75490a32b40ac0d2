package dev.troth.node.api;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.troth.core.block.ChainState;
import dev.troth.core.organization.Tokens;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.proto.Event;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.Token;
import dev.troth.proto.TokenRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * The organization's tokens, as of the last certified block. Any thread may read it.
 *
 * <p>It loads the state machine's certified rows, so that a replica without a quorum can still authenticate the operator
 * who recovers it. A revoked token keeps its row: its secret can never become valid again.
 */
final class TokenTable implements Projection {
    /** Only release 0.3.0 reads these rows, after a rollback. Key: this byte, then the secret's hash. Value: a {@code Token} without its secret. */
    private static final byte ROW_PREFIX = 0x60;

    private final Map<ByteString, Token> tokensByHash = new ConcurrentHashMap<>();
    private final Map<String, ByteString> hashesByName = new ConcurrentHashMap<>();
    private final NavigableSet<String> sortedNames = new ConcurrentSkipListSet<>();
    private List<EncodedRow> changedRows = new ArrayList<>();

    private final StateReader store;

    /** {@code configuredAdmin} is valid only until this replica has executed the first block. */
    TokenTable(StateReader store, RegisterToken configuredAdmin) {
        this.store = store;
        loadTokens();
        if (tokensByHash.isEmpty()) {
            index(configuredAdmin.getSecretHash(), toToken(configuredAdmin));
        }
    }

    static ByteString hashSecret(String secret) {
        return Hashes.sha256(ByteString.copyFromUtf8(secret));
    }

    @Nullable
    Token find(ByteString secretHash) {
        return tokensByHash.get(secretHash);
    }

    @Nullable
    Token findByName(String tokenName) {
        ByteString hash = hashesByName.get(tokenName);
        return hash == null ? null : tokensByHash.get(hash);
    }

    List<Token> listTokens(String afterName, int limit) {
        return sortedNames.tailSet(afterName, false).stream()
                .map(this::findByName)
                .filter(Objects::nonNull)
                .limit(limit)
                .toList();
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        block.output().events().list(Event.KindCase.ORGANIZATION).forEach(event -> apply(event.getOrganization()));
    }

    @Override
    public RowSource captureChanges() {
        List<EncodedRow> rows = changedRows;
        changedRows = new ArrayList<>();
        return rows::forEach;
    }

    @Override
    public void onStored(long height) {}

    @Override
    public void onStateInstalled(ChainState state) {
        tokensByHash.clear();
        hashesByName.clear();
        sortedNames.clear();
        changedRows.clear();
        loadTokens();
    }

    private void loadTokens() {
        Table.TOKEN.scanRows(
                store,
                TokenRow.parser(),
                row -> index(
                        row.getRegistration().getSecretHash(),
                        toToken(row.getRegistration()).toBuilder()
                                .setRevoked(row.getRevoked())
                                .build()));
    }

    private void apply(OrganizationEvent event) {
        switch (event.getKindCase()) {
            case GENESIS -> {
                tokensByHash.clear();
                hashesByName.clear();
                register(event.getGenesis().getAdminToken());
            }
            case TOKEN_REGISTERED -> register(event.getTokenRegistered());
            case TOKEN_REVOKED -> revoke(event.getTokenRevoked().getName());
            default -> {}
        }
    }

    private void register(RegisterToken registration) {
        if (!tokensByHash.containsKey(registration.getSecretHash())) {
            store(registration.getSecretHash(), toToken(registration));
        }
    }

    private void revoke(String tokenName) {
        ByteString hash = hashesByName.get(tokenName);
        if (hash != null) {
            store(hash, requireNonNull(find(hash)).toBuilder().setRevoked(true).build());
        }
    }

    private void store(ByteString hash, Token token) {
        index(hash, token);
        byte[] key = ByteString.copyFrom(new byte[] {ROW_PREFIX}).concat(hash).toByteArray();
        changedRows.add(new EncodedRow(key, token.toByteArray()));
    }

    private void index(ByteString hash, Token token) {
        tokensByHash.put(hash, token);
        hashesByName.put(token.getName(), hash);
        sortedNames.add(token.getName());
    }

    private static Token toToken(RegisterToken registration) {
        return Tokens.describeRegistration(registration).build();
    }
}
