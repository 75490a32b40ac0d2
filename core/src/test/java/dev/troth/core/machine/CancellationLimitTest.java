package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Rules.class)
class CancellationLimitTest extends Scenario {
    CancellationLimitTest(Rules rules) {
        super(rules);
    }

    @Test
    void refusesFurtherCancellationsInABlockThatCancelledTenThousandPledges() {
        putResources(10_000, "east:fleet");
        openRound("home:large", createRoundTerms(1));
        openRound("home:next", createRoundTerms(1));
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, 10_000)
                        .mapToObj(index -> createSubmit("home:large", "p" + index, createFirm("east:fleet", 1)))
                        .toList());
        federation.runUntil(Requests.START + 2_000);

        List<CommandResult> results = federation
                .executeCommands("home", OPERATOR, List.of(createCancel("home:large"), createCancel("home:next")))
                .results()
                .getFirst();

        assertThat(results.getFirst()).isInstanceOf(CommandResult.OfRound.class);
        assertThat(getRefusal(results.getLast()).getCode()).isEqualTo(ERROR_CODE_OVERLOADED);
        assertThat(federation.execute("home", OPERATOR, createCancel("home:next")))
                .isInstanceOf(CommandResult.OfRound.class);
    }
}
