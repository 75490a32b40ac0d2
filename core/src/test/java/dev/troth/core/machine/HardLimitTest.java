package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HardLimitTest extends ContingencyScenario {
    @Test
    void refusesAPledgeWithTheLimitThatItBreaks() {
        putResource("east:plant", createResourceTerms(500).setZone("north"));
        putResource("west:plant", createResourceTerms(500).setZone("south"));
        openRound(ROUND, createRoundTerms(50).setMaxKw(60).setMaxPricePerMwh(0).addZones("north"));

        assertThat(submit(createFirm("east:plant", 400))).startsWith("kw=400 exceeds the round's max_kw=60");
        assertThat(submit(createFirm("east:plant", 50).setPricePerMwh(1)))
                .isEqualTo("price_per_mwh=1 exceeds the round's max_price_per_mwh=0");
        assertThat(submit(createFirm("west:plant", 50)))
                .isEqualTo("resource=west:plant has zone=south, but the round's zones are north");
        submitAccepted(ROUND, "pledge", createFirm("east:plant", 400).setMinKw(10));
        federation.runUntil(DEADLINE + 300);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(60);
    }

    @Test
    void abortsIfNoSelectionFitsTheMaximum() {
        putResources(100, "east:plant", "west:plant");
        openRound(ROUND, createRoundTerms(50).setMaxKw(60));
        submitAccepted(ROUND, "pledge", createFirm("east:plant", 40));
        submitAccepted(ROUND, "pledge", createShared("west:plant", 40));

        federation.runUntil(DEADLINE + 300);

        assertThat(getRound(ROUND))
                .returns(ABORT_REASON_TARGET_NOT_MET, Round::getAbortReason)
                .returns(80L, Round::getSmallestSelectionKw);
    }

    @Test
    void prefersTheSharedPledgeThatFitsTheMaximumToItsCheaperSibling() {
        putResources(55, "east:plant", "west:plant");
        openRound(ROUND, createRoundTerms(50).setMaxKw(60));
        submitAccepted(ROUND, "firm", createFirm("east:plant", 40));
        submitAccepted(ROUND, "cheap", createShared("west:plant", 40));
        submitAccepted(ROUND, "small", createShared("west:plant", 15).setPricePerMwh(9));

        openRound("home:earlier", createRoundTerms(15).setDeadlineMillis(DEADLINE - 2_000));
        submitAccepted("home:earlier", "earlier", createShared("west:plant", 15));

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(55);
        // The round would not call it even if it fitted, so it need not wait for the owner to confirm that it does not.
        assertThat(getPledge("west:cheap").getDisposition())
                .isEqualTo(usesPools() ? DISPOSITION_SURPLUS : DISPOSITION_CAPACITY_TAKEN);
    }

    @Test
    void namesTheInvalidOption() {
        Map<String, RoundTerms.Builder> termsByField = Map.of(
                "standby_kw", createRoundTerms(50).setStandbyKw(1),
                "max_kw", createRoundTerms(50).setCapKw(60).setMaxKw(59),
                "required_kw must", createRoundTerms(50).setRequiredKw(51),
                "required_kw applies", createRoundTerms(50).setRequiredKw(50).setDeadlineMillis(WINDOW_START - 30_000),
                "acknowledge_within", createRoundTerms(50).setAcknowledgeWithinMillis(999),
                "max_price_per_mwh", createRoundTerms(50).setMaxPricePerMwh(Long.MIN_VALUE),
                "zones[0]", createRoundTerms(50).addZones("far north"));

        termsByField.forEach((field, terms) -> assertThat(
                        getRefusal(federation.execute("home", OPERATOR, createOpen(ROUND, terms)))
                                .getMessage())
                .startsWith(field));
    }

    @Test
    void refusesAnOptionThatAMemberOfTheAudienceLacks() {
        var mixed = new TestFederation(1, Rules.VERSION_3, "home", "east");
        mixed.getOrganization("home").rules = Rules.NEWEST;

        CommandResult result = mixed.execute(
                "home",
                OPERATOR,
                createOpen(ROUND, createRoundTerms(50).setMaxKw(60).addAudience("east")));

        assertThat(getRefusal(result).getMessage())
                .isEqualTo("max_kw needs rules version 4 in the whole audience; upgrade or leave out east");
    }

    private String submit(PledgeTerms.Builder terms) {
        return getRefusal(submitPledge(ROUND, "pledge", terms)).getMessage();
    }
}
