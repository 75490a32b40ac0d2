package dev.troth.core.organization;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.state.Table;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Event;
import dev.troth.proto.Genesis;
import dev.troth.proto.KeySet;
import dev.troth.proto.OperatorAction;
import dev.troth.proto.Organization;
import dev.troth.proto.OrganizationEvent.KindCase;
import dev.troth.proto.OrganizationRow;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.TokenRow;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The organization actor is the fold of its own decoded events. */
final class OrganizationRebuildTest {
    private static final int BLOCK_COUNT = 500;

    private final MemoryStateStore store = new MemoryStateStore();
    private final OrganizationActor rebuilt =
            new OrganizationActor(OrganizationRow.getDefaultInstance(), new MemoryStateStore());
    private final MemoryStateStore rebuiltStore = new MemoryStateStore();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rebuiltActorEqualsTheLiveOneAfterEveryBlock(long seed) {
        var random = new SplittableRandom(seed);
        Set<KindCase> loggedKinds = EnumSet.noneOf(KindCase.class);
        BlockExecutor executor = BlockExecutor.load(store);
        for (int height = 1; height <= BLOCK_COUNT; height++) {
            Block.Builder block = Block.newBuilder()
                    .setRulesVersion(Math.min(4, 1 + height / 100))
                    .setCheckpoint(true);
            if (height == 1) {
                Genesis.Builder genesis = block.getGenesisBuilder().setOrganizationId("home");
                genesis.setAdminToken(createToken("token-0", Role.ROLE_ADMIN))
                        .getFederationBuilder()
                        .addOrganizations(drawOrganization("home", random));
            }
            for (int count = random.nextInt(4); count > 0; count--) {
                block.addCommandBatchesBuilder()
                        .setCaller(createToken("token-" + random.nextInt(40), Role.ROLE_ADMIN)
                                .getHolder())
                        .addCommands(drawCommand(random));
            }
            if (height > BLOCK_COUNT - 3) {
                block.addCommandBatchesBuilder()
                        .addCommandsBuilder()
                        .getRetireOrganizationBuilder()
                        .setReason("lost")
                        .setId(List.copyOf(rebuilt.getOrganizationIds()).get(BLOCK_COUNT - height));
                block.getCommandBatchesBuilderList()
                        .getLast()
                        .setCaller(createToken("admin", Role.ROLE_ADMIN).getHolder());
            }
            SealedBlock sealed = executor.seal(
                    executor.execute(executor.prepare(height, block.build().toByteString(), height - 1)));
            store.write(sealed.getCheckpoint().getRows());

            for (Event event : sealed.getOutput().events().list()) {
                loggedKinds.add(event.getOrganization().getKindCase());
                rebuilt.applyEvent(event.getOrganization());
            }
            List<RowSource> sources = new ArrayList<>();
            rebuilt.captureChanges(sources);
            sources.forEach(source -> source.encodeRows(row -> rebuiltStore.write(List.of(row))));

            assertThat(readState(rebuiltStore)).as("height=%d", height).isEqualTo(readState(store));
            assertThat(sealed.getChainState().getInboxState().getFederation().getOrganizationsList())
                    .as("the inbox at height=%d", height)
                    .extracting(Organization::getId)
                    .containsExactlyInAnyOrderElementsOf(rebuilt.getOrganizationIds());
            if (height % 70 == 0) {
                executor = BlockExecutor.load(store);
            }
        }
        assertThat(EnumSet.complementOf(EnumSet.copyOf(loggedKinds)))
                .containsExactlyInAnyOrder(KindCase.INVALID_MESSAGE, KindCase.REGISTRY, KindCase.KIND_NOT_SET);
    }

    /** The log's head is the position of the last event, and no result of applying it. */
    private static List<Object> readState(MemoryStateStore source) {
        List<Object> rows = new ArrayList<>();
        Table.ORGANIZATION.scanRows(
                source,
                OrganizationRow.parser(),
                row -> rows.add(row.toBuilder().clearLog().build()));
        Table.TOKEN.scanRows(source, TokenRow.parser(), rows::add);
        return rows;
    }

    /** Names repeat, so that many commands are retries or conflicts. */
    private Command.Builder drawCommand(SplittableRandom random) {
        Command.Builder command = Command.newBuilder();
        String tokenName = "token-" + random.nextInt(40);
        return switch (random.nextInt(6)) {
            case 0, 1 ->
                command.setRegisterToken(
                        createToken(tokenName, random.nextBoolean() ? Role.ROLE_ADMIN : Role.ROLE_AGENT));
            case 2 -> command.setRevokeToken(RevokeTokenRequest.newBuilder().setName(tokenName));
            case 3 -> command.setChangeKeySet(drawKeySet(rebuilt.getKeySet().getEpoch() + random.nextInt(3), random));
            case 4 ->
                command.setAddOrganization(drawOrganization(
                        "org-" + random.nextInt(2 * rebuilt.getOrganizationIds().size() + 1), random));
            default ->
                command.setRecordOperatorAction(OperatorAction.newBuilder().setReplicaId("a"));
        };
    }

    private static RegisterToken createToken(String name, Role role) {
        return RegisterToken.newBuilder()
                .setHolder(Caller.newBuilder().setTokenName(name).setRole(role))
                .setSecretHash(Hashes.sha256(ByteString.copyFromUtf8(name)))
                .build();
    }

    private static Organization.Builder drawOrganization(String id, SplittableRandom random) {
        return Organization.newBuilder().setId(id).setKeySet(drawKeySet(0, random));
    }

    private static KeySet.Builder drawKeySet(long epoch, SplittableRandom random) {
        KeySet.Builder keySet = KeySet.newBuilder().setEpoch(epoch);
        for (String replicaId : List.of("a", "b", "c")) {
            keySet.addMembersBuilder()
                    .setId(replicaId)
                    .setPublicKey(SigningKey.generate(random).getPublicKey());
        }
        return keySet;
    }
}
