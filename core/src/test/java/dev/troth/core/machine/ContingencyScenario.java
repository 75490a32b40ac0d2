package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Condition;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;

/** An evening peak of 800 kW: a smelter, a hydro plant that requires the whole target, a battery, and two dearer plants. */
abstract class ContingencyScenario extends Scenario {
    static final String ROUND = "home:peak";
    static final long WINDOW_START = START + HOUR;

    static RoundTerms.Builder createCappedTerms() {
        return createRoundTerms(800).setCapKw(800);
    }

    /** Commits the first three plants. */
    void decideRound(RoundTerms.Builder terms, PledgeTerms.Builder peaker) {
        putResources(500, "east:smelter", "east:hydro", "west:battery", "north:peaker", "west:diesel");
        openRound(ROUND, terms);
        submitAccepted(ROUND, "smelter", createFirm("east:smelter", 400));
        submitAccepted(
                ROUND,
                "hydro",
                createFirm("east:hydro", 200)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(800)));
        submitAccepted(ROUND, "battery", createShared("west:battery", 200));
        submitAccepted(ROUND, "peaker", peaker.setPricePerMwh(90).setStandby(true));
        submitAccepted(
                ROUND,
                "diesel",
                createFirm("west:diesel", 250).setPricePerMwh(200).setStandby(true));
        federation.runUntil(DEADLINE + 300);
        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(800);
    }

    void decideRound(RoundTerms.Builder terms) {
        decideRound(terms, createShared("north:peaker", 450));
    }

    void respond(EffectResponse response, String... effectIds) {
        for (String effectId : effectIds) {
            assertThat(getRefusal(federation.execute(
                                    Identifiers.getOrganizationId(effectId), AGENT, createResponse(effectId, response)))
                            .getMessage())
                    .isEmpty();
        }
        federation.runFor(REPLY_MILLIS);
    }

    void acknowledgeCommitted() {
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:smelter", "east:hydro", "west:battery");
    }

    List<EffectNotice> listNotices() {
        return federation.getOrganizations().stream()
                .flatMap(organization -> organization.notices.stream())
                .toList();
    }

    @AfterEach
    void checkHistory() {
        Promises.checkTimersEnd(federation);
        assertThat(Promises.checkHistory(federation, UnaryOperator.identity()).violations())
                .isEmpty();
        federation.getOrganizations().forEach(Promises::checkNothingIsHeld);
    }
}
