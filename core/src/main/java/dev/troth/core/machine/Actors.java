package dev.troth.core.machine;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.RunningClock;
import dev.troth.core.actor.Streams;
import dev.troth.core.escrow.EscrowHost;
import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.escrow.OutcomeForwarding;
import dev.troth.core.escrow.Participation;
import dev.troth.core.escrow.ParticipationHost;
import dev.troth.core.escrow.ResourceUsage;
import dev.troth.core.escrow.Resources;
import dev.troth.core.organization.OrganizationHost;
import dev.troth.core.owner.effect.PostponedSummaries;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.registry.RegistryHost;
import dev.troth.core.round.RoundHost;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.validation.Limits;
import dev.troth.proto.MachineRow;
import dev.troth.proto.OrganizationRow;
import java.util.ArrayList;
import java.util.List;

/** All actors of one organization, as loaded from a checkpoint and advanced by the blocks since. */
final class Actors {
    final String organizationId;
    final EventLog log = new EventLog();
    final RunningClock clock;
    final Streams streams;
    final PeerProbes probes;
    final OrganizationHost organization;
    final RoundHost rounds;
    final ParticipationHost participations;
    final Resources resources;
    final EscrowHost escrow;
    final PostponedSummaries summaries;
    final OutcomeForwarding forwarding;
    final RegistryHost registry;

    Actors(OrganizationRow organizationRow, MachineRow machineRow, StateReader store, EscrowLimits limits) {
        organizationId = organizationRow.getId().intern();
        clock = new RunningClock(machineRow);
        streams = new Streams(
                organizationId, Rules.decode(machineRow.getInitialRulesVersion()), machineRow.getStreamsList());
        organization = new OrganizationHost(organizationRow, store, log, streams);
        probes = new PeerProbes(organizationId, log, streams, machineRow.getProbesList());
        List<Participation> liveRounds = new ArrayList<>();
        resources = new Resources(store, limits);
        resources.applyMemorySetting(machineRow.getPledgeMemoryGib());
        resources.applyRules(Rules.decode(machineRow.getRulesVersion()));
        participations = new ParticipationHost(
                organizationId,
                store,
                log,
                resources,
                machineRow.getDecidedRoundCount(),
                Limits.MAX_ROUND_BYTES_PER_HOME,
                liveRounds::add);
        participations.getDeliveryEnd().restoreState(organizationId, machineRow);
        rounds = new RoundHost(
                organizationId,
                store,
                log,
                streams,
                probes,
                clock,
                Limits.MAX_ROUND_BYTES_PER_HOME,
                Limits.MAX_OFFER_BYTES_PER_HOME,
                machineRow,
                participations.getUndecidedCounts()::isCommonDeadline,
                participations.getUndecidedCounts()::isLargeDeadline);
        registry = new RegistryHost(organizationId, store, log, streams, organization, new ResourceUsage(resources));
        forwarding = new OutcomeForwarding(organizationId, log, streams, participations);
        summaries = new PostponedSummaries(limits.maxImmediateAppliedCount());
        escrow = new EscrowHost(
                store, log, streams, probes, resources, participations, liveRounds, machineRow.getPoolHolders());
    }

    long getChargedBytes() {
        return rounds.getAdmission().getChargedBytes()
                + rounds.getWarnings().getChargedBytes()
                + participations.getChargedBytes()
                + registry.getChargedBytes()
                + escrow.getChargedBytes();
    }

    long getNextTimerMillis() {
        return Math.min(
                rounds.getScheduler().getNextTimerMillis(),
                Math.min(
                        escrow.getNextTimerMillis(this::postponePastClosing),
                        Math.min(getNextHoldEndMillis(), getNextSummaryMillis())));
    }

    long getNextHoldEndMillis() {
        return postponePastClosing(escrow.getNextHoldEndMillis());
    }

    long getNextSummaryMillis() {
        return postponePastClosing(summaries.getNextDueMillis());
    }

    long postponePastClosing(long dueMillis) {
        return participations.getUndecidedCounts().postponePastClosing(dueMillis, summaries.getCount());
    }

    void captureChanges(long height, List<RowSource> sources) {
        organization.captureChanges(sources);
        registry.captureChanges(height, sources);
        rounds.getTable().captureChanges(height, sources);
        rounds.getWarnings().captureChanges(sources);
        rounds.getPools().captureChanges(sources);
        participations.captureChanges(height, sources);
        escrow.captureChanges(height, sources);
    }

    void evictStored(long storedHeight, long maxRetainedBytes) {
        rounds.getTable().evictStored(storedHeight, log.getTimeMillis(), maxRetainedBytes / 2);
        participations.evictStored(storedHeight, maxRetainedBytes / 2);
        escrow.evictStored(storedHeight);
        registry.evictStored(storedHeight);
    }
}
