package dev.troth.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.CommandRunner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EmptyValuesTest {
    private static final String OPEN = "open org-01:peak --target 1MW --deadline +1m --window +1h/1h ";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                OPEN + "--audience ,|--audience=',' has no items",
                OPEN + "--grace 0s|'--grace': expected at least 1ms",
                OPEN + "--product=|'--product': expected a name",
                "resource put org-01:battery --product=|'--product': expected a name",
                "resource put org-01:battery --zone=|'--zone': expected a name",
                "resource put org-01:battery --agent ,,|--agent=',,' has no items",
                "token create org-01:agent --role agent --subject=|'--subject': expected a name",
                "updates --home=|'--home': expected a name",
                "updates --product=|'--product': expected a name",
                "cluster stop --dir missing --only ,|--only=',' has no items"
            })
    void refusesAValueThatWouldSelectTheDefault(String command, String expectedMessage) {
        CommandRunner.Result result = CommandRunner.runExactly(command);

        assertThat(result.err()).contains(expectedMessage);
        assertThat(result.exitStatus()).isEqualTo(ExitStatus.USAGE);
    }
}
