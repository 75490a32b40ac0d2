package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.home.day.DayTask;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.DayProposal;
import dev.troth.proto.Effect;
import dev.troth.proto.GapShare;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DayClosingTest extends DayScenario {
    /** A cheap block for both intervals, and two dear single intervals. */
    private void openDay(RoundTerms.Builder terms) {
        putResources(100, "east:factory", "west:plant");
        openRound(ROUND, terms);
        submitAccepted(ROUND, "run", createBid("east:factory", 100, 1, 3, 10));
        submitAccepted(ROUND, "first", createBid("west:plant", 100, 1, 2, 30).setMinKw(1));
        submitAccepted(ROUND, "second", createBid("west:plant", 100, 2, 3, 30).setMinKw(1));
    }

    @Test
    void givesEachCalledPledgeAnEffectWithItsOwnWindow() {
        openDay(createDayTerms(150, 100));
        federation.runUntil(DEADLINE + 2_000);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);

        submitProposal(createProposal(30, 100, 50, 0));

        assertThat(listEffects())
                .extracting(Effect::getId, Effect::getKw, Effect::getWindow)
                .containsExactlyInAnyOrder(
                        tuple("east:run", 100L, createWindow(1, 3)), tuple("west:first", 50L, createWindow(1, 2)));
        assertThat(getPledge("west:second").getDisposition()).isEqualTo(DISPOSITION_SURPLUS);
        for (String organizationId : List.of("home", "east", "north")) {
            Round round = getRound(organizationId, ROUND);
            assertThat(round.getTerms().getTargetKw()).isEqualTo(150);
            assertThat(round.getCommittedKw()).isEqualTo(150);
            assertThat(round.getDay().getCommittedKwList()).containsExactly(150L, 100L);
            assertThat(round.getDay().getCost()).isEqualTo("3500");
            assertThat(round.getDay().getLowerBound()).isEqualTo("3500");
        }
    }

    @Test
    void takesTheBaselineIfTheProposalIsDearer() {
        openDay(createDayTerms(100, 100));

        decideDay(0, 100, 100);

        assertThat(listEffects()).extracting(Effect::getId).containsExactly("east:run");
        assertThat(getRound(ROUND).getDay().getCost()).isEqualTo("2000");
        assertThat(getRound(ROUND).getDay().getGapSharesList())
                .extracting(GapShare::getOrganization, GapShare::getCost)
                .containsExactly(tuple("east", "2000"));
    }

    @Test
    void rejectsAnInvalidProposalAndTakesTheNext() {
        openDay(createDayTerms(150, 100));

        submitProposal(createProposal(0, 100, 49, 0));
        submitProposal(createProposal(1));

        assertThat(federation.getOwner(ROUND).listRoundEvents(ROUND))
                .map(event -> event.getRound().getDayProposalRejected())
                .filteredOn(reason -> !reason.isEmpty())
                .hasSize(2)
                .first()
                .asString()
                .startsWith("interval 0 has 149 kW");
        assertThat(listEffects()).isEmpty();
        decideDay(100, 50, 0);
    }

    @Test
    void takesTheBaselineOnlyAfterTheTimeout() {
        openDay(createDayTerms(150, 100));
        federation.execute("home", SOLVER, getTask().createSearchEnd(false));
        federation.runUntil(DEADLINE + DayTask.SEARCH_TIMEOUT_MILLIS);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);

        federation.execute("home", SOLVER, getTask().createSearchEnd(false));
        federation.runFor(3 * REPLY_MILLIS);

        assertThat(getRound("north", ROUND).getDay().getSearchLimited()).isTrue();
        assertThat(getRound(ROUND).getDay().getCommittedKwList()).containsExactly(150L, 100L);
    }

    @Test
    void abortsEveryIntervalIfOneIsProvenShort() {
        openDay(createDayTerms(0, 230));

        submitProposal(
                createProposal(0).setPrices(createProposal(0).getPricesBuilder().setIntervalPrices(1, 1)));

        Round round = getRound("east", ROUND);
        assertThat(round.getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
        assertThat(round.getShortfallKw()).isEqualTo(30);
        assertThat(round.getSearchLimited()).isFalse();
        assertThat(listEffects()).isEmpty();
    }

    @Test
    void listsAPricedShortfall() {
        RoundTerms.Builder terms = createDayTerms(100, 230);
        terms.getIntervalsBuilder().getShortfallBuilder().setPricePerMwh(1_000);
        openDay(terms);

        decideDay(100, 0, 100);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:run", "west:second");

        assertThat(getRound("west", ROUND).getDay().getShortfalls(0).getShortfallKw())
                .isEqualTo(30);
        federation.runUntil(getMillis(2));
        assertThat(listWarnings()).isEmpty();
    }

    @Test
    void expiresAtTheEndOfTheFirstInterval() {
        openDay(createDayTerms(100, 100));
        DayProposal.Builder proposal = createProposal(0, 100, 0, 0);
        federation.pause("home", getMillis(2) - 4_000);
        federation.runUntil(getMillis(2) - 4_000);

        submitProposal(proposal);
        federation.runUntil(getMillis(2));

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_EXPIRED);
    }

    @Test
    void keepsAnOwnerThroughAShortOutageByDefault() {
        openDay(createDayTerms(100, 100));
        federation.isolate("east", DEADLINE + 20_000);
        submitProposal(createProposal(0, 100, 0, 0));

        federation.runUntil(DEADLINE + 25_000);

        assertThat(getPledge("east:run").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @Test
    void solvesAgainWithoutAnOverdueOwner() {
        openDay(createDayTerms(100, 100).setGraceMillis(3_000));
        federation.isolate("east", DEADLINE + 60_000);
        submitProposal(createProposal(0, 100, 0, 0));
        federation.runUntil(DEADLINE + 4_000);
        assertThat(getTask().attempt()).isEqualTo(2);

        decideDay(0, 100, 100);
        federation.runUntil(DEADLINE + 61_000);

        assertThat(getPledge("east:run").getDisposition()).isEqualTo(DISPOSITION_UNCONFIRMED);
    }

    @Test
    void waitsForAnOverdueOwnerThatItNeeds() {
        openDay(createDayTerms(150, 100).setGraceMillis(3_000));
        federation.isolate("east", DEADLINE + 60_000);
        submitProposal(createProposal(0, 100, 50, 0));
        federation.runUntil(DEADLINE + 4_000);
        submitProposal(createProposal(1));
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
        assertThat(getRound(ROUND).getWaitingForList()).containsExactly("east");

        federation.runUntil(DEADLINE + 61_000);

        assertThat(getTask().attempt()).isEqualTo(3);
        decideDay(100, 50, 0);
    }

    @Test
    void stopsWaitingForAnOwnerThatIsRetired() {
        openDay(createDayTerms(150, 100).setGraceMillis(3_000));
        federation.isolate("east", DEADLINE + 60_000);
        submitProposal(createProposal(0, 100, 50, 0));
        federation.runUntil(DEADLINE + 4_000);
        submitProposal(createProposal(1));

        federation.execute("home", ADMIN, Requests.createRetire("east"));
        federation.runFor(REPLY_MILLIS);
        submitProposal(createProposal(1));

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
    }

    @Test
    void solvesAgainOnlyIfACalledPledgeIsDeclined() {
        openDay(createDayTerms(100, 0));
        DayProposal.Builder proposal = createProposal(0, 100, 0, 0);
        respond(EFFECT_RESPONSE_DECLINED, "east:run");
        submitProposal(proposal);
        assertThat(getTask().attempt()).isEqualTo(2);

        proposal = createProposal(0, 0, 100, 0);
        respond(EFFECT_RESPONSE_DECLINED, "west:second");
        submitProposal(proposal);

        assertThat(getRound(ROUND).getPledgesList())
                .extracting(pledge -> pledge.getDisposition())
                .containsExactly(DISPOSITION_DECLINED, DISPOSITION_COMMITTED, DISPOSITION_DECLINED);
    }

    @Test
    void refusesALineOutsideTheAudience() {
        RoundTerms.Builder terms = createDayTerms(100, 100).addAudience("east");
        terms.addZoneLimitsBuilder().setZone("line-7").setResource("west:line");

        CommandResult result = federation.execute("home", OPERATOR, Requests.createOpen(ROUND, terms));

        assertThat(getRefusal(result).getMessage()).startsWith("zone_limits[0].resource=west:line must belong");
    }

    @Test
    void ignoresOutdatedCommandsAndRefusesAnOperators() {
        openDay(createDayTerms(100, 100));
        DayTask task = getTask();
        Command proposal = task.createProposal(createProposal(0, 100, 0, 0).build());
        assertThat(getRefusal(federation.execute("home", ADMIN, proposal)).getCode())
                .isEqualTo(ERROR_CODE_PERMISSION_DENIED);

        federation.executeCommands("home", SOLVER, List.of(proposal, proposal, task.createSearchEnd(false)));

        assertThat(getTask().proposalCount()).isEqualTo(1);
        assertThat(getTask().isSearchEnded()).isFalse();
        federation.execute("home", OPERATOR, createCancel(ROUND));
    }

    @Test
    void namesTheIntervalInWhichAConditionIsFalse() {
        openDay(createDayTerms(150, 100));
        putResources(10, "north:pump");
        submitAccepted(
                ROUND,
                "pump",
                createBid("north:pump", 10, 1, 3, 1)
                        .setCondition(Condition.newBuilder().setRequiresResource("west:plant")));

        decideDay(100, 50, 0, 0);

        assertThat(getPledge("north:pump").getDisposition()).isEqualTo(DISPOSITION_CONDITION_UNMET);
        assertThat(getPledge("north:pump").getReason())
                .isEqualTo("requires_resource: no pledge on west:plant holds in interval 1");
    }

    @Test
    void judgesADelayedOutcomeByEachPledgesWindow() {
        openDay(createDayTerms(200, 200).setConfirmFirmPledges(false));
        federation.isolate("west", getMillis(2));

        decideDay(100, 100, 100);
        federation.runUntil(getMillis(2) + 1_000);

        assertThat(getPledge("west:first").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_EXPIRED);
        assertThat(listEffects("west")).extracting(Effect::getId).containsExactly("west:second");
    }

    @Test
    void keepsAnOrdinaryRoundWithinItsZoneLimits() {
        putResource("east:north-plant", createResourceTerms(80).setZone("a").addZones("line-7"));
        putResources(80, "west:plant");
        openRound(ROUND, createOrdinaryTerms(80).addZoneLimits(createLimit("line-7", 50)));
        submitAccepted(ROUND, "cheap", createFirm("east:north-plant", 80).setMinKw(1));
        submitAccepted(ROUND, "dear", createFirm("west:plant", 40).setPricePerMwh(90));

        submitProposal(createProposal(0, 80, 0));
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
        decideDay(50, 40);

        assertThat(listEffects()).extracting(Effect::getKw).containsExactlyInAnyOrder(50L, 40L);
        assertThat(getRound(ROUND).hasDay()).isFalse();
    }

    @Test
    void abortsWithoutAProofOnlyIfTheSolverHasEnded() {
        putResources(60, "east:plant", "west:plant");
        openRound(ROUND, createOrdinaryTerms(80).setMaxKw(100).addZoneLimits(createLimit("line-7", 50)));
        submitAccepted(ROUND, "east", createFirm("east:plant", 60));
        submitAccepted(ROUND, "west", createFirm("west:plant", 60));
        federation.runUntil(DEADLINE + DayTask.SEARCH_TIMEOUT_MILLIS);
        federation.execute("home", SOLVER, getTask().createSearchEnd(false));
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);

        submitProposal(createProposal(0).clearPrices());

        assertThat(getRound("east", ROUND).getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
        assertThat(getRound("east", ROUND).getSearchLimited()).isTrue();
    }
}
