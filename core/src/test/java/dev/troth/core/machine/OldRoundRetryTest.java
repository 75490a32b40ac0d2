package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Condition;
import dev.troth.proto.Effect;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** North has not upgraded. East's first pledge takes the lock, and can hold only with the second, which it excludes. */
@ParameterizedClass
@EnumSource(names = {"VERSION_1", "VERSION_2"})
class OldRoundRetryTest extends Scenario {
    private static final String ROUND = "home:peak";

    OldRoundRetryTest(Rules roundRules) {
        super(roundRules);
    }

    @Test
    void retriesThePledgeIfItsOwnerAndTheHomeHaveUpgraded() throws VerificationException {
        closeRound("home", "east");

        assertThat(listEffects("east")).extracting(Effect::getId).containsExactly("east:unconditional");
    }

    /** Expected failure: the unconditional pledge fits and meets the target. Neither side may get an invalid message. */
    @ParameterizedTest
    @ValueSource(strings = {"home", "east"})
    @Tag("known-issue")
    void abortsBesideFreeCapacityIfOnlyOneHasUpgraded(String upgradedId) throws VerificationException {
        closeRound(upgradedId);

        assertThat(getPledge("east:unconditional").getDisposition()).isEqualTo(DISPOSITION_CAPACITY_TAKEN);
        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
    }

    private void closeRound(String... upgradedIds) throws VerificationException {
        for (String id : upgradedIds) {
            federation.getOrganization(id).rules = Rules.NEWEST;
        }
        runBeforeHomeHasVersion5(() -> {
            putResources(100, "east:plant");
            openRound(ROUND, createRoundTerms(40));
        });
        submitAccepted(
                ROUND,
                "conditional",
                createShared("east:plant", 60)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(100)));
        submitAccepted(ROUND, "unconditional", createShared("east:plant", 40));
        putResources(60, "east:plant");
        federation.runUntil(DEADLINE + 60_000);

        assertThat(getRound(ROUND).getRulesVersion()).isEqualTo(initialRules.getVersion());
        Promises.checkAll(federation);
    }
}
