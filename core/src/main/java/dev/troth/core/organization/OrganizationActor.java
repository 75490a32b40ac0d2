package dev.troth.core.organization;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.Actor;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Genesis;
import dev.troth.proto.KeySet;
import dev.troth.proto.KnownOrganization;
import dev.troth.proto.LogHead;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Organization;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.OrganizationRow;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.Retirement;
import dev.troth.proto.TokenRow;
import dev.troth.proto.TokenSecretRow;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The state of the organization itself. Its actor id is empty. */
final class OrganizationActor extends Actor {
    private final NavigableMap<String, ByteString> digestByOrganizationId = new TreeMap<>();
    private final NavigableMap<String, Retirement> retirementsById = new TreeMap<>();
    private final Map<String, MessageLocation> admissionsById = new TreeMap<>();
    private final Tokens tokens;
    private Map<String, TokenRow> changedTokens = new LinkedHashMap<>();
    private List<String> organizationIds = List.of();
    private String organizationId;
    private KeySet keySet;

    OrganizationActor(OrganizationRow row, StateReader store) {
        super("", row.getLog());
        organizationId = row.getId();
        keySet = row.getKeySet();
        for (KnownOrganization known : row.getOrganizationsList()) {
            addOrganization(known.getId(), known.getDigest());
            if (known.hasRetirement()) {
                retirementsById.put(known.getId(), known.getRetirement());
            }
            if (known.hasAdmission()) {
                admissionsById.put(known.getId(), known.getAdmission());
            }
        }
        tokens = new Tokens(store);
    }

    void applyEvent(OrganizationEvent event) {
        switch (event.getKindCase()) {
            case GENESIS -> applyGenesis(event.getGenesis());
            case TOKEN_REGISTERED -> registerToken(event.getTokenRegistered(), event.getHasSecretRow());
            case TOKEN_REVOKED -> {
                tokens.revokeToken(event.getTokenRevoked().getName());
                markTokenChanged(event.getTokenRevoked().getName());
            }
            case KEY_SET_CHANGED -> keySet = event.getKeySetChanged();
            case ORGANIZATION_ADDED -> {
                addOrganization(event.getOrganizationAdded().getId(), getDigest(event.getOrganizationAdded()));
                if (event.hasAdmission()) {
                    admissionsById.put(event.getOrganizationAdded().getId(), event.getAdmission());
                }
            }
            case RETIREMENT_CHANGED ->
                retirementsById.put(event.getRetirementChanged().getId(), event.getRetirementChanged());
            case OPERATOR_ACTION, COMMAND_REFUSED, INVALID_MESSAGE, RULES_ACTIVATED -> {}
            case REGISTRY -> {} // The registry holds that part of the state.
            case KIND_NOT_SET -> throw new InvariantViolation("organization event without a kind");
        }
    }

    String getOrganizationId() {
        return organizationId;
    }

    KeySet getKeySet() {
        return keySet;
    }

    List<String> getOrganizationIds() {
        return organizationIds;
    }

    boolean hasOrganizationId(String id) {
        return digestByOrganizationId.containsKey(id);
    }

    boolean hasOrganization(Organization organization) {
        return getDigest(organization).equals(digestByOrganizationId.get(organization.getId()));
    }

    /** The caller must not change them. */
    Tokens getTokens() {
        return tokens;
    }

    @Override
    public void captureChanges(List<RowSource> sources) {
        OrganizationRow.Builder builder =
                OrganizationRow.newBuilder().setId(organizationId).setKeySet(keySet);

        digestByOrganizationId.forEach((id, digest) -> {
            KnownOrganization.Builder known =
                    KnownOrganization.newBuilder().setId(id).setDigest(digest);
            Optional.ofNullable(retirementsById.get(id)).ifPresent(known::setRetirement);
            Optional.ofNullable(admissionsById.get(id)).ifPresent(known::setAdmission);
            builder.addOrganizations(known);
        });
        LogHead log = captureLogHead();
        Map<String, TokenRow> tokenRows = changedTokens;
        changedTokens = new LinkedHashMap<>();
        sources.add(output -> {
            output.accept(Table.ORGANIZATION.encodeRow(builder.setLog(log).build(), ""));
            tokenRows.forEach((name, token) -> {
                output.accept(Table.TOKEN.encodeRow(token, name));
                if (token.getHasSecretRow()) {
                    output.accept(Table.TOKEN_SECRET.encodeRow(
                            TokenSecretRow.newBuilder().setName(name).build(),
                            Hashes.toHex(token.getRegistration().getSecretHash())));
                }
            });
        });
    }

    Retirement getRetirement(String id) {
        return retirementsById.getOrDefault(id, Retirement.getDefaultInstance());
    }

    /** Ascending by id. The caller must not change the collection. */
    Collection<Retirement> getRetirements() {
        return retirementsById.values();
    }

    @Nullable
    MessageLocation findAdmission(String id) {
        return admissionsById.get(id);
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
            registerToken(genesis.getAdminToken(), /* hasSecretRow= */ false);
        }
    }

    private void addOrganization(String id, ByteString digest) {
        digestByOrganizationId.put(id, digest);
        organizationIds = List.copyOf(digestByOrganizationId.keySet());
    }

    private void registerToken(RegisterToken registration, boolean hasSecretRow) {
        tokens.registerToken(registration, hasSecretRow);
        markTokenChanged(registration.getHolder().getTokenName());
    }

    private void markTokenChanged(String name) {
        changedTokens.put(name, tokens.getToken(name));
    }

    private static ByteString getDigest(Organization organization) {
        return Hashes.sha256(organization.toByteString());
    }
}
