package dev.troth.testkit.simulation.federation;

import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Partitions of every shape, delays and connection resets. */
record NetworkFaults(
        SimulatedNetwork network, SimulatedFederation federation, Choices choices, FaultTargetSelector victims) {
    List<Fault> listFaults() {
        return List.of(
                new Fault("isolate_replica", organization -> isolateReplica(victims.drawReplica(organization))),
                new Fault(
                        "isolate_organization",
                        organization ->
                                blockLinks(organization.getMachines(), listOtherMachines(organization.getMachines()))),
                new Fault("split_group", this::splitGroup),
                new Fault("cut_link_between_organizations", this::cutLink),
                new Fault("cut_replica_from_peers", this::cutReplicaFromPeers),
                new Fault("cut_leader_from_peers", this::cutLeaderFromPeers),
                new Fault("random_links", this::blockRandomLinks),
                new Fault("network_delay", this::delayFrames),
                new Fault("connection_reset", this::resetConnections));
    }

    Runnable isolateReplica(SimulatedReplica replica) {
        List<SimulatedMachine> side = List.of(replica.getMachine());
        return blockLinks(side, listOtherMachines(side));
    }

    /** Each side keeps its links to the other organizations. */
    private Runnable splitGroup(SimulatedOrganization organization) {
        List<SimulatedMachine> side = choices.drawSubset(organization.getMachines(), 0.5);
        return blockLinks(
                side,
                organization.getMachines().stream()
                        .filter(machine -> !side.contains(machine))
                        .toList());
    }

    /** The two organizations can still communicate through a third, if there is one. */
    private @Nullable Runnable cutLink(SimulatedOrganization organization) {
        SimulatedOrganization other = choices.drawElement(federation.getOrganizations());
        return other.equals(organization) ? null : blockLinks(organization.getMachines(), other.getMachines());
    }

    private Runnable cutReplicaFromPeers(SimulatedOrganization organization) {
        return blockLinks(
                List.of(victims.drawReplica(organization).getMachine()), listOtherMachines(organization.getMachines()));
    }

    /** Cuts the leader from all other organizations or from some. Its group and its followers' links stay intact. */
    Runnable cutLeaderFromPeers(SimulatedOrganization organization) {
        List<SimulatedMachine> peers =
                choices.drawSubset(federation.getOrganizations(), choices.drawElement(List.of(0.6, 1.0))).stream()
                        .filter(other -> !other.equals(organization))
                        .flatMap(other -> other.getMachines().stream())
                        .toList();
        return blockLinks(List.of(organization.findLeader().getMachine()), peers);
    }

    /** Includes partial partitions, in which a third replica reaches two that cannot reach each other. */
    private Runnable blockRandomLinks(SimulatedOrganization organization) {
        List<Runnable> repairs = new ArrayList<>();
        for (SimulatedMachine machine : organization.getMachines()) {
            repairs.add(blockLinks(List.of(machine), choices.drawSubset(listOtherMachines(List.of(machine)), 0.25)));
        }
        return Fault.combineActions(repairs);
    }

    private Runnable delayFrames(SimulatedOrganization organization) {
        List<SimulatedReplica> replicas = victims.drawReplicas(organization);
        replicas.forEach(replica -> network.setExtraDelay(replica.getMachine(), choices.drawDuration(10, 500)));
        return () -> replicas.forEach(replica -> network.setExtraDelay(replica.getMachine(), Duration.ZERO));
    }

    private Runnable resetConnections(SimulatedOrganization organization) {
        victims.drawReplicas(organization).forEach(replica -> network.resetConnections(replica.getMachine()));
        return () -> {};
    }

    /** Blocks the links between the two sides: usually both directions, otherwise either one. */
    private Runnable blockLinks(List<SimulatedMachine> side, List<SimulatedMachine> otherSide) {
        int shape = choices.drawInt(0, 4);
        List<Runnable> repairs = new ArrayList<>();
        for (SimulatedMachine first : side) {
            for (SimulatedMachine second : otherSide) {
                if (shape != 0) {
                    network.block(first, second);
                    repairs.add(() -> network.unblock(first, second));
                }
                if (shape != 1) {
                    network.block(second, first);
                    repairs.add(() -> network.unblock(second, first));
                }
            }
        }
        return Fault.combineActions(repairs);
    }

    private List<SimulatedMachine> listOtherMachines(List<SimulatedMachine> side) {
        return federation.getReplicas().stream()
                .map(SimulatedReplica::getMachine)
                .filter(machine -> !side.contains(machine))
                .toList();
    }
}
