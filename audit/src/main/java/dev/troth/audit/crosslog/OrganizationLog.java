package dev.troth.audit.crosslog;

import dev.troth.proto.EffectResponse;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The facts of one organization's log that the cross-log audit compares. */
public final class OrganizationLog {
    /** What the organization has logged about one of its own pledges. */
    static final class LocalPledge {
        final String roundId;
        final Window window;

        @Nullable
        PledgeResolved resolution;

        /** The kW of the effect that the agent was given, or 0. */
        long issuedKw;

        boolean declined;

        LocalPledge(String roundId, Window window) {
            this.roundId = roundId;
            this.window = window;
        }
    }

    /** Set by the first event. */
    String organizationId = "";

    final Map<String, HomeRound> homeRounds = new LinkedHashMap<>();
    final Map<String, OutcomeSummary> appliedOutcomes = new LinkedHashMap<>();
    final Map<String, LocalPledge> pledges = new LinkedHashMap<>();
    final List<Violation> violations = new ArrayList<>();
    private final Map<String, Window> windowsByRound = new HashMap<>();
    private final Map<String, ResourceCommitments> resources = new HashMap<>();

    /** Takes the events of a replay, in order. */
    public void addEvent(Event event) {
        String actorId = event.getActorId();
        if (event.getOrganization().hasGenesis()) {
            organizationId = event.getOrganization().getGenesis().getOrganizationId();
        } else if (event.getRound().hasOpened()) {
            homeRounds.put(actorId, new HomeRound(event.getRound().getOpened()));
        } else if (event.hasRound()) {
            Objects.requireNonNull(homeRounds.get(actorId)).applyEvent(event.getRound(), event.getHeight());
        } else if (event.getParticipation().hasAnnounced()) {
            windowsByRound.put(actorId, event.getParticipation().getAnnounced().getWindow());
        } else if (event.getParticipation().hasOutcomeApplied()) {
            if (appliedOutcomes.put(actorId, event.getParticipation().getOutcomeApplied()) != null) {
                violations.add(new Violation(
                        Promise.ONE_OUTCOME, organizationId + " applied two outcomes of round " + actorId));
            }
        } else if (event.hasEscrow()) {
            addEscrowEvent(actorId, event.getEscrow(), event.getTimeMillis());
        }
    }

    private void addEscrowEvent(String resourceId, EscrowEvent event, long timeMillis) {
        ResourceCommitments resource = resources.computeIfAbsent(resourceId, _ -> new ResourceCommitments());
        String pledgeId = Identifiers.join(organizationId, event.getPledgeName());
        switch (event.getKindCase()) {
            case RESOURCE_PUT -> resource.changeTerms(event.getResourcePut().getTerms(), timeMillis);
            case RECORDED ->
                pledges.put(
                        pledgeId,
                        new LocalPledge(
                                event.getRoundId(), Objects.requireNonNull(windowsByRound.get(event.getRoundId()))));
            case RESOLVED -> resolvePledge(pledgeId, event.getResolved(), resourceId, resource);
            case EFFECT_ISSUED ->
                getPledge(pledgeId).issuedKw += event.getEffectIssued().getKw();
            case EFFECT_RESPONDED -> {
                // Declining lets the owner lower the capacity, so the commitment no longer counts against it.
                LocalPledge pledge = getPledge(pledgeId);
                if (event.getEffectResponded().getResponse() == EffectResponse.EFFECT_RESPONSE_DECLINED
                        && !pledge.declined) {
                    pledge.declined = true;
                    resource.add(
                            pledge.window,
                            -Objects.requireNonNull(pledge.resolution).getCommittedKw());
                }
            }
            default -> {}
        }
    }

    private void resolvePledge(
            String pledgeId, PledgeResolved resolution, String resourceId, ResourceCommitments resource) {
        LocalPledge pledge = getPledge(pledgeId);
        if (pledge.resolution != null) {
            violations.add(new Violation(Promise.ATOMIC_EFFECTS, "pledge " + pledgeId + " was resolved twice"));
        }
        pledge.resolution = resolution;
        if (resolution.getCommittedKw() > 0) {
            resource.add(pledge.window, resolution.getCommittedKw());
            String excess = resource.findExcess(pledge.window);
            if (excess != null) {
                violations.add(new Violation(
                        Promise.NO_DOUBLE_COUNT,
                        "with pledge " + pledgeId + " to round " + pledge.roundId + ", resource " + resourceId
                                + " has committed " + excess));
            }
        }
    }

    private LocalPledge getPledge(String pledgeId) {
        return Objects.requireNonNull(pledges.get(pledgeId), pledgeId);
    }
}
