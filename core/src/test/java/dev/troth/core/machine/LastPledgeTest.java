package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LastPledgeTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 20})
    void decidesAtTheDeadlineIfADistantMemberPledgesLast(int organizationCount) {
        String[] ids = IntStream.range(0, organizationCount)
                .mapToObj(index -> "o" + index)
                .toArray(String[]::new);
        Scenario scenario = new Scenario(Rules.NEWEST, EscrowLimits.DEFAULT, ids) {};
        scenario.federation.disableJitter();
        scenario.federation.delayLinks("o1", 120);
        scenario.putResources(100, "o1:plant");
        scenario.openRound("o0:earlier", createRoundTerms(1).setDeadlineMillis(START + 2_000));
        scenario.openRound("o0:peak", createRoundTerms(40));
        scenario.submitPledge("o0:earlier", "earlier", createFirm("o1:plant", 1));
        scenario.federation.runUntil(DEADLINE - 155);

        scenario.submitPledge("o0:peak", "last", createFirm("o1:plant", 40));
        scenario.federation.runUntil(DEADLINE + 151);

        assertThat(scenario.getRound("o0:peak").getDecidedAtMillis()).isEqualTo(DEADLINE);
        assertThat(scenario.getPledge("o1:last").getEffectIssued()).isTrue();
    }
}
