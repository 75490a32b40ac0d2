package dev.troth.testkit.simulation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The links between machines. As with TCP, a blocked link is silent: it holds its frames, and delivers them late and in
 * order if it heals before the connection times out.
 */
public final class SimulatedNetwork {
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Map<String, SimulatedMachine> machinesByAddress = new LinkedHashMap<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Map<SimulatedMachine, Long> extraDelayNanos = new HashMap<>();
    private final Map<SimulatedMachine, SimulatedBottleneck> uplinks = new HashMap<>();
    private final Map<SimulatedMachine, SimulatedBottleneck> downlinks = new HashMap<>();
    private final Map<SimulatedMachine, Long> extraRoundTripNanos = new HashMap<>();
    private final Map<Link, LinkImpairment> impairments = new HashMap<>();
    private long localLatencyNanos = Duration.ofMillis(1).toNanos() / 4;
    private long remoteLatencyNanos = Duration.ofMillis(20).toNanos();
    private boolean jitterEnabled = true;
    private boolean hasLatencyOutliers = true;
    private FrameInterceptor interceptor = (_, _, frame) -> List.of(frame);

    SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
        this.random = simulation.createRandom();
    }

    /** Sets the least one-way delay. Each frame takes up to 25% longer, and one in 200 up to five times as long. */
    public void setLatency(Duration withinOrganization, Duration betweenOrganizations) {
        localLatencyNanos = withinOrganization.toNanos();
        remoteLatencyNanos = betweenOrganizations.toNanos();
    }

    /** Makes every frame take exactly the least delay. */
    public void disableJitter() {
        jitterEnabled = false;
    }

    /** Keeps only the jitter of 25%. A p99 over a few seconds otherwise depends on whether they had an outlier. */
    public void disableLatencyOutliers() {
        hasLatencyOutliers = false;
    }

    /** Impairs one direction, until the returned action runs. */
    public Runnable impairLink(SimulatedMachine sender, SimulatedMachine receiver, LinkImpairment impairment) {
        var link = new Link(sender, receiver);
        impairments.put(link, impairment);
        return () -> impairments.remove(link);
    }

    /** Adds {@code delay} to everything that {@code sender} sends. */
    public void setExtraDelay(SimulatedMachine sender, Duration delay) {
        extraDelayNanos.put(sender, delay.toNanos());
    }

    /** Adds half of {@code roundTrip} to everything that {@code machine} sends or receives. */
    public void setExtraRoundTrip(SimulatedMachine machine, Duration roundTrip) {
        extraRoundTripNanos.put(machine, roundTrip.toNanos());
    }

    /** Limits each direction of the link that {@code machines} share for their connections to all other machines. */
    public void limitBandwidth(Collection<SimulatedMachine> machines, long bitsPerSecond) {
        var uplink = new SimulatedBottleneck(simulation, bitsPerSecond);
        var downlink = new SimulatedBottleneck(simulation, bitsPerSecond);
        for (SimulatedMachine machine : machines) {
            uplinks.put(machine, uplink);
            downlinks.put(machine, downlink);
        }
    }

    public void removeBandwidthLimit(Collection<SimulatedMachine> machines) {
        machines.forEach(uplinks::remove);
        machines.forEach(downlinks::remove);
    }

    /** Blocks one direction. A new connection needs both. */
    public void block(SimulatedMachine sender, SimulatedMachine receiver) {
        blockedLinks.add(new Link(sender, receiver));
    }

    public void unblock(SimulatedMachine sender, SimulatedMachine receiver) {
        if (blockedLinks.remove(new Link(sender, receiver))) {
            listConnections(receiver).forEach(SimulatedConnection::deliverArrivedPackets);
        }
    }

    /** Blocks both directions between every machine of {@code side} and every machine of {@code otherSide}. */
    public void partition(Collection<SimulatedMachine> side, Collection<SimulatedMachine> otherSide) {
        for (SimulatedMachine first : side) {
            for (SimulatedMachine second : otherSide) {
                block(first, second);
                block(second, first);
            }
        }
    }

    /** Partitions {@code side} from all other machines. */
    public void isolate(Collection<SimulatedMachine> side) {
        List<SimulatedMachine> others = new ArrayList<>(machinesByAddress.values());
        others.removeAll(side);
        partition(side, others);
    }

    /** Unblocks every link. */
    public void heal() {
        blockedLinks.clear();
        for (SimulatedMachine machine : machinesByAddress.values()) {
            listConnections(machine).forEach(SimulatedConnection::deliverArrivedPackets);
        }
    }

    /** Resets each connection of {@code machine}, and drops the frames in flight on it. */
    public void resetConnections(SimulatedMachine machine) {
        listConnections(machine).forEach(SimulatedConnection::reset);
    }

    public void setFrameInterceptor(FrameInterceptor interceptor) {
        this.interceptor = interceptor;
    }

    void attachMachine(SimulatedMachine machine) {
        machinesByAddress.put(machine.getAddress(), machine);
    }

    @Nullable
    SimulatedMachine findMachine(String address) {
        return machinesByAddress.get(address);
    }

    FrameInterceptor getInterceptor() {
        return interceptor;
    }

    boolean isBlocked(SimulatedMachine sender, SimulatedMachine receiver) {
        return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(sender, receiver));
    }

    /** Returns the narrower of the sender's uplink and the receiver's downlink, or null if neither limits their traffic. */
    @Nullable
    SimulatedBottleneck findBottleneck(SimulatedMachine sender, SimulatedMachine receiver) {
        SimulatedBottleneck uplink = uplinks.get(sender);
        if (Objects.equals(uplink, uplinks.get(receiver))) {
            return null;
        }
        SimulatedBottleneck downlink = downlinks.get(receiver);
        return uplink == null || (downlink != null && downlink.getBytesPerSecond() < uplink.getBytesPerSecond())
                ? downlink
                : uplink;
    }

    long drawTransitNanos(SimulatedMachine sender, SimulatedMachine receiver, int byteCount) {
        long latencyNanos = drawLatencyNanos(sender, receiver);
        LinkImpairment impairment = impairments.isEmpty() ? null : impairments.get(new Link(sender, receiver));
        return latencyNanos + (impairment == null ? 0 : impairment.drawDelayNanos(byteCount, latencyNanos));
    }

    long drawLatencyNanos(SimulatedMachine sender, SimulatedMachine receiver) {
        long latencyNanos = sender.getOrganizationId().equals(receiver.getOrganizationId())
                ? localLatencyNanos
                : remoteLatencyNanos;
        latencyNanos += extraDelayNanos.getOrDefault(sender, 0L);
        latencyNanos +=
                (extraRoundTripNanos.getOrDefault(sender, 0L) + extraRoundTripNanos.getOrDefault(receiver, 0L)) / 2;
        if (!jitterEnabled) {
            return latencyNanos;
        }
        return latencyNanos
                + random.nextLong(
                        1 + (hasLatencyOutliers && random.nextInt(200) == 0 ? 4 * latencyNanos : latencyNanos / 4));
    }

    int drawDeliveredCount(int packetCount) {
        return random.nextInt(packetCount + 1);
    }

    private static List<SimulatedConnection> listConnections(SimulatedMachine machine) {
        SimulatedProcess process = machine.getProcess();
        return process == null ? List.of() : process.getSockets().listConnections();
    }

    /** Observes each frame as it is sent, and plays a faulty sender by returning the frames to deliver instead. */
    @FunctionalInterface
    public interface FrameInterceptor {
        List<ByteString> intercept(SimulatedMachine sender, SimulatedMachine receiver, ByteString frame);
    }

    private record Link(SimulatedMachine sender, SimulatedMachine receiver) {}
}
