package dev.troth.core.machine;

import dev.troth.core.actor.Inbound;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.escrow.Participation;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the registry requires of rounds and pledges. Where no member has a registrar, each check reads one field. */
final class RegistrySteps {
    private RegistrySteps() {}

    /** Opens a round without the suspended members. Returns the refusal, or null. */
    static @Nullable CommandResult openRound(
            Actors actors, Caller caller, OpenRoundRequest request, Set<String> retiredRoundIds) {
        String roundId = Identifiers.join(actors.organizationId, request.getName());
        ApiError refusal = actors.registry.checkRound(request.getTerms());
        if (refusal != null && !actors.rounds.getTable().isResident(roundId) && !retiredRoundIds.contains(roundId)) {
            return new CommandResult.Refused(refusal);
        }
        return actors.rounds.openRound(
                caller,
                request,
                actors.registry.removeSuspended(actors.organization.getOrganizationIds()),
                retiredRoundIds);
    }

    /** Returns why the registry prevents a new pledge to a known round of {@code homeId}, or null. */
    static @Nullable ApiError checkPledge(Actors actors, String homeId, SubmitPledgeRequest request) {
        if (!actors.registry.restrictsPledges()) {
            return null;
        }
        Participation round = actors.participations.getTable().find(request.getRoundId());
        RoundTerms terms = Objects.requireNonNull(round).getTerms();
        return actors.registry.checkPledge(
                homeId,
                terms,
                request.getTerms().getResource(),
                request.getTerms().hasWindow() ? request.getTerms().getWindow() : terms.getWindow());
    }

    /** Refuses an offer of a suspended member, which may not know of its suspension yet. Returns whether it did. */
    static boolean tryRefuseOffer(Actors actors, Inbound inbound) {
        if (!inbound.isOffer() || !actors.registry.isSuspended(inbound.sender())) {
            return false;
        }
        try {
            return actors.rounds.tryRefuseSuspendedOffer(inbound.parseMessage());
        } catch (InvalidMessageException _) {
            // The ordinary path rejects it for the same reason.
            return false;
        }
    }
}
