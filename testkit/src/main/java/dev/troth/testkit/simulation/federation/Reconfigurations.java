package dev.troth.testkit.simulation.federation;

import dev.troth.ledger.key.KeySets;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.ReplicaStatus;
import dev.troth.testkit.simulation.Identities;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The procedures that an administrator runs under load, one at a time in each organization. A procedure continues
 * through other faults, and after they have healed, until it is complete.
 */
final class Reconfigurations {
    /** How long an operator watches a recovery wait before ending it. */
    private static final Duration OPERATOR_DELAY = Duration.ofSeconds(10);

    private final RunContext context;
    private final Choices choices;
    private final SimulatedFederation federation;
    private final Workload workload;
    private final DataLossBudget budget;
    private final SortedMap<String, String> proceduresByOrganization = new TreeMap<>();
    private final Set<String> organizationsWithReplacement = new HashSet<>();
    private boolean organizationAdded;
    private @Nullable RegistryWorkload registry;

    Reconfigurations(RunContext context, SimulatedFederation federation, Workload workload, DataLossBudget budget) {
        this.context = context;
        this.choices = context.createChoices();
        this.federation = federation;
        this.workload = workload;
        this.budget = budget;
    }

    /** Lets the registrar admit a new organization. */
    void setRegistry(RegistryWorkload registryWorkload) {
        registry = registryWorkload;
    }

    List<Fault> listFaults() {
        return List.of(
                createProcedure("rotate_keys", _ -> true, this::rotateKeys),
                createProcedure(
                        "add_replica",
                        organization -> organization.getKeySet().getMembersCount() < KeySets.MAX_MEMBER_COUNT,
                        this::addReplica),
                createProcedure(
                        "replace_replica",
                        organization -> !organizationsWithReplacement.contains(organization.getId())
                                && budget.allowsLoss(organization),
                        this::replaceReplica),
                createProcedure(
                        "outgrow_initial_members",
                        organization -> organization.getReplicas().size() == KeySets.MIN_MEMBER_COUNT
                                && !organizationsWithReplacement.contains(organization.getId())
                                && budget.allowsLoss(organization),
                        this::outgrowInitialMembers),
                createProcedure(
                        "remove_replica",
                        organization -> organization.getKeySet().getMembersCount() > KeySets.MIN_MEMBER_COUNT
                                && budget.countLosses(organization) == 0,
                        this::removeReplica),
                createProcedure(
                        "rolling_restart",
                        _ -> true,
                        (organization, onDone) -> restartInTurn(organization.getReplicas(), onDone)),
                createProcedure("add_organization", _ -> !organizationAdded, (_, onDone) -> addOrganization(onDone)));
    }

    /** Returns null if no procedure is running. */
    @Nullable
    String describeUnfinishedProcedures() {
        return proceduresByOrganization.isEmpty() ? null : "procedures are unfinished: " + proceduresByOrganization;
    }

    private Fault createProcedure(
            String name,
            Predicate<SimulatedOrganization> mayStart,
            BiConsumer<SimulatedOrganization, Runnable> procedure) {
        return new Fault(name, organization -> {
            if (proceduresByOrganization.containsKey(organization.getId()) || !mayStart.test(organization)) {
                return null;
            }
            proceduresByOrganization.put(organization.getId(), name);
            procedure.accept(organization, () -> {
                context.recordStep("completed." + name, organization);
                proceduresByOrganization.remove(organization.getId());
            });
            return () -> {};
        });
    }

    private void rotateKeys(SimulatedOrganization organization, Runnable onDone) {
        KeySet.Builder next = organization.getKeySet().toBuilder();
        for (Member.Builder member : next.getMembersBuilderList()) {
            member.setPublicKey(organization.generateKey(member.getId()).getPublicKey());
        }
        changeKeySet(organization, next, onDone);
    }

    private void addReplica(SimulatedOrganization organization, Runnable onDone) {
        Member member = organization.createNextMember();
        SimulatedReplica added = organization.startReplica(member, federation.getFile());
        if (choices.drawChance(0.3)) {
            // The machine is not up until after it has become a member.
            context.schedule(choices.drawDuration(500, 3_000), added.beginOutage(SimulatedMachine::losePower));
        }
        changeKeySet(
                organization,
                organization.getKeySet().toBuilder().addMembers(member),
                () -> context.scheduleWhen(() -> added.getStatus().getReady(), onDone));
    }

    private void removeReplica(SimulatedOrganization organization, Runnable onDone) {
        SimulatedReplica retired = choices.drawElement(organization.getReplicas());
        KeySet.Builder next =
                organization.getKeySet().toBuilder().removeMembers(findMemberIndex(organization, retired));
        retireReplica(organization, retired, choices.drawChance(0.5), next, onDone);
    }

    /** Replaces a dead replica and grows to five, which makes the other two a minority that may lose its disks. */
    private void outgrowInitialMembers(SimulatedOrganization organization, Runnable onDone) {
        var staleGroup = new StaleGroup(context, organization, budget);
        replaceReplica(
                organization,
                staleGroup.getRetired(),
                /* dead= */ true,
                () -> addReplica(
                        organization, () -> addReplica(organization, () -> staleGroup.startWhenTolerable(onDone))));
    }

    private void replaceReplica(SimulatedOrganization organization, Runnable onDone) {
        replaceReplica(organization, choices.drawElement(organization.getReplicas()), choices.drawChance(0.5), onDone);
    }

    private void replaceReplica(
            SimulatedOrganization organization, SimulatedReplica retired, boolean dead, Runnable onDone) {
        organizationsWithReplacement.add(organization.getId());
        Member member = organization.createNextMember();
        organization.startReplica(member, federation.getFile());
        KeySet.Builder next =
                organization.getKeySet().toBuilder().setMembers(findMemberIndex(organization, retired), member);
        retireReplica(organization, retired, dead, next, onDone);
    }

    /** The retired replica has either died beforehand, or keeps running until some time after it has left the group. */
    private void retireReplica(
            SimulatedOrganization organization,
            SimulatedReplica retired,
            boolean dead,
            KeySet.Builder next,
            Runnable onDone) {
        budget.recordLoss(retired, () -> retired.isDecommissioned() && hasLeftGroup(organization, retired));
        if (dead) {
            retired.decommission();
            endRecoveryWaits(organization, retired);
        }
        Runnable finish = () -> {
            retired.decommission();
            onDone.run();
        };
        changeKeySet(
                organization,
                next,
                () -> context.scheduleWhen(
                        () -> mayStopRetiredReplica(organization, retired),
                        () -> context.schedule(choices.drawDuration(1, 3_000), finish)));
    }

    /** The condition on which {@code troth replica remove} returns. A minority may still list the replica as a voter. */
    private static boolean mayStopRetiredReplica(SimulatedOrganization organization, SimulatedReplica retired) {
        KeySet keySet = organization.getKeySet();
        List<ReplicaStatus> readyStatuses = organization.getReplicas().stream()
                .filter(replica -> !replica.equals(retired))
                .map(SimulatedReplica::getStatus)
                .filter(status -> status.getReady() && status.getKeySet().getEpoch() == keySet.getEpoch())
                .toList();
        return readyStatuses.size() >= KeySets.getQuorum(keySet)
                && readyStatuses.stream()
                        .noneMatch(status -> status.getVoterIdsList().contains(retired.getId()));
    }

    private static boolean hasLeftGroup(SimulatedOrganization organization, SimulatedReplica retired) {
        return organization.getReplicas().stream()
                .filter(replica -> !replica.equals(retired))
                .map(SimulatedReplica::getStatus)
                .allMatch(
                        status -> status.getReady() && !status.getVoterIdsList().contains(retired.getId()));
    }

    /**
     * While a member is dead, a restarted replica may be unable to prove that its disk is current, and waits for an
     * operator. The operator declares only the disks that really are intact.
     */
    private void endRecoveryWaits(SimulatedOrganization organization, SimulatedReplica dead) {
        context.schedule(OPERATOR_DELAY, () -> {
            if (!budget.hasLostData(dead)) {
                return;
            }
            for (SimulatedReplica replica : organization.getReplicas()) {
                if (!budget.hasLostData(replica)
                        && replica.getStatus().getRole() == ReplicaRole.REPLICA_ROLE_RECOVERING) {
                    context.recordStep("operator.declare_disk_intact", replica);
                    var request = replica.signDiskIntact("a member is dead");
                    replica.call(service -> service.declareDiskIntact(Identities.ADMIN, request), _ -> {});
                }
            }
            endRecoveryWaits(organization, dead);
        });
    }

    private static int findMemberIndex(SimulatedOrganization organization, SimulatedReplica replica) {
        return organization.getKeySet().getMembersList().stream()
                .map(Member::getId)
                .toList()
                .indexOf(replica.getId());
    }

    private void changeKeySet(SimulatedOrganization organization, KeySet.Builder members, Runnable onChanged) {
        KeySet next = members.setEpoch(organization.getKeySet().getEpoch() + 1).build();
        organization.announceMemberCount(next.getMembersCount());
        organization.callUntilAccepted(service -> service.changeKeySet(Identities.ADMIN, next), _ -> {
            organization.setKeySet(next);
            onChanged.run();
        });
    }

    private void restartInTurn(List<SimulatedReplica> replicas, Runnable onDone) {
        if (replicas.isEmpty()) {
            onDone.run();
            return;
        }
        SimulatedReplica replica = replicas.getFirst();
        context.schedule(choices.drawDuration(10, 500), replica.beginOutage(SimulatedMachine::crash));
        context.scheduleWhen(
                () -> replica.getStatus().getReady(),
                () -> restartInTurn(replicas.subList(1, replicas.size()), onDone));
    }

    /** The new organization works at once, while each existing one admits it at its own time. */
    private void addOrganization(Runnable onDone) {
        organizationAdded = true;
        List<SimulatedOrganization> remaining = new ArrayList<>(federation.getOrganizations());
        SimulatedOrganization added = federation.createOrganization();
        federation.startOrganization(added);
        workload.addOrganization(added);
        if (registry != null) {
            registry.admitOrganization(added);
            onDone.run();
            return;
        }
        for (SimulatedOrganization existing : remaining) {
            context.schedule(
                    choices.drawDuration(10, 3_000),
                    () -> existing.callUntilAccepted(
                            service -> service.addOrganization(Identities.ADMIN, added.getDescription()),
                            _ -> remaining.remove(existing)));
        }
        context.scheduleWhen(remaining::isEmpty, onDone);
    }
}
