package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OfferPressureTest extends FlowScenario {
    OfferPressureTest() {
        super(Rules.NEWEST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"home", "east"})
    void keepsMemoryForSmallPledgesAndThenForOtherSubjects(String ownerId) {
        openRoundsAtSmallHome();
        Supplier<Command> small = () -> createSubmit("home:second", createName(), createFirm(ownerId + ":plant", 1));
        Supplier<Command> large = () -> createSubmit("home:second", createName(), createLargeTerms(ownerId));

        fillHome(ownerId);
        federation.storeCheckpoints();
        assertThat(countAdmitted(ownerId, AGENT, 1, large)).isZero();
        assertThat(countAdmitted(ownerId, Requests.ADMIN, 1, large)).isOne();

        assertThat(repeatUntilRefused(ownerId, AGENT, 100, small)).isGreaterThan(500);
        assertThat(countAdmitted(ownerId, AGENT, 1, small)).isZero();
        assertThat(countAdmitted(ownerId, Requests.ADMIN, 1, large)).isZero();
        assertThat(countAdmitted(ownerId, Requests.ADMIN, 100, small)).isEqualTo(100);

        federation.execute("home", OPERATOR, createCancel("home:first"));
        federation.runFor(2 * REPLY_MILLIS);
        assertThat(countAdmitted(ownerId, AGENT, 1, large)).isOne();
        assertThat(listAnswerCodes()).containsOnly(ERROR_CODE_UNSPECIFIED);
    }
}
