package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.EnergyBalance;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import java.util.List;

/** A scenario in which one resource is pledged to a series of rounds. */
abstract class ResourceScenario extends Scenario {
    static final String BATTERY = "east:battery";
    static final long CAPACITY_KW = 40;

    private static final long OPEN_MILLIS = 1_000;

    private int roundCount;

    ResourceScenario(Rules initialRules, EscrowLimits limits) {
        super(initialRules, limits);
    }

    static ResourceTerms.Builder createTerms(EnergyBudget.Builder... budgets) {
        ResourceTerms.Builder terms = createResourceTerms(CAPACITY_KW);
        List.of(budgets).forEach(terms::addEnergyBudgets);
        return terms;
    }

    /** Returns the default instance unless the put is refused. */
    ApiError tryPut(Caller caller, ResourceTerms.Builder terms) {
        return getRefusal(federation.execute("east", caller, Requests.createPut(BATTERY, terms)));
    }

    void putAccepted(Caller caller, ResourceTerms.Builder terms) {
        assertThat(tryPut(caller, terms).getMessage()).isEmpty();
    }

    /** Opens a round that closes after {@code openMillis}, and returns its id. */
    String openRound(Window window, long openMillis) {
        String roundId = "home:round-" + roundCount++;
        openRound(
                roundId,
                createRoundTerms(1).setWindow(window).setDeadlineMillis(federation.getTimeMillis() + openMillis));
        return roundId;
    }

    /** Pledges to a new round and lets it close. Returns the default instance unless the pledge is refused. */
    ApiError tryCommit(Window window, PledgeTerms.Builder terms) {
        String roundId = openRound(window, OPEN_MILLIS);
        CommandResult result = submitPledge(roundId, "pledge-" + roundCount, terms);
        federation.runFor(2 * OPEN_MILLIS);
        ApiError refusal = getRefusal(result);
        assertThat(getRound(roundId).getCommittedKw())
                .isEqualTo(refusal.getMessage().isEmpty() ? terms.getKw() : 0);
        return refusal;
    }

    ApiError tryCommit(Window window, long kw) {
        return tryCommit(window, createFirm(BATTERY, kw));
    }

    void commitPower(Window window, long kw) {
        assertThat(tryCommit(window, kw).getMessage()).isEmpty();
    }

    List<Long> listRemainingKwh() {
        return getResource(BATTERY).getEnergyBalancesList().stream()
                .map(EnergyBalance::getRemainingKwh)
                .toList();
    }
}
