package dev.troth.testkit.load;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.StateStore;
import dev.troth.core.view.IssuedEffect;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Certificate;
import dev.troth.proto.Command;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.Organization;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import dev.troth.proto.Slice;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** An organization without Raft or a network. It executes and certifies the blocks that it is given, and keeps them. */
final class RecordedOrganization {
    /** A serialized block, with the certificate of the header that it must produce. */
    record RecordedBlock(ByteString bytes, long timeMillis, Certificate certificate) {}

    /**
     * @param closesGates whether it has a replica's work limits, postpones checkpoints near a common deadline, and
     *     acknowledges each effect
     */
    record Settings(Rules rules, boolean closesGates) {}

    private record DueAcknowledgement(long dueMillis, String effectId) {}

    private static final int TIMER_WORK = 20_000;
    private static final int COMMON_DEADLINE_WORK = 140_000;
    private static final int PLEDGE_MEMORY_GIB = 3;
    private static final long CHECKPOINT_LEAD_MILLIS = 1_500;
    private static final long ACKNOWLEDGEMENT_DELAY_MILLIS = Long.getLong("acknowledgement-millis", 3_000);
    /** Each organization adds its own delay, up to this. */
    private static final long ACKNOWLEDGEMENT_SPREAD_MILLIS = Long.getLong("acknowledgement-spread-millis", 0);

    private static final int MAX_ACKNOWLEDGEMENTS_PER_BLOCK = 5_000;
    private static final int DECLINE_PERCENT = Integer.getInteger("decline-percent", 0);
    private static final int MEMBER_COUNT = 3;
    private static final int SALT_SEED_SIZE = 16;
    private static final long CHECKPOINT_INTERVAL_MILLIS = 2_000;
    private static final Caller ADMIN = Caller.newBuilder()
            .setTokenName("admin")
            .setSubject("admin")
            .setRole(Role.ROLE_ADMIN)
            .build();

    private final String id;
    private final Settings settings;
    private final boolean keepsBlocks;
    private final RandomGenerator random;
    private final List<SigningKey> keys;
    private final StateStore store;
    private final BlockExecutor executor;
    private final List<RecordedBlock> blocks = new ArrayList<>();
    /** The batches that are not urgent wait here, by receiver, for one that is. */
    private final Map<String, List<OutgoingBatch>> unsentBatches = new TreeMap<>();

    private final Deque<DueAcknowledgement> acknowledgements = new ArrayDeque<>();
    private final long acknowledgementDelayMillis;

    private Block.Builder nextBlock = Block.newBuilder();
    private long nextTimerMillis = Long.MAX_VALUE;
    private long commonDeadlineMillis;
    private long checkpointMillis;
    private long height;
    private long storedHeight;

    RecordedOrganization(String id, StateStore store, Settings settings, boolean keepsBlocks) {
        this.id = id;
        this.settings = settings;
        this.keepsBlocks = keepsBlocks;
        this.store = store;
        random = new SplittableRandom(id.hashCode());
        keys = Stream.generate(() -> SigningKey.generate(random))
                .limit(MEMBER_COUNT)
                .toList();
        executor = BlockExecutor.load(store);
        acknowledgementDelayMillis = ACKNOWLEDGEMENT_DELAY_MILLIS
                + new SplittableRandom(id.hashCode()).nextLong(ACKNOWLEDGEMENT_SPREAD_MILLIS + 1);
    }

    /** Returns the longest time from an effect to its acknowledgement. */
    static Duration getMaxAcknowledgementDelay() {
        return Duration.ofMillis(ACKNOWLEDGEMENT_DELAY_MILLIS + ACKNOWLEDGEMENT_SPREAD_MILLIS);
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

    List<RecordedBlock> getBlocks() {
        return blocks;
    }

    void addGenesis(Federation federation) {
        nextBlock.setGenesis(Genesis.newBuilder()
                .setFederation(federation)
                .setOrganizationId(id)
                .setAdminToken(RegisterToken.newBuilder().setHolder(ADMIN).setSecretHash(Hashes.ZERO)));
    }

    void addCommand(Command.Builder command) {
        if (nextBlock.getCommandBatchesCount() == 0) {
            nextBlock
                    .addCommandBatchesBuilder()
                    .setOrigin(id.hashCode())
                    .setRequestNumber(height)
                    .setCaller(ADMIN);
        }
        nextBlock.getCommandBatchesBuilder(0).addCommands(command);
    }

    void addSlice(Slice slice) {
        nextBlock.addSlices(slice);
    }

    /** Executes the added inputs, if there are any or a timer is due, and returns the slices for other organizations. */
    List<Slice> executeBlock(long timeMillis, boolean sendAllBatches) {
        addDueAcknowledgements(timeMillis);
        if (nextBlock.getAllFields().isEmpty() && timeMillis < nextTimerMillis) {
            return List.of();
        }
        byte[] saltSeed = new byte[SALT_SEED_SIZE];
        random.nextBytes(saltSeed);
        if (settings.closesGates()) {
            nextBlock
                    .setTimerWork(TIMER_WORK)
                    .setCommonDeadlineWork(COMMON_DEADLINE_WORK)
                    .setPledgeMemoryGib(PLEDGE_MEMORY_GIB);
        }
        ByteString bytes = nextBlock
                .setTimeMillis(timeMillis)
                .setLeaderTerm(1)
                .setRulesVersion(settings.rules().getVersion())
                .setSaltSeed(ByteString.copyFrom(saltSeed))
                .setCheckpoint(isCheckpointDue(timeMillis))
                .build()
                .toByteString();
        nextBlock = Block.newBuilder();
        SealedBlock sealed = executor.seal(executor.execute(executor.prepare(++height, bytes, storedHeight)));
        nextTimerMillis = sealed.getOutput().nextTimerMillis();
        if (settings.closesGates()) {
            commonDeadlineMillis =
                    Math.max(commonDeadlineMillis, sealed.getOutput().commonDeadlineMillis());
            for (IssuedEffect effect : sealed.getOutput().effects()) {
                acknowledgements.add(new DueAcknowledgement(
                        timeMillis + acknowledgementDelayMillis, Identifiers.join(id, effect.pledgeName())));
            }
        }
        Checkpoint checkpoint = sealed.getCheckpoint();
        if (checkpoint != null) {
            store.write(checkpoint.getRows());
            storedHeight = checkpoint.getHeight();
            checkpointMillis = timeMillis;
        }
        Certificate certificate = certifyHeader(sealed.getHeaderBytes());
        if (keepsBlocks) {
            blocks.add(new RecordedBlock(bytes, timeMillis, certificate));
        }
        return buildSlices(sealed, certificate, sendAllBatches);
    }

    private boolean isCheckpointDue(long timeMillis) {
        return timeMillis >= checkpointMillis + CHECKPOINT_INTERVAL_MILLIS
                && Math.abs(timeMillis - commonDeadlineMillis) >= CHECKPOINT_LEAD_MILLIS;
    }

    private void addDueAcknowledgements(long timeMillis) {
        for (int count = 0;
                count < MAX_ACKNOWLEDGEMENTS_PER_BLOCK
                        && !acknowledgements.isEmpty()
                        && acknowledgements.getFirst().dueMillis() <= timeMillis;
                count++) {
            boolean isDeclined = DECLINE_PERCENT > 0 && random.nextInt(100) < DECLINE_PERCENT;
            addCommand(Command.newBuilder()
                    .setRespondToEffect(RespondToEffectRequest.newBuilder()
                            .setEffectId(acknowledgements.removeFirst().effectId())
                            .setResponse(
                                    isDeclined
                                            ? EffectResponse.EFFECT_RESPONSE_DECLINED
                                            : EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)));
        }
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

    private List<Slice> buildSlices(SealedBlock sealed, Certificate certificate, boolean sendAllBatches) {
        List<Slice> slices = new ArrayList<>();
        for (List<OutgoingBatch> batches : sealed.getStreamHeads().getStreams()) {
            OutgoingBatch batch = batches.getLast();
            String receiver = batch.getReceiver();
            if (receiver.equals(id)) {
                continue;
            }
            List<OutgoingBatch> unsent = unsentBatches.computeIfAbsent(receiver, _ -> new ArrayList<>());
            if (batch.getUrgent() || sendAllBatches) {
                slices.add(Slices.build(id, unsent, receiver, sealed.getStreamHeads(), certificate, List.of()));
                unsent.clear();
            } else {
                unsent.addAll(batches);
            }
        }
        return slices;
    }
}
