package dev.troth.testkit.growth;

import static dev.troth.testkit.growth.GrowthFederation.REPLICA_COUNT;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.ReplicaSignature;
import dev.troth.proto.Slice;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.Simulation;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Runs a federation for some virtual time, and counts what that costs. */
final class CostMeter {
    private static final int SAMPLE_SIGNATURE_COUNT = 5_000;

    private final Map<Cost, Double> totals = new EnumMap<>(Cost.class);

    private CostMeter() {}

    static Map<Cost, Double> measureCosts(Simulation simulation, GrowthFederation federation, Duration duration) {
        var meter = new CostMeter();
        List<Long> startHeights = federation.getHeights();
        simulation.getNetwork().setFrameInterceptor(meter::countFrame);
        double cpuMicros = measureCpuMicros(() -> simulation.runFor(duration));
        simulation.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        List<Long> endHeights = federation.getHeights();
        for (int index = 0; index < startHeights.size(); index++) {
            federation
                    .readBlocks(index, startHeights.get(index), endHeights.get(index))
                    .forEach(meter::countBlock);
        }
        // The simulation verifies each signature about once.
        double savedCount =
                meter.totals.getOrDefault(Cost.VERIFICATIONS, 0.0) - meter.totals.getOrDefault(Cost.SIGNATURES, 0.0);
        meter.addCost(Cost.SIMULATION_CPU_US, cpuMicros);
        meter.addCost(Cost.CPU_US, cpuMicros + savedCount * measureVerificationMicros());
        return meter.totals;
    }

    private List<ByteString> countFrame(SimulatedMachine sender, SimulatedMachine receiver, ByteString frame) {
        boolean withinGroup = sender.getOrganizationId().equals(receiver.getOrganizationId());
        addCost(withinGroup ? Cost.GROUP_FRAMES : Cost.PEER_FRAMES, 1);
        addCost(withinGroup ? Cost.GROUP_BYTES : Cost.PEER_BYTES, frame.size());
        return List.of(frame);
    }

    private void countBlock(ArchivedBlock archived) {
        addCost(Cost.BLOCKS, 1);
        addCost(Cost.SIGNATURES, REPLICA_COUNT);
        addCost(Cost.ARCHIVE_BYTES, REPLICA_COUNT * archived.getSerializedSize());
        addCost(Cost.VERIFICATIONS, REPLICA_COUNT * (archived.getCertificate().getSignaturesCount() - 1));
        for (Slice slice : Protobufs.parseTrusted(Block.parser(), archived.getBlock(), "block")
                .getSlicesList()) {
            addCost(Cost.SLICES, 1);
            addCost(Cost.VERIFICATIONS, REPLICA_COUNT * slice.getCertificate().getSignaturesCount());
            for (MessageBatch batch : slice.getBatchesList()) {
                addCost(Cost.MESSAGES, batch.getMessageSizesCount());
            }
        }
    }

    private void addCost(Cost cost, double amount) {
        totals.merge(cost, amount, Double::sum);
    }

    /** The key is new, so no signature is in the cache. */
    private static double measureVerificationMicros() {
        SigningKey key = SigningKey.generate(new SecureRandom());
        KeySet keySet = KeySet.newBuilder()
                .addMembers(Member.newBuilder().setPublicKey(key.getPublicKey()))
                .build();
        List<ByteString> headers = IntStream.range(0, SAMPLE_SIGNATURE_COUNT)
                .mapToObj(index -> ByteString.copyFromUtf8("header " + index))
                .toList();
        List<ReplicaSignature> signatures = headers.stream()
                .map(header -> ReplicaSignature.newBuilder()
                        .setSignature(key.signHeader(header))
                        .build())
                .toList();
        return measureCpuMicros(() -> {
                    for (int index = 0; index < SAMPLE_SIGNATURE_COUNT; index++) {
                        if (!Certificates.isValidSignature(keySet, headers.get(index), signatures.get(index))) {
                            throw new InvariantViolation("the sample signature at index=" + index + " is invalid");
                        }
                    }
                })
                / SAMPLE_SIGNATURE_COUNT;
    }

    private static double measureCpuMicros(Runnable action) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        action.run();
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3;
    }
}
