package dev.troth.audit.explain;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.troth.audit.PledgeOutcome;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.MarketDay;
import dev.troth.core.validation.RoundOptions;
import dev.troth.proto.DayFindings;
import dev.troth.proto.DayProposal;
import dev.troth.proto.DayResult;
import dev.troth.proto.Disposition;
import dev.troth.proto.GapShare;
import dev.troth.proto.Offer;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.OrganizationFinding;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import dev.troth.solver.DayExplainer;
import dev.troth.solver.DaySolver;
import dev.troth.solver.SolverOptions;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Judges a finalized day with prices and a selection of its own. The home chose the logged ones, and could hide a bias toward
 * its own pledges in both.
 */
public final class DayAudit {
    /** Without a clock, the result depends only on the bundle and the release. */
    private static final SolverOptions OPTIONS = SolverOptions.DEFAULT.withClock(() -> 0);

    private static final Pattern GROUP_MEMBER = Pattern.compile("^pledge ([0-9]+)(?= of group )");

    private final DayVerifier verifier;
    private final long[] calledKw;

    /** @param calledKw the decision's amounts, without later calls of standby */
    DayAudit(DayVerifier verifier, long[] calledKw) {
        this.verifier = verifier;
        this.calledKw = calledKw;
    }

    /** Returns {@code explanation} unchanged unless the round is finalized, and has intervals or zone limits. */
    public static RoundExplanation addFindings(VerifiedRound round, RoundExplanation explanation) {
        RoundDecided decision = round.findDecision();
        RoundTerms terms = explanation.getTerms();
        if (decision == null
                || decision.getSummary().getStatus() != RoundStatus.ROUND_STATUS_FINALIZED
                || !RoundOptions.needsSolver(terms)) {
            return explanation;
        }
        List<Offer> offers = round.events().stream()
                .map(certified -> certified.event().getRound().getOfferAnswered())
                .filter(OfferAnswered::hasNumber)
                .map(OfferAnswered::getOffer)
                .toList();
        DayAudit audit = restoreDecision(terms, offers, decision);
        var explainer = new DayExplainer(audit.verifier, audit.calledKw, OPTIONS);
        RoundExplanation.Builder result = explanation.toBuilder();
        List<PledgeExplanation.Builder> accepted = result.getPledgesBuilderList().stream()
                .filter(pledge -> !pledge.hasRefusal())
                .toList();
        for (int index = 0; index < accepted.size(); index++) {
            addCause(accepted.get(index), explainer.explainPledge(index), accepted);
        }
        if (terms.hasIntervals()) {
            result.setDayFindings(audit.createFindings(explainer, Identifiers.getOrganizationId(round.roundId())));
        }
        return result.build();
    }

    DayFindings createFindings(DayExplainer explainer, String homeId) {
        DayResult result = explainer.getResult();
        BitSet excluded = verifier.copyLive();
        excluded.andNot(verifier.copyCallable());
        var findings = DayFindings.newBuilder()
                .setResult(result)
                .addAllExcludedOrganizations(excluded.stream()
                        .mapToObj(verifier.getDay()::getOrganizationId)
                        .distinct()
                        .sorted()
                        .toList());
        for (int interval = 0; interval < verifier.getDay().getTerms().getIntervalCount(); interval++) {
            findings.addIntervalPrices(Math.round(explainer.getIntervalPrice(interval)));
        }
        long[] cheapestKw = findCheapestSelection();
        findings.setCheapestCost(verifier.computeCost(cheapestKw).toString());
        Map<String, BigInteger> cheapestPayments = sumPayments(cheapestKw);
        Map<String, String> shares = result.getGapSharesList().stream()
                .collect(Collectors.toMap(GapShare::getOrganization, GapShare::getCost));
        sumPayments(calledKw)
                .forEach((id, payment) -> findings.addOrganizationsBuilder()
                        .setOrganization(id)
                        .setPayment(payment.toString())
                        .setCheapestPayment(
                                requireNonNull(cheapestPayments.get(id)).toString())
                        .setGapShare(shares.getOrDefault(id, "0")));
        return findings.setHomeFavored(findings.getOrganizationsList().stream()
                        .anyMatch(own -> own.getOrganization().equals(homeId) && isFavored(own, findings)))
                .build();
    }

    /** A large share alone proves nothing, because indivisible pledges leave a gap that no selection closes. */
    private static boolean isFavored(OrganizationFinding own, DayFindings.Builder findings) {
        var cost = new BigInteger(findings.getResult().getCost());
        BigInteger excessCost = cost.subtract(new BigInteger(findings.getCheapestCost()));
        // An honest solver stops at this gap.
        return excessCost.doubleValue() > OPTIONS.targetGap() * cost.abs().doubleValue()
                && new BigInteger(own.getGapShare()).shiftLeft(1).compareTo(excessCost) >= 0
                && new BigInteger(own.getPayment())
                                .subtract(new BigInteger(own.getCheapestPayment()))
                                .compareTo(excessCost)
                        >= 0;
    }

    /** Returns the decision's amounts if the solver finds no cheaper ones. */
    private long[] findCheapestSelection() {
        DayProposal proposal = DaySolver.solveDay(verifier, OPTIONS);
        if (proposal == null || proposal.getCalledKwCount() == 0) {
            return calledKw;
        }
        long[] foundKw = Longs.toArray(proposal.getCalledKwList());
        return verifier.computeCost(foundKw).compareTo(verifier.computeCost(calledKw)) < 0 ? foundKw : calledKw;
    }

    private Map<String, BigInteger> sumPayments(long[] amountsKw) {
        MarketDay day = verifier.getDay();
        Map<String, BigInteger> payments = new TreeMap<>();
        for (int index = 0; index < amountsKw.length; index++) {
            BigInteger payment = BigInteger.valueOf(amountsKw[index] * day.getLength(index))
                    .multiply(BigInteger.valueOf(day.getPrice(index)));
            payments.merge(day.getOrganizationId(index), payment, BigInteger::add);
        }
        return payments;
    }

    private static DayAudit restoreDecision(RoundTerms terms, List<Offer> offers, RoundDecided decision) {
        var live = new BitSet();
        var callable = new BitSet();
        long[] calledKw = new long[offers.size()];
        for (PledgeOutcome outcome : PledgeOutcome.listAll(decision.getDispositions())) {
            int index = outcome.number() - 1;
            Disposition disposition = outcome.disposition();
            live.set(index, disposition != Disposition.DISPOSITION_WITHDRAWN);
            callable.set(
                    index,
                    live.get(index)
                            && disposition != Disposition.DISPOSITION_DECLINED
                            && disposition != Disposition.DISPOSITION_UNCONFIRMED);
            calledKw[index] =
                    outcome.getCommittedKw(offers.get(index).getTerms().getKw());
        }
        return new DayAudit(new DayVerifier(MarketDay.fromOffers(terms, offers.stream()), live, callable), calledKw);
    }

    private static void addCause(
            PledgeExplanation.Builder pledge,
            DayExplainer.Explanation cause,
            List<PledgeExplanation.Builder> accepted) {
        if (cause.cause() != DayExplainer.Cause.CALLED
                && cause.cause() != DayExplainer.Cause.WITHDRAWN
                && cause.cause() != DayExplainer.Cause.EXCLUDED) {
            // The explainer knows a pledge only by its number.
            String message = GROUP_MEMBER
                    .matcher(cause.message())
                    .replaceFirst(number -> "pledge "
                            + accepted.get(Integer.parseInt(number.group(1)) - 1)
                                    .getId());
            pledge.setDayCause(cause.cause().name())
                    .setReason(pledge.getReason() + "; at the audit's prices, " + message);
        }
    }
}
