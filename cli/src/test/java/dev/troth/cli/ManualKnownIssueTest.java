package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case passes while the manual has both of two statements that contradict each other. */
@Tag("known-issue")
class ManualKnownIssueTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            docs/guarantees.md | Every organization in its audience reports the same one | docs/guarantees.md | or as `ABANDONED` if it has retired the home
            """)
    void hasBothStatements(String firstPage, String firstStatement, String secondPage, String secondStatement) {
        assertThat(ManualRunner.REPOSITORY.resolve(firstPage)).content().contains(firstStatement);
        assertThat(ManualRunner.REPOSITORY.resolve(secondPage)).content().contains(secondStatement);
    }
}
