package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.getRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An admin last put the ceiling under rules version 2, and an agent has lowered the limits since. */
class OldCeilingTest extends ResourceScenario {
    OldCeilingTest() {
        super(Rules.VERSION_2, EscrowLimits.DEFAULT);
    }

    @ParameterizedTest
    @CsvSource({"false, ERROR_CODE_UNSPECIFIED", "true, ERROR_CODE_INVALID_STATE"})
    void acceptsAPutAtVersion0OnlyAsARepeatOfTheCreation(boolean wasChanged, ErrorCode expectedCode) {
        if (wasChanged) {
            putAccepted(ADMIN, createTerms().setCapacityKw(20));
        }
        putAccepted(ADMIN, createTerms());
        federation.getOrganization("east").rules = Rules.NEWEST;
        putAccepted(AGENT, createTerms().setCapacityKw(10));
        Command.Builder put = createPut(BATTERY, createTerms()).toBuilder();
        put.getPutResourceBuilder().setIfVersion(0);

        assertThat(getRefusal(federation.execute("east", ADMIN, put.build())).getCode())
                .isEqualTo(expectedCode);
        assertThat(getResource(BATTERY).getTerms().getCapacityKw()).isEqualTo(10);
    }
}
