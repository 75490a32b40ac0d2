package dev.troth.testkit.simulation.federation;

import dev.troth.core.rules.Rules;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Event;
import dev.troth.proto.Member;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Upgrades a federation that starts with older rules, one replica at a time and regardless of faults. A replica whose
 * {@code max_rules_version} is not the newest stands for an old release: neither answers a leader that asks for more.
 */
final class RulesUpgrades {
    /** A confirmation's lifetime, and the most by which a block's time may lead. */
    private static final long ROLLBACK_WINDOW_MILLIS = 2_000;

    /** An idle peer's acknowledgement, which shows its version, is sent within 2 s and is not urgent. */
    private static final Duration VERSION_EXCHANGE_DURATION = Duration.ofSeconds(5);

    private static final String FINAL_ROUND_NAME = "after-upgrade";

    private final RunContext context;
    private final Choices choices;
    private final SimulatedFederation federation;
    private final Map<SimulatedReplica, Long> rollbackMillis = new HashMap<>();
    private final Map<String, Rules> activatedRules = new HashMap<>();
    private final SortedSet<String> finalRoundHomeIds = new TreeSet<>();
    private final long maxGapMillis;

    /** Stays on the old release until {@link #finish}. */
    private @Nullable SimulatedOrganization straggler;

    private int remainingRollbackCount;
    private boolean finished;

    RulesUpgrades(RunContext context, SimulatedFederation federation, BlockMonitor monitor) {
        this.context = context;
        this.choices = context.createChoices();
        this.federation = federation;
        this.maxGapMillis = choices.drawElement(List.of(100L, 400L, 1_200L));
        this.remainingRollbackCount = choices.drawElement(List.of(0, 0, 2));
        monitor.addBlockListener(this::checkBlock);
    }

    void start() {
        straggler = choices.drawChance(0.4) ? choices.drawElement(federation.getOrganizations()) : null;
        context.schedule(choices.drawDuration(1, 5_000), this::replaceNextRelease);
    }

    /** Upgrades what is left, and requires that new rounds then have the new version, without other traffic in between. */
    void finish(List<OrganizationClient> clients, Duration timeout) {
        straggler = null;
        context.runUntilClear(this::describeUnfinishedUpgrade, timeout);
        finished = true;
        context.getSimulation().runFor(VERSION_EXCHANGE_DURATION);
        RoundTerms terms = RoundTerms.newBuilder()
                .setTargetKw(1)
                .setDeadlineMillis(context.getSimulation().getWallMillis() + 2_000)
                .setWindow(TermsGenerator.createWindow(0, 1))
                .addAllAudience(clients.stream()
                        .map(OrganizationClient::getOrganizationId)
                        .toList())
                .build();
        clients.forEach(client -> client.openRound(FINAL_ROUND_NAME, terms, _ -> {}));
        context.runUntilClear(
                () -> finalRoundHomeIds.size() < clients.size() ? "a round after the upgrade has not opened" : null,
                timeout);
        context.incrementCounter("completed.upgrade");
    }

    Rules getActiveRules(String organizationId) {
        return activatedRules.getOrDefault(organizationId, context.getInitialRules());
    }

    private @Nullable String describeUnfinishedUpgrade() {
        for (SimulatedOrganization organization : federation.getOrganizations()) {
            if (activatedRules.get(organization.getId()) != Rules.NEWEST) {
                return organization + " has not activated the new rules";
            }
        }
        return federation.getReplicas().stream().anyMatch(this::hasOldRelease)
                ? "a replica has the old release"
                : federation.describeUnreadyReplicas();
    }

    private void replaceNextRelease() {
        if (finished) {
            return;
        }
        List<SimulatedOrganization> candidates = federation.getOrganizations().stream()
                .filter(organization -> !organization.equals(straggler))
                .filter(organization -> organization.getReplicas().stream().anyMatch(this::hasOldRelease))
                .toList();
        if (!candidates.isEmpty()) {
            SimulatedOrganization organization = choices.drawElement(candidates);
            SimulatedReplica replica = choices.drawElement(organization.getReplicas());
            if (!hasOldRelease(replica)
                    && remainingRollbackCount > 0
                    && !activatedRules.containsKey(organization.getId())) {
                remainingRollbackCount--;
                rollbackMillis.put(replica, context.getSimulation().getWallMillis());
                installRelease(replica, context.getInitialRules(), "replica.rollback");
                // Until the window has passed, an activation could still rest on the replica's last confirmation.
                context.schedule(Duration.ofMillis(ROLLBACK_WINDOW_MILLIS), this::replaceNextRelease);
                return;
            }
            SimulatedReplica upgraded = choices.drawElement(organization.getReplicas().stream()
                    .filter(this::hasOldRelease)
                    .toList());
            // Some replicas skip a release, so a federation can have every version at once.
            List<Rules> laterRules = Stream.of(Rules.values())
                    .filter(rules -> !upgraded.getMaxRules().includes(rules))
                    .toList();
            installRelease(upgraded, choices.drawElement(laterRules), "replica.upgrade");
        }
        context.schedule(choices.drawDuration(20, maxGapMillis), this::replaceNextRelease);
    }

    private void installRelease(SimulatedReplica replica, Rules maxRules, String stepName) {
        context.recordStep(stepName, replica);
        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        replica.setMaxRules(maxRules);
        context.schedule(choices.drawDuration(10, maxGapMillis), restart);
    }

    private boolean hasOldRelease(SimulatedReplica replica) {
        return replica.getMaxRules() != Rules.NEWEST;
    }

    private void checkBlock(CertifiedBlock block) {
        for (Event event : block.output().events().list()) {
            if (event.getOrganization().hasRulesActivated()) {
                checkActivation(block);
            } else if (event.getRound().hasOpened()) {
                Rules rules = Rules.decode(event.getRound().getOpened().getRulesVersion());
                context.incrementCounter("upgrade.round_of_" + rules + "_in_block_of_"
                        + block.sealed().getChainState().getRules());
                if (Identifiers.getName(event.getActorId()).equals(FINAL_ROUND_NAME)) {
                    finalRoundHomeIds.add(Identifiers.getOrganizationId(event.getActorId()));
                    if (rules != Rules.NEWEST) {
                        throw context.createFailure("round " + event.getActorId() + " opened with " + rules);
                    }
                }
            }
        }
    }

    /** The old release would exit at this block. */
    private void checkActivation(CertifiedBlock block) {
        BlockHeader header = block.sealed().getHeader();
        context.recordStep("upgrade.activation", header.getOrganizationId());
        Rules rules = Rules.decode(header.getRulesVersion());
        activatedRules.put(header.getOrganizationId(), rules);
        List<String> memberIds = block.sealed().getSigningKeySet().getMembersList().stream()
                .map(Member::getId)
                .toList();
        for (SimulatedReplica replica :
                federation.getOrganization(header.getOrganizationId()).getReplicas()) {
            if (memberIds.contains(replica.getId())
                    && !replica.getMaxRules().includes(rules)
                    && header.getTimeMillis() > rollbackMillis.getOrDefault(replica, 0L) + ROLLBACK_WINDOW_MILLIS) {
                throw context.createFailure(header.getOrganizationId() + " activated rules_version="
                        + header.getRulesVersion() + " while " + replica + " had the old release");
            }
        }
    }
}
