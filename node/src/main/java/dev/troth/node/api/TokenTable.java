package dev.troth.node.api;

import com.google.protobuf.ByteString;
import dev.troth.core.block.ChainState;
import dev.troth.core.organization.Tokens;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyRange;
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
import dev.troth.proto.TokenSecretRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * The organization's tokens, as of the last certified block. Any thread may read it.
 *
 * <p>It loads the state machine's certified rows, so that a replica without a quorum can still authenticate the operator
 * who recovers it. A token has <em>ended</em> once it is revoked or a block has reached its expiry. It then leaves memory as
 * soon as the store has its row, which stays: its name and its secret can never become valid again.
 */
final class TokenTable implements Projection {
    /** An upper bound for a resident token with the longest name and subject. */
    static final long TOKEN_BYTES = 768;

    /** The heap of an idle replica, which {@code HeapBudget} sets aside, includes this much for tokens. */
    static final long BASE_BYTES = 1 << 20;

    /** What the state machine's two stages keep of a token that has no {@link TokenSecretRow}. */
    private static final long UNINDEXED_TOKEN_BYTES = 48;

    /** Key: this byte, then the secret's hash. Value: a {@code Token} without its secret. A state transfer omits these rows. */
    private static final byte ROW_PREFIX = 0x60;

    private final Map<ByteString, Token> tokensByHash = new ConcurrentHashMap<>();
    private final Map<String, ByteString> hashesByName = new ConcurrentHashMap<>();
    private final NavigableSet<String> sortedNames = new ConcurrentSkipListSet<>();
    /** The tokens that have an expiry and have not ended. */
    private final NavigableSet<Token> expiringTokens = new ConcurrentSkipListSet<>(
            Comparator.comparingLong(Token::getExpiresAtMillis).thenComparing(Token::getName));
    /** The resident tokens that have ended, with the height of a block that has their last change. */
    private final Map<String, Long> endHeightsByName = new HashMap<>();

    private final StateReader store;
    private List<EncodedRow> changedRows = new ArrayList<>();
    private volatile long blockTimeMillis;
    private volatile int liveCount;
    private volatile long chargedBytes;
    private long unindexedCount;

    /**
     * @param chain the state of the checkpoint in {@code store}, or null if it has none
     * @param configuredAdmin valid only until this replica has executed the first block
     */
    TokenTable(StateReader store, @Nullable ChainState chain, RegisterToken configuredAdmin) {
        this.store = store;
        loadTokens(chain == null ? 0 : chain.getTimeMillis());
        if (tokensByHash.isEmpty()) {
            index(configuredAdmin.getSecretHash(), toToken(configuredAdmin));
        }
    }

    static ByteString hashSecret(String secret) {
        return Hashes.sha256(ByteString.copyFromUtf8(secret));
    }

    /** Never reads the store, and therefore may miss an ended token. */
    @Nullable
    Token findResident(ByteString secretHash) {
        return tokensByHash.get(secretHash);
    }

    /** After a state transfer it misses the ended tokens that were registered before rules version 5. */
    @Nullable
    Token find(ByteString secretHash) {
        Token token = findResident(secretHash);
        if (token != null) {
            return token;
        }
        TokenSecretRow row = Table.TOKEN_SECRET.findRow(store, TokenSecretRow.parser(), Hashes.toHex(secretHash));
        if (row != null) {
            return readEndedToken(row.getName());
        }
        byte[] value = store.get(getKey(secretHash));
        return value == null
                ? null
                : readEndedToken(Table.TOKEN.parseValue(Token.parser(), value).getName());
    }

    @Nullable
    Token findByName(String tokenName) {
        Token token = findResidentByName(tokenName);
        return token != null ? token : readEndedToken(tokenName);
    }

    /** Memory is read first, because a token leaves it only once the store has it. */
    List<Token> listTokens(String afterName, int limit) {
        NavigableMap<String, Token> tokens = new TreeMap<>();
        sortedNames.tailSet(afterName, false).stream()
                .map(this::findResidentByName)
                .filter(Objects::nonNull)
                .limit(limit)
                .forEach(token -> tokens.put(token.getName(), token));
        byte[] end = {(byte) (Table.TOKEN.getKey("")[0] + 1)};
        for (EncodedRow row : store.scan(KeyRange.getSuccessor(Table.TOKEN.getKey(afterName)), end, limit)) {
            Token token = toToken(Table.TOKEN.parseValue(TokenRow.parser(), Objects.requireNonNull(row.value())));
            tokens.putIfAbsent(token.getName(), token);
        }
        return tokens.values().stream().limit(limit).toList();
    }

    /** Returns the number of tokens that have not ended. */
    int getLiveCount() {
        return liveCount;
    }

    /** Returns whether a block at {@code timeMillis} would end a token. */
    boolean hasExpiryBy(long timeMillis) {
        return expiringTokens.stream().findFirst().stream().anyMatch(token -> token.getExpiresAtMillis() <= timeMillis);
    }

    long getChargedBytes() {
        return chargedBytes;
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        applyBlock(
                block.height(),
                block.sealed().getChainState().getTimeMillis(),
                block.output().events().list(Event.KindCase.ORGANIZATION));
    }

    void applyBlock(long height, long timeMillis, List<Event> events) {
        blockTimeMillis = timeMillis;
        events.forEach(event -> apply(height, event.getOrganization()));
        while (!expiringTokens.isEmpty() && hasEnded(expiringTokens.first())) {
            endHeightsByName.put(expiringTokens.removeFirst().getName(), height);
        }
        updateCounts();
    }

    @Override
    public RowSource captureChanges() {
        List<EncodedRow> rows = changedRows;
        changedRows = new ArrayList<>();
        return rows::forEach;
    }

    @Override
    public void onStored(long height) {
        endHeightsByName.entrySet().removeIf(entry -> {
            boolean isStored = entry.getValue() <= height;
            if (isStored) {
                sortedNames.remove(entry.getKey());
                tokensByHash.remove(hashesByName.remove(entry.getKey()));
            }
            return isStored;
        });
        updateCounts();
    }

    @Override
    public void onStateInstalled(ChainState state) {
        clearTokens();
        changedRows.clear();
        loadTokens(state.getTimeMillis());
    }

    private void clearTokens() {
        tokensByHash.clear();
        hashesByName.clear();
        sortedNames.clear();
        expiringTokens.clear();
        endHeightsByName.clear();
        unindexedCount = 0;
    }

    private void loadTokens(long timeMillis) {
        blockTimeMillis = timeMillis;
        Table.TOKEN.scanRows(store, TokenRow.parser(), row -> {
            unindexedCount += row.getHasSecretRow() ? 0 : 1;
            Token token = toToken(row);
            if (!hasEnded(token)) {
                index(row.getRegistration().getSecretHash(), token);
            }
        });
        updateCounts();
    }

    private void updateCounts() {
        liveCount = hashesByName.size() - endHeightsByName.size();
        chargedBytes = hashesByName.size() * TOKEN_BYTES + unindexedCount * UNINDEXED_TOKEN_BYTES;
    }

    private @Nullable Token findResidentByName(String tokenName) {
        ByteString hash = hashesByName.get(tokenName);
        return hash == null ? null : tokensByHash.get(hash);
    }

    /** The store never makes a token valid: during a state transfer it has rows that are not verified yet. */
    private @Nullable Token readEndedToken(String tokenName) {
        TokenRow row = Table.TOKEN.findRow(store, TokenRow.parser(), tokenName);
        Token token = row == null ? null : toToken(row);
        return token != null && hasEnded(token) ? token : null;
    }

    private boolean hasEnded(Token token) {
        return token.getRevoked() || Tokens.isExpired(token.getExpiresAtMillis(), blockTimeMillis);
    }

    private void apply(long height, OrganizationEvent event) {
        switch (event.getKindCase()) {
            case GENESIS -> {
                clearTokens();
                register(event.getGenesis().getAdminToken(), /* hasSecretRow= */ false);
            }
            case TOKEN_REGISTERED -> register(event.getTokenRegistered(), event.getHasSecretRow());
            case TOKEN_REVOKED -> revoke(height, event.getTokenRevoked().getName());
            default -> {}
        }
    }

    private void register(RegisterToken registration, boolean hasSecretRow) {
        unindexedCount += hasSecretRow ? 0 : 1;
        store(registration.getSecretHash(), toToken(registration));
    }

    /** An expired token can be revoked after it has left memory. */
    private void revoke(long height, String tokenName) {
        ByteString hash = hashesByName.get(tokenName);
        Token token = findResidentByName(tokenName);
        if (hash == null || token == null) {
            TokenRow row = Table.TOKEN.getRow(store, TokenRow.parser(), tokenName);
            hash = row.getRegistration().getSecretHash();
            token = toToken(row);
        }
        expiringTokens.remove(token);
        store(hash, token.toBuilder().setRevoked(true).build());
        endHeightsByName.put(tokenName, height);
    }

    private void store(ByteString hash, Token token) {
        index(hash, token);
        changedRows.add(new EncodedRow(getKey(hash), token.toByteArray()));
    }

    private void index(ByteString hash, Token token) {
        tokensByHash.put(hash, token);
        hashesByName.put(token.getName(), hash);
        sortedNames.add(token.getName());
        if (token.getExpiresAtMillis() != 0 && !token.getRevoked()) {
            expiringTokens.add(token);
        }
    }

    private static byte[] getKey(ByteString secretHash) {
        return ByteString.copyFrom(new byte[] {ROW_PREFIX}).concat(secretHash).toByteArray();
    }

    private static Token toToken(TokenRow row) {
        return Tokens.describeRegistration(row.getRegistration())
                .setRevoked(row.getRevoked())
                .build();
    }

    private static Token toToken(RegisterToken registration) {
        return Tokens.describeRegistration(registration).build();
    }
}
