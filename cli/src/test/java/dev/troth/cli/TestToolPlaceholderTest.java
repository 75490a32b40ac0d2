package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.common.ExitStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TestToolPlaceholderTest {
    @ParameterizedTest
    @ValueSource(strings = {"bench", "bench steady --rate 100", "simulate --seed=1"})
    void namesTheMissingArchive(String command) {
        CommandRunner.Result result = CommandRunner.runExactly(command);

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(result.err()).hasLineCount(1).contains("not installed", "testtools.tar.gz");
    }
}
