package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.ApiError;
import dev.troth.proto.Window;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Rounds whose window ends soon after their deadline. East's clock is 1.5 s ahead of the home's. */
class ShortWindowTest extends Scenario {
    private static final String ROUND = "home:peak";

    ShortWindowTest() {
        super(Rules.VERSION_2);
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_2", "VERSION_3"})
    void ownerRefusesAPledgeWhoseOutcomeCouldArriveAfterTheWindow(Rules homeRules) {
        openRoundWithHomePledge(homeRules, Rules.NEWEST, 5_000, 80);

        ApiError refusal = getRefusal(submitPledge(ROUND, "p", createFirm("east:plant", 40)));

        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
        assertThat(refusal.getMessage()).contains("must end more than 5000 ms after deadline=");
    }

    @ParameterizedTest
    @CsvSource({
        "VERSION_2, 200, false",
        "VERSION_2, 1500, false",
        "VERSION_2, 5000, false",
        "VERSION_2, 5100, true",
        "VERSION_3, 5001, false",
        "VERSION_3, 5100, true"
    })
    void homeKeepsTheWholeMarginForAnotherOrganization(Rules ownerRules, long spanMillis, boolean isFinalized) {
        openRoundWithHomePledge(Rules.NEWEST, ownerRules, spanMillis, 80);
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));

        federation.runUntil(DEADLINE + 60_000);

        assertThat(List.of("home:p", "east:p")).allMatch(id -> getPledge(id).getEffectIssued() == isFinalized);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(isFinalized ? ROUND_STATUS_FINALIZED : ROUND_STATUS_ABORTED);
    }

    @Test
    void finalizesAShortRoundWithOnlyTheHomesPledges() {
        openRoundWithHomePledge(Rules.NEWEST, Rules.NEWEST, 200, 40);

        federation.runUntil(DEADLINE);

        assertThat(getPledge("home:p").getEffectIssued()).isTrue();
    }

    /** Expected failure: both organizations should issue an effect, or neither. */
    @Test
    @Tag("known-issue")
    void homeOfVersion2FinalizesTooLateForItsOutcomeToArrive() {
        openRoundWithHomePledge(Rules.VERSION_2, Rules.NEWEST, 20_000, 80);
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        federation.pause("east", DEADLINE + 19_000);

        federation.runUntil(DEADLINE + 60_000);

        assertThat(getRound("east", ROUND).getCommittedKw()).isEqualTo(80);
        assertThat(listEffects("home")).hasSize(1);
        assertThat(listEffects("east")).isEmpty();
    }

    /** @param spanMillis from the deadline to the window's end */
    private void openRoundWithHomePledge(Rules homeRules, Rules ownerRules, long spanMillis, long targetKw) {
        federation.getOrganization("home").rules = homeRules;
        federation.getOrganization("east").rules = ownerRules;
        federation.getOrganization("east").clockOffsetMillis = 1_500;
        runBeforeHomeHasVersion5(() -> {
            federation.storeCheckpoints();
            putResources(40, "home:plant", "east:plant");
            openRound(
                    ROUND,
                    createRoundTerms(targetKw)
                            .setWindow(
                                    Window.newBuilder().setStartMillis(DEADLINE).setEndMillis(DEADLINE + spanMillis)));
        });
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
    }
}
