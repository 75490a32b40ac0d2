package dev.troth.checker;

import static dev.troth.checker.Check.NO_AVOIDABLE_ABORT;

import dev.troth.proto.Disposition;
import dev.troth.proto.Offer;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Vote;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Judges a decision of versions 1 to 3 by the votes that the home had logged. */
final class VoteSelectionChecker implements SelectionChecker {
    private final RoundModel round;
    private final RoundTerms terms;
    private final RoundSolver solver;
    private final List<Offer> offers;
    private final Violations violations;

    VoteSelectionChecker(RoundModel round, Violations violations) {
        this.round = round;
        this.terms = round.terms;
        this.solver = round.getSolver();
        this.offers = solver.offers;
        this.violations = violations;
    }

    @Override
    public boolean justifiesShortfall(RoundDecided decision) {
        OutcomeSummary summary = decision.getSummary();
        checkRetries();
        long possibleKw = solver.conditions.getTotalKw(solver.solveOffered(pledge -> pledge.vote != Vote.VOTE_TAKEN));
        return possibleKw < terms.getTargetKw() && summary.getShortfallKw() == terms.getTargetKw() - possibleKw;
    }

    @Override
    public Predicate<HomePledge> matchUnattainable() {
        return this::isTaken;
    }

    @Override
    public Selection checkSelection(OutcomeSummary summary, long timeMillis) {
        checkRetries();
        BitSet holding = solver.solveOffered(pledge -> pledge.disposition != Disposition.DISPOSITION_CAPACITY_TAKEN
                && pledge.disposition != Disposition.DISPOSITION_UNCONFIRMED);
        boolean graceElapsed = round.graceElapsed
                || timeMillis >= round.getWaitEndMillis(round.graceStartMillis, /* isForSharedVote= */ true);
        Predicate<HomePledge> hasValidDisposition = pledge -> {
            boolean holds = holding.get(pledge.number - 1);
            return switch (pledge.disposition) {
                case DISPOSITION_COMMITTED -> holds && (!pledge.shared || pledge.vote == Vote.VOTE_READY);
                case DISPOSITION_SURPLUS -> holds && terms.getCapKw() != 0;
                case DISPOSITION_CONDITION_UNMET -> !holds && !pledge.withdrawn;
                case DISPOSITION_CAPACITY_TAKEN -> isTaken(pledge);
                case DISPOSITION_UNCONFIRMED ->
                    graceElapsed && pledge.shared && !pledge.withdrawn && pledge.vote != Vote.VOTE_READY;
                case DISPOSITION_WITHDRAWN -> pledge.withdrawn;
                case DISPOSITION_DECLINED -> pledge.leftOut;
                default -> false;
            };
        };
        return new Selection(holding, hasValidDisposition, /* awaitsOwner= */ true);
    }

    /** The lock of a pledge that cannot hold must not exclude another pledge of the same round. */
    private void checkRetries() {
        Predicate<HomePledge> isRetryable = pledge -> isTaken(pledge) && pledge.attainableKw > 0 && !pledge.retried;
        if (round.pledges.stream().noneMatch(isRetryable)) {
            return;
        }
        Map<String, Long> possibleKwByResource = solver.solveOffered(pledge -> !isTaken(pledge)).stream()
                .mapToObj(index -> offers.get(index).getTerms())
                .filter(Terms::isShared)
                .collect(Collectors.groupingBy(PledgeTerms::getResource, Collectors.summingLong(PledgeTerms::getKw)));
        Predicate<HomePledge> fits = isRetryable.and(pledge -> {
            PledgeTerms offered = offers.get(pledge.number - 1).getTerms();
            return offered.getKw() + possibleKwByResource.getOrDefault(offered.getResource(), 0L)
                    <= pledge.attainableKw;
        });
        if (solver.solveOffered(fits.or(pledge -> !isTaken(pledge))).intersects(solver.select(fits))) {
            violations.add(NO_AVOIDABLE_ABORT, "round %s did not ask again for a pledge that fits and holds", round.id);
        }
    }

    private boolean isTaken(HomePledge pledge) {
        return pledge.shared && pledge.vote == Vote.VOTE_TAKEN;
    }
}
