package dev.troth.core.escrow;

import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.validation.Limits;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.GrantEnded;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.GrantRequested;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks the two messages that lower a grant, the request and the outcome, and decides their events. */
final class GrantDecisions {
    /** What an outcome commits of one grant, or retains as standby. */
    private static final class Usage {
        final Grant grant;
        long committedKw;

        /** The part of {@link #committedKw} whose declines crossed the outcome. */
        long declinedKw;

        Usage(Grant grant) {
            this.grant = grant;
        }
    }

    private GrantDecisions() {}

    static List<GrantChange> decideRequests(
            Resources resources, RoundPledges round, List<GrantRequest> requests, long nowMillis)
            throws InvalidMessageException {
        if (requests.isEmpty()) {
            throw new InvalidMessageException("requests is empty");
        }
        List<GrantChange> changes = new ArrayList<>(requests.size());
        Set<ResourceActor> requested = new HashSet<>();
        BitSet pledgedNumbers = null;
        for (GrantRequest request : requests) {
            ResourceActor resource = resources.find(request.getResource());
            if (resource == null || !requested.add(resource)) {
                throw new InvalidMessageException("requests repeats a resource, or has one that is not the receiver's");
            }
            Grant grant = resource.getHoldings().getGrants().find(round);
            String problem = findProblem(round, grant, request);
            if (problem != null) {
                throw new InvalidMessageException("the request for resource " + resource.getId() + " has " + problem);
            }
            boolean hasPledge =
                    grant != null || resource.getHoldings().getClaims().find(round) != null;
            if (!hasPledge) {
                // The first request can cross the decline of the claim's last pledge, and a new pledge can follow.
                pledgedNumbers = pledgedNumbers == null ? findPledgedResources(round) : pledgedNumbers;
                hasPledge = pledgedNumbers.get(resource.getNumber());
            }
            if (hasPledge) {
                GrantRequested.Builder event = GrantRequested.newBuilder()
                        .setRequest(request.toBuilder().clearResource())
                        .setUntilMillis(nowMillis + request.getTimeoutMillis());
                if (grant != null) {
                    event.setConsumedKw(grant.getUnusableKw(request.getKeepKw()));
                }
                changes.add(new GrantChange(
                        resource, createEvent(round).setGrantRequested(event).build()));
            }
        }
        return changes;
    }

    /** Ends each grant of {@code round}. Takes every accepted pledge of this organization, and its resolution. */
    static List<GrantChange> decideOutcome(
            RoundPledges round, List<OwnPledge> pledges, List<PledgeEvent.Resolved> resolutions)
            throws InvalidMessageException {
        if (round.isPooled()) {
            return PoolDebits.decideOutcome(round, pledges, resolutions);
        }
        List<Grant> grants = round.listGrants();
        Map<Integer, Usage> usageByResource = grants.isEmpty() ? Map.of() : new LinkedHashMap<>();
        for (Grant grant : grants) {
            usageByResource.put(grant.resource.getNumber(), new Usage(grant));
        }
        for (int position = 0; position < pledges.size(); position++) {
            OwnPledge pledge = pledges.get(position);
            PledgeEvent.Resolved resolution = resolutions.get(position);
            long committedKw =
                    resolution.disposition() == DISPOSITION_STANDBY ? pledge.getKw() : resolution.committedKw();
            if (committedKw == 0 || !pledge.isShared()) {
                continue;
            }
            Usage usage = usageByResource.get(pledge.getResourceNumber());
            long grantedKw = usage == null ? 0 : usage.grant.getGrantedKw();
            if (usage == null || usage.committedKw + committedKw > grantedKw) {
                throw new InvalidMessageException("pledge number=" + pledge.getNumber()
                        + " is committed beyond granted_kw=" + grantedKw + " of resource " + pledge.getResourceId());
            }
            usage.committedKw += committedKw;
            usage.declinedKw += pledge.isDeclined() ? committedKw : 0;
        }
        List<GrantChange> changes = new ArrayList<>(grants.size());
        usageByResource.forEach((_, usage) -> changes.add(endGrant(usage)));
        return changes;
    }

    /** Returns the numbers of the resources of which the home has ever accepted a shared pledge. */
    private static BitSet findPledgedResources(RoundPledges round) {
        BitSet numbers = new BitSet();
        round.listPledges().stream()
                .filter(pledge -> pledge.isShared() && pledge.wasAccepted())
                .forEach(pledge -> numbers.set(pledge.getResourceNumber()));
        return numbers;
    }

    private static GrantChange endGrant(Usage usage) {
        Grant grant = usage.grant;
        long consumedKw =
                Math.clamp(grant.getDeclinedKw() - usage.declinedKw, 0, grant.getHeldKw() - usage.committedKw);
        return new GrantChange(
                grant.resource,
                createEvent(grant.round)
                        .setGrantEnded(GrantEnded.newBuilder().setConsumedKw(consumedKw))
                        .build());
    }

    private static @Nullable String findProblem(RoundPledges round, @Nullable Grant grant, GrantRequest request) {
        int lastSequence = grant == null ? 0 : grant.getRequest().getSequence();
        if (Integer.compareUnsigned(request.getSequence(), lastSequence) <= 0) {
            return "sequence=" + Integer.toUnsignedString(request.getSequence()) + ", which does not follow "
                    + Integer.toUnsignedString(lastSequence);
        }
        long grantedKw = grant == null ? 0 : grant.getGrantedKw();
        if (request.getKeepKw() < 0 || request.getKeepKw() > Math.min(grantedKw, request.getRequestedKw())) {
            return "keep_kw=" + request.getKeepKw() + ", which is negative or above granted_kw=" + grantedKw
                    + " or requested_kw=" + request.getRequestedKw();
        }
        if (request.getIntendedKw() < 0 || request.getIntendedKw() > request.getKeepKw()) {
            return "intended_kw=" + request.getIntendedKw() + ", which is not from 0 to keep_kw=" + request.getKeepKw();
        }
        if (request.getTimeoutMillis() <= 0 || request.getTimeoutMillis() > Limits.MAX_GRACE_MILLIS) {
            return "timeout_millis=" + request.getTimeoutMillis() + ", which is not from 1 to "
                    + Limits.MAX_GRACE_MILLIS;
        }
        return request.getEarly() && round.isClosing() ? "early=true after the round closed" : null;
    }

    private static EscrowEvent.Builder createEvent(RoundPledges round) {
        return EscrowEvent.newBuilder().setRoundId(round.getId());
    }

    /** Ends each grant of an abandoned round. The home may have committed all of it. */
    static List<GrantChange> consumeGrants(RoundPledges round) {
        if (round.isPooled()) {
            return PoolDebits.consumePools(round);
        }
        return round.listGrants().stream()
                .map(grant -> new GrantChange(
                        grant.resource,
                        createEvent(round)
                                .setGrantEnded(GrantEnded.newBuilder().setConsumedKw(grant.getHeldKw()))
                                .build()))
                .toList();
    }
}
