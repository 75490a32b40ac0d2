package dev.troth.testkit.checker;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.view.IssuedEffect;
import dev.troth.core.view.IssuedWarning;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Certificate;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Member;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Organization;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Receipt;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.ReplicaSignature;
import dev.troth.proto.Role;
import dev.troth.proto.Slice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Produces genuine certified logs by running one block executor for each organization, with no network or Raft. */
final class InProcessFederation {
    private static final long TICK_MILLIS = 250;
    private static final Caller ADMIN = Caller.newBuilder()
            .setTokenName("admin")
            .setSubject("admin")
            .setRole(Role.ROLE_ADMIN)
            .build();

    private static final class Node {
        final BlockExecutor executor = BlockExecutor.load(new MemoryStateStore());
        final List<SigningKey> keys = new ArrayList<>();
        final List<SealedBlock> sealedBlocks = new ArrayList<>();
        final List<ArchivedBlock> blocks = new ArrayList<>();
        final List<Slice> inbound = new ArrayList<>();
    }

    private final Map<String, Node> nodes = new TreeMap<>();
    private final Set<String> pausedIds = new HashSet<>();
    private final Federation federation;
    private long timeMillis;

    InProcessFederation(Rules rules, long startMillis, String... organizationIds) {
        timeMillis = startMillis;
        SplittableRandom random = new SplittableRandom(1);
        Federation.Builder builder = Federation.newBuilder().setId("test").setRulesVersion(rules.encode());
        for (String id : organizationIds) {
            Node node = new Node();
            Stream.generate(() -> SigningKey.generate(random)).limit(3).forEach(node.keys::add);
            KeySet.Builder keySet = KeySet.newBuilder();
            node.keys.forEach(key -> keySet.addMembers(Member.newBuilder()
                    .setId("replica-" + keySet.getMembersCount())
                    .setPublicKey(key.getPublicKey())));
            builder.addOrganizations(Organization.newBuilder().setId(id).setKeySet(keySet));
            nodes.put(id, node);
        }
        federation = builder.build();
        for (String id : organizationIds) {
            Genesis.Builder genesis = Genesis.newBuilder()
                    .setFederation(federation)
                    .setOrganizationId(id)
                    .setAdminToken(RegisterToken.newBuilder().setHolder(ADMIN).setSecretHash(Hashes.ZERO));
            appendBlock(id, Block.newBuilder().setGenesis(genesis));
        }
    }

    Federation getFederation() {
        return federation;
    }

    long getTimeMillis() {
        return timeMillis;
    }

    List<ArchivedBlock> getBlocks(String organizationId) {
        return nodes.get(organizationId).blocks;
    }

    List<ListEffectsResponse> listFeedPages(String organizationId) {
        return nodes.get(organizationId).sealedBlocks.stream()
                .map(SealedBlock::getOutput)
                .map(output -> ListEffectsResponse.newBuilder()
                        .addAllEffects(output.effects().stream()
                                .map(IssuedEffect::toProto)
                                .toList())
                        .addAllNotices(output.notices())
                        .addAllWarnings(output.warnings().stream()
                                .map(IssuedWarning::toProto)
                                .toList())
                        .build())
                .toList();
    }

    Receipt getReceipt(String organizationId, MessageLocation location) {
        Node node = nodes.get(organizationId);
        int index = (int) location.getHeight() - 1;
        return node.sealedBlocks
                .get(index)
                .createProofs(node.blocks.get(index).getCertificate(), List.of())
                .getReceipt(location);
    }

    /** Executes the command, and then everything that follows from it at this time. */
    void submit(String organizationId, Command.Builder command) {
        appendBlock(
                organizationId,
                Block.newBuilder()
                        .addCommandBatches(
                                CommandBatch.newBuilder().setCaller(ADMIN).addCommands(command)));
        runUntilIdle();
    }

    void advanceTo(long targetMillis) {
        while (timeMillis < targetMillis) {
            timeMillis = Math.min(targetMillis, timeMillis + TICK_MILLIS);
            runUntilIdle();
        }
    }

    void pause(String organizationId) {
        pausedIds.add(organizationId);
    }

    void resume(String organizationId) {
        pausedIds.remove(organizationId);
        runUntilIdle();
    }

    private void runUntilIdle() {
        for (boolean busy = true; busy; ) {
            busy = false;
            for (Map.Entry<String, Node> entry : nodes.entrySet()) {
                Node node = entry.getValue();
                boolean timerDue = node.sealedBlocks.getLast().getOutput().nextTimerMillis() <= timeMillis;
                if (!pausedIds.contains(entry.getKey()) && (timerDue || !node.inbound.isEmpty())) {
                    Block.Builder block = Block.newBuilder().addAllSlices(node.inbound);
                    node.inbound.clear();
                    appendBlock(entry.getKey(), block);
                    busy = true;
                }
            }
        }
    }

    private void appendBlock(String organizationId, Block.Builder block) {
        Node node = nodes.get(organizationId);
        long height = node.blocks.size() + 1L;
        ByteString bytes = block.setTimeMillis(timeMillis)
                .setLeaderTerm(1)
                .setRulesVersion(Rules.decode(federation.getRulesVersion()).getVersion())
                .setSaltSeed(Hashes.sha256(ByteString.copyFromUtf8(organizationId + height)))
                .setCheckpoint(height % 5 == 0)
                .build()
                .toByteString();
        SealedBlock sealed = node.executor.seal(node.executor.execute(node.executor.prepare(height, bytes, 0)));
        Certificate.Builder certificate = Certificate.newBuilder().setHeader(sealed.getHeaderBytes());
        for (int index = 0; index < 2; index++) {
            certificate.addSignatures(ReplicaSignature.newBuilder()
                    .setMemberIndex(index)
                    .setSignature(node.keys.get(index).signHeader(sealed.getHeaderBytes())));
        }
        ArchivedBlock archived = sealed.toArchived(certificate.build());
        node.sealedBlocks.add(sealed);
        node.blocks.add(archived);
        for (List<OutgoingBatch> batches : sealed.getStreamHeads().getStreams()) {
            OutgoingBatch batch = batches.getLast();
            if (!batch.getReceiver().equals(organizationId)) {
                nodes.get(batch.getReceiver())
                        .inbound
                        .add(Slices.build(organizationId, List.of(), batch.getReceiver(), archived, List.of()));
            }
        }
    }
}
