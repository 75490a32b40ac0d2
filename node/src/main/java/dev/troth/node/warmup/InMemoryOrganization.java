package dev.troth.node.warmup;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.Slices;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replica.HeapBudget;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Certificate;
import dev.troth.proto.Command;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.Organization;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An organization without Raft or a network. It executes and certifies the inputs that it is given. */
final class InMemoryOrganization {
    private static final int MEMBER_COUNT = 3;
    private static final int SALT_SEED_SIZE = 16;
    private static final long CHECKPOINT_INTERVAL_MILLIS = 2_000;
    private static final long CLOSING_LEAD_MILLIS = 500;

    /** A small heap narrows the flow-control windows, so the organizations use both sizes. */
    private static final List<Long> HEAP_SIZES_BYTES = List.of(2L << 30, 8L << 30);

    /** Below a leader's, so that a market of a few hundred rounds a home leaves a backlog of timers. */
    private static final int TIMER_WORK = 2_000;

    private final String id;
    private final Rules rules;
    private final RandomGenerator random;
    private final List<SigningKey> keys;
    private final StateStore store;
    private final BlockExecutor executor;
    private final long maxChargedBytes;
    /** The batches that are not urgent wait here, by receiver, for one that is. */
    private final Map<String, Slice> heldSlices = new TreeMap<>();

    private Block.Builder nextBlock = Block.newBuilder();
    private long height;
    private long nextTimerMillis = Long.MAX_VALUE;
    private long checkpointMillis;
    private long storedHeight;
    private long resumeMillis;
    /** As a leader does, the organization then postpones its checkpoint. */
    private boolean isClosing;

    /** The keys derive from {@code id}, and so are not secret. */
    InMemoryOrganization(String id, Rules rules, StateStore store) {
        this.rules = rules;
        this.id = id;
        this.store = store;
        random = new SplittableRandom(id.hashCode());
        keys = Stream.generate(() -> SigningKey.generate(random))
                .limit(MEMBER_COUNT)
                .toList();
        long heapBytes = HEAP_SIZES_BYTES.get(Math.floorMod(id.hashCode(), HEAP_SIZES_BYTES.size()));
        maxChargedBytes = new HeapBudget(heapBytes).getMaxChargedBytes();
        executor = BlockExecutor.load(store, maxChargedBytes);
    }

    Organization toProto() {
        Organization.Builder organization = Organization.newBuilder().setId(id);
        for (int index = 0; index < keys.size(); index++) {
            organization
                    .getKeySetBuilder()
                    .addMembersBuilder()
                    .setId("replica-" + index)
                    .setPublicKey(keys.get(index).getPublicKey());
        }
        return organization.build();
    }

    void addGenesis(Federation federation, Caller admin) {
        nextBlock.setGenesis(Genesis.newBuilder()
                .setFederation(federation)
                .setOrganizationId(id)
                .setAdminToken(RegisterToken.newBuilder().setHolder(admin).setSecretHash(Hashes.ZERO)));
    }

    /** Consecutive commands of one caller share a batch. */
    void addCommand(Caller caller, Command command) {
        int batchCount = nextBlock.getCommandBatchesCount();
        if (batchCount > 0
                && nextBlock
                        .getCommandBatchesBuilder(batchCount - 1)
                        .getCaller()
                        .equals(caller)) {
            nextBlock.getCommandBatchesBuilder(batchCount - 1).addCommands(command);
        } else {
            nextBlock
                    .addCommandBatchesBuilder()
                    .setOrigin(id.hashCode())
                    .setRequestNumber(height)
                    .setCaller(caller)
                    .addCommands(command);
        }
    }

    void addSlice(Slice slice) {
        nextBlock.addSlices(slice);
    }

    void pauseUntil(long timeMillis) {
        resumeMillis = Math.max(resumeMillis, timeMillis);
    }

    /** Executes the added inputs. Returns null if there are none and no timer is due, or during a pause. */
    @Nullable
    CertifiedBlock executeBlock(long timeMillis) {
        boolean hasInputs = nextBlock.getCommandBatchesCount() + nextBlock.getSlicesCount() > 0;
        if (timeMillis < resumeMillis || (height > 0 && !hasInputs && timeMillis < nextTimerMillis)) {
            return null;
        }
        byte[] saltSeed = new byte[SALT_SEED_SIZE];
        random.nextBytes(saltSeed);
        ByteString bytes = nextBlock
                .setTimeMillis(timeMillis)
                .setLeaderTerm(1)
                .setMaxChargedBytes(maxChargedBytes)
                .setTimerWork(TIMER_WORK)
                .setPledgeMemoryGib(1)
                .setRulesVersion(rules.getVersion())
                .setSaltSeed(ByteString.copyFrom(saltSeed))
                .setCheckpoint(timeMillis >= checkpointMillis + CHECKPOINT_INTERVAL_MILLIS && !isClosing)
                .build()
                .toByteString();
        nextBlock = Block.newBuilder();
        SealedBlock sealed = executor.seal(executor.execute(executor.prepare(++height, bytes, storedHeight)));
        while (executor.prepareDecisions()) {}
        nextTimerMillis = sealed.getOutput().nextTimerMillis();
        long deadlineMillis = sealed.getOutput().commonDeadlineMillis();
        isClosing = deadlineMillis != 0 && deadlineMillis - timeMillis < CLOSING_LEAD_MILLIS;
        Checkpoint checkpoint = sealed.getCheckpoint();
        if (checkpoint != null) {
            store.write(checkpoint.getRows());
            storedHeight = checkpoint.getHeight();
            checkpointMillis = timeMillis;
        }
        Certificate certificate = certifyHeader(sealed.getHeaderBytes());
        return new CertifiedBlock(
                sealed, certificate, sealed.toArchived(certificate), sealed.createProofs(certificate, List.of()));
    }

    /** Returns a slice for each receiver whose batch in {@code block} is urgent, and holds the other batches. */
    List<Slice> buildSlices(CertifiedBlock block) {
        List<Slice> slices = new ArrayList<>();
        for (List<OutgoingBatch> batches : block.sealed().getStreamHeads().getStreams()) {
            OutgoingBatch batch = batches.getLast();
            String receiver = batch.getReceiver();
            if (!receiver.equals(id)) {
                Slice slice = Slices.build(
                        id, List.of(), receiver, block.sealed().getStreamHeads(), block.certificate(), List.of());
                heldSlices.merge(receiver, slice, (held, next) -> Objects.requireNonNull(Slices.join(held, next)));
                if (batch.getUrgent()) {
                    slices.add(heldSlices.remove(receiver));
                }
            }
        }
        return slices;
    }

    List<Slice> takeHeldSlices() {
        List<Slice> slices = List.copyOf(heldSlices.values());
        heldSlices.clear();
        return slices;
    }

    private Certificate certifyHeader(ByteString header) {
        Certificate.Builder certificate = Certificate.newBuilder().setHeader(header);
        for (int index = 0; index <= MEMBER_COUNT / 2; index++) {
            certificate
                    .addSignaturesBuilder()
                    .setMemberIndex(index)
                    .setSignature(keys.get(index).signHeader(header));
        }
        return certificate.build();
    }
}
