package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.block.ChainState;
import dev.troth.core.block.ScriptedChain;
import dev.troth.core.block.SealedBlock;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.SliceVerdict;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Organization;
import dev.troth.proto.PeerContact;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.Slice;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An organization of three replicas whose log, leader and outgoing messages the test controls. It runs no Raft. */
final class ScriptedGroup {
    /** Each replica reads them at its start. */
    final List<PeerContact> contacts = new ArrayList<>();

    private static final int REPLICA_COUNT = 3;

    final String id;
    final List<ScriptedReplica> replicas = new ArrayList<>();
    final List<CertifiedBlock> blocks = new ArrayList<>();
    Federation federation;
    ScriptedReplica leader;
    boolean acceptsSlices = true;
    long maxBlockBytes = 4 << 20;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<List<SigningKey>> keysByEpoch = new ArrayList<>();
    private final Map<String, List<ByteString>> sentMessages = new HashMap<>();
    private final Map<String, List<ByteString>> receivedMessages = new HashMap<>();
    private ScriptedChain chain;

    ScriptedGroup(Simulation simulation, String id) {
        this.simulation = simulation;
        this.random = simulation.createRandom();
        this.id = id;
        for (int index = 0; index < REPLICA_COUNT; index++) {
            replicas.add(new ScriptedReplica(
                    this, simulation.addMachine(id, "replica-" + index, id + "-" + index + ":7000")));
        }
        leader = replicas.getFirst();
        generateKeys();
    }

    Organization describeOrganization() {
        return Organization.newBuilder().setId(id).setKeySet(createKeySet(0)).build();
    }

    /** Starts every replica with a new log. */
    void start(Federation initialFederation) {
        federation = initialFederation;
        chain = new ScriptedChain(federation, id);
        blocks.clear();
        keysByEpoch.subList(1, keysByEpoch.size()).clear();
        appendBlock(Block.newBuilder(), new TreeMap<>(), true, null);
        for (ScriptedReplica replica : replicas) {
            replica.discardCheckpoint();
            replica.start();
        }
    }

    List<SimulatedMachine> listMachines() {
        return replicas.stream().map(replica -> replica.machine).toList();
    }

    List<SigningKey> listKeys() {
        return keysByEpoch.stream().flatMap(List::stream).toList();
    }

    ChainState getState() {
        return chain.getState();
    }

    Federation getFederation() {
        return getState().getInboxState().getFederation();
    }

    List<ByteString> getSentMessages(ScriptedGroup receiver) {
        return sentMessages.getOrDefault(receiver.id, List.of());
    }

    List<ByteString> getReceivedMessages(ScriptedGroup sender) {
        return receivedMessages.getOrDefault(sender.id, List.of());
    }

    PeerStatus getPeerStatus(int replicaIndex, ScriptedGroup peer) {
        return replicas.get(replicaIndex).streams.getPeerStatuses().stream()
                .filter(status -> status.getOrganizationId().equals(peer.id))
                .findFirst()
                .orElseThrow();
    }

    void sendMessage(ScriptedGroup receiver) {
        sendBatch(receiver, 1, 16, true);
    }

    void sendBatch(ScriptedGroup receiver, int messageCount, int messageBytes, boolean urgent) {
        List<ByteString> messages = Stream.generate(() -> createMessage(messageBytes))
                .limit(messageCount)
                .toList();
        appendBlock(Block.newBuilder(), new TreeMap<>(Map.of(receiver.id, messages)), urgent, null);
    }

    /** Ends the key epoch, with a batch on every stream as the state machine does. */
    void rotateKeys() {
        rotateKeys(_ -> {});
    }

    /** Ends the key epoch, and replaces {@code replica} in the key set with one that never runs. */
    void replaceReplica(ScriptedReplica replica) {
        rotateKeys(next -> next.getMembersBuilder(replicas.indexOf(replica))
                .setId("successor")
                .setPeerAddress("successor:7000"));
    }

    /** Replaces each replica in turn with one that has a new id and address. */
    void replaceAllReplicas() {
        for (int index = 0; index < REPLICA_COUNT; index++) {
            var added = new ScriptedReplica(
                    this, simulation.addMachine(id, "successor-" + index, id + "-successor-" + index + ":7000"));
            replicas.set(index, added).machine.losePower();
            rotateKeys();
            added.start();
        }
        leader = replicas.getFirst();
    }

    private void rotateKeys(Consumer<KeySet.Builder> changeMembers) {
        generateKeys();
        endEpoch(changeMembers);
    }

    /** Ends the key epoch with a new key for the first replica only. */
    void rotateFirstKey() {
        List<SigningKey> keys = new ArrayList<>(keysByEpoch.getLast());
        keys.set(0, SigningKey.generate(random));
        keysByEpoch.add(keys);
        endEpoch(_ -> {});
    }

    private void endEpoch(Consumer<KeySet.Builder> changeMembers) {
        SortedMap<String, List<ByteString>> messages = new TreeMap<>();
        getState()
                .getInboxState()
                .getStreams()
                .forEach(peer -> messages.put(peer.getSender(), List.of(createMessage(8))));
        KeySet.Builder next = createKeySet(keysByEpoch.size() - 1).toBuilder();
        changeMembers.accept(next);
        appendBlock(Block.newBuilder(), messages, true, next.build());
    }

    void addOrganization(Organization organization) {
        Block.Builder block = Block.newBuilder();
        block.addCommandBatchesBuilder().addCommandsBuilder().setAddOrganization(organization);
        appendBlock(block, new TreeMap<>(), true, null);
    }

    void appendSlices(List<Slice> slices) {
        appendBlock(Block.newBuilder().addAllSlices(slices), new TreeMap<>(), true, null);
    }

    private void appendBlock(
            Block.Builder block,
            SortedMap<String, List<ByteString>> messages,
            boolean urgent,
            @Nullable KeySet nextKeys) {
        SealedBlock sealed =
                chain.appendBlock(block.setTimeMillis(simulation.getWallMillis()), messages, urgent, nextKeys);
        for (SliceVerdict verdict : sealed.getSliceVerdicts()) {
            assertThat(verdict).as("the verdict on a proposed slice").isInstanceOf(SliceVerdict.Accepted.class);
            Delivery delivery = ((SliceVerdict.Accepted) verdict).delivery();
            receivedMessages
                    .computeIfAbsent(delivery.sender(), _ -> new ArrayList<>())
                    .addAll(delivery.messages());
        }
        messages.forEach((receiver, batch) ->
                sentMessages.computeIfAbsent(receiver, _ -> new ArrayList<>()).addAll(batch));
        List<SigningKey> keys = keysByEpoch.get((int) sealed.getHeader().getKeyEpoch());
        Certificate.Builder signed = Certificate.newBuilder().setHeader(sealed.getHeaderBytes());
        for (int index = 0; index <= REPLICA_COUNT / 2; index++) {
            signed.addSignaturesBuilder()
                    .setMemberIndex(index)
                    .setSignature(keys.get(index).signHeader(sealed.getHeaderBytes()));
        }
        Certificate certificate = signed.build();
        // Peer links do not use a block's receipts.
        blocks.add(new CertifiedBlock(sealed, certificate, sealed.toArchived(certificate), null));
    }

    private ByteString createMessage(int size) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private void generateKeys() {
        keysByEpoch.add(Stream.generate(() -> SigningKey.generate(random))
                .limit(REPLICA_COUNT)
                .toList());
    }

    private KeySet createKeySet(int epoch) {
        KeySet.Builder keySet = KeySet.newBuilder().setEpoch(epoch);
        for (int index = 0; index < REPLICA_COUNT; index++) {
            SimulatedMachine machine = replicas.get(index).machine;
            keySet.addMembersBuilder()
                    .setId(machine.getReplicaId())
                    .setPeerAddress(machine.getAddress())
                    .setPublicKey(keysByEpoch.get(epoch).get(index).getPublicKey());
        }
        return keySet.build();
    }
}
