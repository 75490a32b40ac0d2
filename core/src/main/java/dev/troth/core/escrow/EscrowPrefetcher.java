package dev.troth.core.escrow;

import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.escrow.page.PledgePages;
import dev.troth.core.state.Prefetcher;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prefetches the state that a group of inputs will read, and has no other effect. Each loop follows one level of
 * references, so that the processor overlaps its cache misses.
 */
public final class EscrowPrefetcher {
    private static final int MAX_OUTCOME_PLEDGE_COUNT = 64;

    private final Resources resources;
    private final PledgeIndexes indexes;
    private final Prefetcher prefetcher = new Prefetcher();

    EscrowPrefetcher(Resources resources, PledgeIndexes indexes) {
        this.resources = resources;
        this.indexes = indexes;
    }

    /** Prefetches what deciding {@code requests} reads. Each element of {@code rounds} is probably its request's round. */
    public void prefetchSubmissions(List<SubmitPledgeRequest> requests, List<@Nullable Participation> rounds) {
        prefetchTermsHashes(rounds);
        PledgePages.prefetchLastPages(listUndecidedPledges(rounds), prefetcher);
        String[] resourceIds = new String[requests.size()];
        for (int index = 0; index < requests.size(); index++) {
            indexes.getNames().prefetch(requests.get(index).getName(), prefetcher);
            resourceIds[index] = requests.get(index).getTerms().getResource();
        }
        List<@Nullable ResourceActor> found = resources.prefetchActors(resourceIds, prefetcher);
        for (ResourceActor resource : found) {
            if (resource != null) {
                resource.prefetchHoldings(prefetcher);
            }
        }
        for (int index = 0; index < requests.size(); index++) {
            ResourceActor resource = found.get(index);
            Participation round = rounds.get(index);
            if (resource != null && round != null) {
                resource.prefetchWindow(round.getWindow(), prefetcher);
            }
        }
    }

    /** Prefetches what checking and applying the home's next answer to each of {@code rounds} reads. */
    public void prefetchAnswers(List<@Nullable Participation> rounds) {
        prefetchTermsHashes(rounds);
        List<RoundPledges> undecided = listUndecidedPledges(rounds);
        for (RoundPledges round : undecided) {
            prefetcher.touch(round.getOfferedCount());
        }
        List<OwnPledge> pledges = new ArrayList<>(undecided.size());
        for (RoundPledges round : undecided) {
            OwnPledge pledge = round.findOldestPending();
            if (pledge != null) {
                pledges.add(pledge);
            }
        }
        for (OwnPledge pledge : pledges) {
            pledge.page.prefetchPledge(pledge.slot, prefetcher);
        }
        for (OwnPledge pledge : pledges) {
            prefetcher.touch(pledge.getResourceId());
            prefetcher.touch(resources.getOwner(pledge).getNumber());
        }
    }

    /** Prefetches what applying an outcome to each of {@code rounds} reads for its first pledges. */
    public void prefetchOutcomes(List<@Nullable Participation> rounds) {
        List<RoundPledges> undecided = listUndecidedPledges(rounds);
        for (Participation round : rounds) {
            if (round != null) {
                prefetcher.touch(
                        round.getTerms().getTargetKw() + round.getPledges().getOfferedCount());
            }
        }
        PledgePages.prefetchLastPages(undecided, prefetcher);
        List<OwnPledge> pledges = new ArrayList<>();
        for (RoundPledges round : undecided) {
            for (int index = 0; index < Math.min(round.getOfferedCount(), MAX_OUTCOME_PLEDGE_COUNT); index++) {
                pledges.add(round.getPledge(index));
            }
        }
        for (OwnPledge pledge : pledges) {
            pledge.page.prefetchPledge(pledge.slot, prefetcher);
        }
        ResourceActor[] owners = new ResourceActor[pledges.size()];
        for (int index = 0; index < owners.length; index++) {
            owners[index] = resources.getOwner(pledges.get(index));
        }
        for (ResourceActor resource : owners) {
            prefetcher.touch(
                    (long) resource.getId().length() + resource.getHoldings().getSharedPledgeCount());
        }
        for (ResourceActor resource : owners) {
            prefetcher.touch(resource.getId());
        }
        for (RoundPledges round : undecided) {
            round.prefetchGrants(prefetcher);
        }
    }

    /** Prefetches what ending the holds of the pledges that {@code changes} resolve reads. */
    void prefetchResolutions(Participation round, List<PledgeChange> changes) {
        List<ResourceActor> owners = new ArrayList<>();
        for (PledgeChange change : changes) {
            if (change.event() instanceof PledgeEvent.Resolved) {
                owners.add(resources.getOwner(change.pledge()));
            }
        }
        for (ResourceActor resource : owners) {
            resource.prefetchHoldings(prefetcher);
        }
        for (ResourceActor resource : owners) {
            resource.prefetchWindow(round.getWindow(), prefetcher);
        }
    }

    /** Prefetches what ending the deferred holds of {@code pledges} reads. */
    void prefetchHoldEnds(List<OwnPledge> pledges) {
        for (OwnPledge pledge : pledges) {
            pledge.page.prefetchPledge(pledge.slot, prefetcher);
        }
        for (OwnPledge pledge : pledges) {
            resources.getOwner(pledge).prefetchHoldings(prefetcher);
        }
        for (OwnPledge pledge : pledges) {
            resources.getOwner(pledge).prefetchWindow(pledge.getWindow(), prefetcher);
        }
    }

    private void prefetchTermsHashes(List<@Nullable Participation> rounds) {
        for (Participation round : rounds) {
            if (round != null) {
                round.prefetchTermsHash(prefetcher);
            }
        }
    }

    private static List<RoundPledges> listUndecidedPledges(List<@Nullable Participation> rounds) {
        List<RoundPledges> pledges = new ArrayList<>(rounds.size());
        for (Participation round : rounds) {
            if (round != null && round.getOutcome() == null) {
                pledges.add(round.getPledges());
            }
        }
        return pledges;
    }
}
