package dev.troth.audit;

import com.google.protobuf.ByteString;
import dev.troth.audit.participant.ParticipantBundleWriter;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.ChainState;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.StateQueries;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.event.EventTree;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.ledger.stream.Slices;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.BundleBlock;
import dev.troth.proto.Caller;
import dev.troth.proto.Certificate;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.EventRun;
import dev.troth.proto.EventRuns;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.KeySet;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Organization;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Receipt;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.Role;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RunProof;
import dev.troth.proto.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One organization as a single block executor that holds all of its keys, with no replication or network. */
public final class ScriptedOrganization {
    private static final Caller ADMIN = Caller.newBuilder()
            .setTokenName("admin")
            .setRole(Role.ROLE_ADMIN)
            .setSubject("=admin")
            .build();

    private final String id;
    private final RandomGenerator random;
    private final Map<ByteString, SigningKey> keys = new HashMap<>();
    private final Organization publicPart;
    private final MemoryStateStore store = new MemoryStateStore();
    private final List<ArchivedBlock> blocks = new ArrayList<>();
    private final List<Certificate> keyHistory = new ArrayList<>();
    private BlockExecutor executor = BlockExecutor.load(store);
    private SealedBlock lastBlock;
    private long storedHeight;

    /** Of the next block. */
    Rules rules = Rules.VERSION_1;

    ScriptedOrganization(String id, int memberCount) {
        this.id = id;
        random = new SplittableRandom(id.hashCode());
        publicPart = Organization.newBuilder()
                .setId(id)
                .setCaCertificate("-----BEGIN CERTIFICATE-----\nAA==\n-----END CERTIFICATE-----\n")
                .setKeySet(generateKeySet(0, memberCount))
                .build();
    }

    public String getId() {
        return id;
    }

    public Organization getPublicPart() {
        return publicPart;
    }

    public List<ArchivedBlock> getBlocks() {
        return blocks;
    }

    public ArchivedBlock readBlock(long height) {
        return blocks.get((int) height - 1);
    }

    public ChainState getChainState() {
        return lastBlock.getChainState();
    }

    public StateQueries getQueries() {
        return executor.getQueries();
    }

    public List<Certificate> getKeyHistory(String organizationId) {
        return organizationId.equals(id)
                ? keyHistory
                : getChainState().getInboxState().getKeyHistory(organizationId);
    }

    public Receipt getReceipt(MessageLocation location) {
        return BlockProofs.fromArchive(readBlock(location.getHeight()), this::getKeyHistory)
                .getReceipt(location);
    }

    public KeySet generateKeySet(long epoch, int memberCount) {
        KeySet.Builder keySet = KeySet.newBuilder().setEpoch(epoch);
        for (int number = 1; number <= memberCount; number++) {
            SigningKey key = SigningKey.generate(random);
            keys.put(key.getPublicKey(), key);
            String host = "replica-" + number + "." + id + ".example";
            keySet.addMembersBuilder()
                    .setId("replica-" + number)
                    .setPublicKey(key.getPublicKey())
                    .setPeerAddress(host + ":7001")
                    .setUrl("https://" + host + ":7000");
        }
        return keySet.build();
    }

    /** Alters the decision in {@code block}, and certifies the result with this organization's current keys. */
    public void forgeDecision(String roundId, BundleBlock.Builder block, Consumer<RoundEvent.Builder> alter) {
        EventRuns.Builder runs = EventRuns.newBuilder();
        for (RunProof proof : block.getRunsList()) {
            EventRun.Builder run = Protobufs.parseTrusted(EventRun.parser(), proof.getRun(), "run").toBuilder();
            run.getRoundBuilderList().stream()
                    .filter(RoundEvent.Builder::hasDecided)
                    .forEach(alter);
            runs.addRuns(run);
        }
        EventTree tree = new BlockEvents(runs.build().toByteString(), 0, 0).buildTree(Hashes.ZERO);
        BlockHeader header = Certificates.getTrustedHeader(block.getCertificate()).toBuilder()
                .setEventsRoot(tree.getRoot())
                .build();
        block.clearRuns()
                .addAllRuns(tree.proveRuns(roundId))
                .setCertificate(certify(header.toByteString(), getChainState().getKeySet()));
    }

    /** Signs with the smallest majority of {@code keySet}. */
    public Certificate certify(ByteString headerBytes, KeySet keySet) {
        Certificate.Builder certificate = Certificate.newBuilder().setHeader(headerBytes);
        for (int index = 0; index < KeySets.getQuorum(keySet); index++) {
            SigningKey key = keys.get(keySet.getMembers(index).getPublicKey());
            certificate.addSignaturesBuilder().setMemberIndex(index).setSignature(key.signHeader(headerBytes));
        }
        return certificate.build();
    }

    /** Discards all memory, loads the last checkpoint, and executes the blocks after it again. */
    public void restart() {
        executor = BlockExecutor.load(store);
        for (long height = executor.getLoadedHeight() + 1; height <= blocks.size(); height++) {
            executeBlock(height, readBlock(height).getBlock());
        }
    }

    void start(Federation federation, long timeMillis) {
        RegisterToken token = RegisterToken.newBuilder()
                .setHolder(ADMIN)
                .setSecretHash(Hashes.sha256(ByteString.copyFromUtf8(id)))
                .build();
        appendBlock(
                Block.newBuilder()
                        .setGenesis(Genesis.newBuilder()
                                .setFederation(federation)
                                .setOrganizationId(id)
                                .setAdminToken(token)),
                timeMillis);
    }

    List<CommandResult> executeCommands(List<Command> commands, long timeMillis) {
        return executeCommands(ADMIN, commands, timeMillis);
    }

    List<CommandResult> executeCommands(Caller caller, List<Command> commands, long timeMillis) {
        appendBlock(
                Block.newBuilder()
                        .addCommandBatches(
                                CommandBatch.newBuilder().setCaller(caller).addAllCommands(commands)),
                timeMillis);
        return lastBlock.getOutput().results().getFirst();
    }

    /** Appends a block if there is a slice or a due timer, and returns whether it did. */
    boolean receiveSlices(List<Slice> slices, long timeMillis) {
        if (slices.isEmpty() && lastBlock.getOutput().nextTimerMillis() > timeMillis) {
            return false;
        }
        appendBlock(Block.newBuilder().addAllSlices(slices), timeMillis);
        return true;
    }

    /** Returns the batches for {@code receiver} from {@code firstSequence} on, as one slice per key epoch. */
    List<Slice> buildSlices(String receiver, long firstSequence) {
        List<Slice> slices = new ArrayList<>();
        List<OutgoingBatch> earlierBatches = new ArrayList<>();
        for (ArchivedBlock block : blocks) {
            for (List<OutgoingBatch> batches : StreamHeads.groupByReceiver(block.getOutgoingList())) {
                OutgoingBatch batch = batches.getLast();
                if (batch.getReceiver().equals(receiver) && batch.getFirstSequence() >= firstSequence) {
                    long endSequence =
                            batch.getFirstSequence() + batch.getBatch().getMessageSizesCount();
                    if (keyHistory.contains(block.getCertificate())
                            || endSequence == getChainState().getSentCount(receiver)) {
                        slices.add(Slices.build(id, earlierBatches, receiver, block, keyHistory));
                        earlierBatches.clear();
                    } else {
                        earlierBatches.addAll(batches);
                    }
                }
            }
        }
        return slices;
    }

    private void appendBlock(Block.Builder block, long timeMillis) {
        long height = blocks.size() + 1L;
        if (block.hasGenesis()) {
            rules = Rules.decode(block.getGenesis().getFederation().getRulesVersion());
        }
        byte[] saltSeed = new byte[16];
        random.nextBytes(saltSeed);
        executeBlock(
                height,
                block.setTimeMillis(timeMillis)
                        .setLeaderTerm(1)
                        .setRulesVersion(rules.getVersion())
                        .setSaltSeed(ByteString.copyFrom(saltSeed))
                        .setCheckpoint(height % 3 == 0)
                        .build()
                        .toByteString());
        Certificate certificate = certify(lastBlock.getHeaderBytes(), lastBlock.getSigningKeySet());
        blocks.add(lastBlock.toArchived(certificate));
        if (lastBlock.getHeader().hasNextKeySet()) {
            keyHistory.add(certificate);
        }
    }

    private void executeBlock(long height, ByteString blockBytes) {
        lastBlock = executor.seal(executor.execute(executor.prepare(height, blockBytes, storedHeight)));
        if (lastBlock.getCheckpoint() != null) {
            store.write(lastBlock.getCheckpoint().getRows());
            storedHeight = height;
        }
    }

    ByteString exportAsParticipant(String roundId) throws IOException {
        ByteString.Output output = ByteString.newOutput();
        var writer = new ParticipantBundleWriter(roundId, getId(), this::getKeyHistory, output);
        for (ArchivedBlock block : getBlocks()) {
            writer.addBlock(block);
        }
        writer.finishBundle();
        return output.toByteString();
    }
}
