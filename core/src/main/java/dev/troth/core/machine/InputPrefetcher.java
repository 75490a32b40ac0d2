package dev.troth.core.machine;

import dev.troth.core.actor.FastPathPledgeMessage;
import dev.troth.core.actor.Inbound;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.PlainAcknowledgements;
import dev.troth.core.actor.PlainApplied;
import dev.troth.core.actor.ScannedOutcome;
import dev.troth.core.escrow.EscrowPrefetcher;
import dev.troth.core.escrow.Participation;
import dev.troth.core.round.RoundPrefetching;
import dev.troth.core.state.Prefetcher;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prefetches the actor state that a group of inputs will read. Finding the actors and reading their fields are separate
 * loops, because the processor overlaps more iterations of a shorter one.
 */
final class InputPrefetcher {
    /** An entry and a summary for each of about 32 rounds. */
    private static final int MAX_LOCAL_VISIT_COUNT = 64;

    private final Actors actors;
    private final Prefetcher prefetcher = new Prefetcher();

    InputPrefetcher(Actors actors) {
        this.actors = actors;
    }

    void prefetchMessages(List<PreparedInput.Message> group) {
        if (group.isEmpty()) {
            return;
        }
        @Nullable String[] homeRoundIds = new String[group.size()];
        @Nullable String[] participationIds = new String[group.size()];
        @Nullable String[] appliedRoundIds = new String[group.size()];
        boolean hasApplied = false;
        List<String> acknowledgedIds = new ArrayList<>();
        List<String> outcomeIds = new ArrayList<>();
        String[] senders = new String[group.size()];
        int[] nameHashes = new int[group.size()];
        for (int index = 0; index < group.size(); index++) {
            Inbound inbound = group.get(index).inbound();
            senders[index] = inbound.sender();
            if (inbound instanceof PlainApplied) {
                appliedRoundIds[index] = inbound.roundId();
                hasApplied = true;
                continue;
            }
            if (inbound instanceof PlainAcknowledgements) {
                acknowledgedIds.add(inbound.roundId());
                continue;
            }
            boolean isToHome = inbound.isOffer();
            if (inbound instanceof FastPathPledgeMessage plain) {
                nameHashes[index] = plain.nameHash();
            } else if (inbound instanceof ScannedOutcome) {
                outcomeIds.add(inbound.roundId());
                continue;
            } else if (inbound instanceof InboundMessage parsed) {
                nameHashes[index] = parsed.message().getOffer().getName().hashCode();
                isToHome = InputPreparer.isAddressedToHome(parsed.message());
                if (parsed.message().hasOutcome()) {
                    outcomeIds.add(inbound.roundId());
                }
            }
            (isToHome ? homeRoundIds : participationIds)[index] = inbound.roundId();
        }
        if (!acknowledgedIds.isEmpty()) {
            RoundPrefetching.prefetchAcknowledgements(
                    actors.rounds.getTable(), acknowledgedIds.toArray(String[]::new), prefetcher);
        }
        if (hasApplied) {
            RoundPrefetching.prefetchApplied(actors.rounds.getTable(), appliedRoundIds, senders, prefetcher);
        }
        RoundPrefetching.prefetchMessages(actors.rounds.getTable(), homeRoundIds, senders, nameHashes, prefetcher);
        EscrowPrefetcher escrow = actors.escrow.getPrefetcher();
        escrow.prefetchAnswers(actors.participations.getTable().prefetchActors(participationIds, prefetcher));
        if (!outcomeIds.isEmpty()) {
            escrow.prefetchOutcomes(
                    actors.participations.getTable().prefetchActors(outcomeIds.toArray(String[]::new), prefetcher));
        }
    }

    /** Prefetches the rounds of the first few closure entries in {@code messages}, and returns their number. */
    int prefetchLocalOutcomes(Iterable<Inbound> messages) {
        List<String> roundIds = new ArrayList<>(0);
        int visitCount = 0;
        for (Inbound inbound : messages) {
            if (++visitCount > MAX_LOCAL_VISIT_COUNT) {
                break;
            }
            if (inbound instanceof InboundMessage parsed && parsed.message().hasClosureEntry()) {
                roundIds.add(parsed.roundId());
            }
        }
        if (!roundIds.isEmpty()) {
            actors.escrow
                    .getPrefetcher()
                    .prefetchOutcomes(actors.participations
                            .getTable()
                            .prefetchActors(roundIds.toArray(String[]::new), prefetcher));
        }
        return roundIds.size();
    }

    void prefetchCommands(List<PreparedInput.CheckedCommand> group) {
        if (group.isEmpty()) {
            return;
        }
        // Another kind of command yields an empty request, which finds nothing.
        List<SubmitPledgeRequest> requests = group.stream()
                .map(checked -> checked.command().getSubmitPledge())
                .toList();
        String[] roundIds = new String[requests.size()];
        Arrays.setAll(roundIds, index -> requests.get(index).getRoundId());
        List<@Nullable Participation> participations =
                actors.participations.getTable().prefetchActors(roundIds, prefetcher);
        @Nullable String[] homeRoundIds = new String[requests.size()];
        String[] senders = new String[requests.size()];
        int[] nameHashes = new int[requests.size()];
        for (int index = 0; index < requests.size(); index++) {
            Participation participation = participations.get(index);
            if (participation != null) {

                homeRoundIds[index] = participation.getHomeId().equals(actors.organizationId) ? roundIds[index] : null;
            }
            senders[index] = actors.organizationId;
            nameHashes[index] = requests.get(index).getName().hashCode();
        }
        RoundPrefetching.prefetchMessages(actors.rounds.getTable(), homeRoundIds, senders, nameHashes, prefetcher);
        actors.escrow.getPrefetcher().prefetchSubmissions(requests, participations);
    }
}
