package dev.troth.core.organization;

import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRING;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_UNSPECIFIED;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.Actor;
import dev.troth.core.actor.Membership;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Genesis;
import dev.troth.proto.KeySet;
import dev.troth.proto.KnownOrganization;
import dev.troth.proto.LogHead;
import dev.troth.proto.Organization;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.OrganizationRow;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.RetirementChanged;
import dev.troth.proto.RetirementState;
import dev.troth.proto.TokenRow;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The state of the organization itself. Its actor id is empty. */
final class OrganizationActor extends Actor {
    private final NavigableMap<String, ByteString> digestByOrganizationId = new TreeMap<>();
    private final Map<String, RetirementState> retirements = new HashMap<>();
    private final NavigableMap<String, TokenRow> tokens = new TreeMap<>();
    private final Set<ByteString> secretHashes = new HashSet<>();
    private final NavigableSet<RegisterToken> expiringTokens =
            new TreeSet<>(Comparator.comparingLong(RegisterToken::getExpiresAtMillis)
                    .thenComparing(token -> token.getHolder().getTokenName()));
    private Map<String, TokenRow> changedTokens = new LinkedHashMap<>();
    private @Nullable Membership membership;
    private String organizationId;
    private KeySet keySet;

    OrganizationActor(OrganizationRow row, StateReader store) {
        super("", row.getLog());
        organizationId = row.getId();
        keySet = row.getKeySet();
        row.getOrganizationsList().forEach(known -> {
            addOrganization(known.getId(), known.getDigest());
            retirements.put(known.getId(), known.getRetirement());
        });
        Table.TOKEN.scanRows(store, TokenRow.parser(), this::putToken);
        changedTokens.clear();
    }

    void applyEvent(OrganizationEvent event) {
        switch (event.getKindCase()) {
            case GENESIS -> applyGenesis(event.getGenesis());
            case TOKEN_REGISTERED ->
                putToken(TokenRow.newBuilder()
                        .setRegistration(event.getTokenRegistered())
                        .build());
            case TOKEN_REVOKED -> {
                TokenRow token = Objects.requireNonNull(
                        tokens.get(event.getTokenRevoked().getName()));
                putToken(token.toBuilder().setRevoked(true).build());
            }
            case KEY_SET_CHANGED -> keySet = event.getKeySetChanged();
            case ORGANIZATION_ADDED ->
                addOrganization(event.getOrganizationAdded().getId(), getDigest(event.getOrganizationAdded()));
            case RETIREMENT_CHANGED -> {
                RetirementChanged change = event.getRetirementChanged();
                retirements.put(change.getOrganizationId(), change.getState());
                membership = null;
            }
            case OPERATOR_ACTION, COMMAND_REFUSED, INVALID_MESSAGE, RULES_ACTIVATED -> {}
            case KIND_NOT_SET -> throw new InvariantViolation("organization event without a kind");
        }
    }

    String getOrganizationId() {
        return organizationId;
    }

    KeySet getKeySet() {
        return keySet;
    }

    /** Returns the same instance until an event changes it. */
    Membership getMembership() {
        if (membership == null) {
            Predicate<String> isActive =
                    id -> id.equals(organizationId) || getRetirement(id) == RETIREMENT_STATE_UNSPECIFIED;
            membership = new Membership(
                    listIds(isActive),
                    listIds(isActive.negate()),
                    listIds(id -> getRetirement(id) == RETIREMENT_STATE_RETIRING),
                    getRetirement(organizationId) != RETIREMENT_STATE_UNSPECIFIED);
        }
        return membership;
    }

    RetirementState getRetirement(String id) {
        return retirements.getOrDefault(id, RETIREMENT_STATE_UNSPECIFIED);
    }

    boolean hasOrganizationId(String id) {
        return digestByOrganizationId.containsKey(id);
    }

    boolean hasOrganization(Organization organization) {
        return getDigest(organization).equals(digestByOrganizationId.get(organization.getId()));
    }

    @Nullable
    TokenRow findToken(String name) {
        return tokens.get(name);
    }

    /** Returns the valid token that expires first, or null if none expires. */
    @Nullable
    RegisterToken findNextExpiringToken() {
        return expiringTokens.isEmpty() ? null : expiringTokens.first();
    }

    boolean hasSecretHash(ByteString secretHash) {
        return secretHashes.contains(secretHash);
    }

    List<RegisterToken> listValidTokens() {
        return tokens.values().stream()
                .filter(token -> !token.getRevoked())
                .map(TokenRow::getRegistration)
                .toList();
    }

    @Override
    public void captureChanges(List<RowSource> sources) {
        OrganizationRow.Builder builder =
                OrganizationRow.newBuilder().setId(organizationId).setKeySet(keySet);

        digestByOrganizationId.forEach((id, digest) -> builder.addOrganizations(
                KnownOrganization.newBuilder().setId(id).setDigest(digest).setRetirement(getRetirement(id))));
        LogHead log = captureLogHead();
        Map<String, TokenRow> tokenRows = changedTokens;
        changedTokens = new LinkedHashMap<>();
        sources.add(output -> {
            output.accept(Table.ORGANIZATION.encodeRow(builder.setLog(log).build(), ""));
            tokenRows.forEach((name, token) -> output.accept(Table.TOKEN.encodeRow(token, name)));
        });
    }

    private void applyGenesis(Genesis genesis) {
        organizationId = genesis.getOrganizationId();
        for (Organization organization : genesis.getFederation().getOrganizationsList()) {
            addOrganization(organization.getId(), getDigest(organization));
            if (organization.getId().equals(organizationId)) {
                keySet = organization.getKeySet();
            }
        }
        if (genesis.hasAdminToken()) {
            putToken(TokenRow.newBuilder()
                    .setRegistration(genesis.getAdminToken())
                    .build());
        }
    }

    private void addOrganization(String id, ByteString digest) {
        digestByOrganizationId.put(id, digest);
        membership = null;
    }

    private List<String> listIds(Predicate<String> filter) {
        return digestByOrganizationId.keySet().stream().filter(filter).toList();
    }

    private void putToken(TokenRow token) {
        String name = token.getRegistration().getHolder().getTokenName();
        tokens.put(name, token);
        changedTokens.put(name, token);
        if (token.getRevoked()) {
            expiringTokens.remove(token.getRegistration());
        } else if (token.getRegistration().getExpiresAtMillis() != 0) {
            expiringTokens.add(token.getRegistration());
        }
        secretHashes.add(token.getRegistration().getSecretHash());
    }

    private static ByteString getDigest(Organization organization) {
        return Hashes.sha256(organization.toByteString());
    }
}
