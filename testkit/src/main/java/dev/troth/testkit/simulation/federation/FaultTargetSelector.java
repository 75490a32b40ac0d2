package dev.troth.testkit.simulation.federation;

import java.util.List;

/** Chooses the replicas that a fault affects. */
record FaultTargetSelector(RunContext context, Choices choices, SimulatedFederation federation) {
    /** Prefers the leader, whose failure exercises the most code. */
    SimulatedReplica drawReplica(SimulatedOrganization organization) {
        SimulatedReplica replica =
                choices.drawChance(0.4) ? organization.findLeader() : choices.drawElement(organization.getReplicas());
        context.recordStep("victim.replica", replica);
        return replica;
    }

    /** Returns one replica, the whole organization or the whole federation. */
    List<SimulatedReplica> drawReplicas(SimulatedOrganization organization) {
        if (choices.drawChance(0.7)) {
            return List.of(drawReplica(organization));
        }
        if (choices.drawChance(0.8)) {
            context.recordStep("victim.organization", organization);
            return organization.getReplicas();
        }
        context.recordStep("victim.federation", "");
        return federation.getReplicas();
    }
}
