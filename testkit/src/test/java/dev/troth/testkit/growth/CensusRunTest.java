package dev.troth.testkit.growth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CensusRunTest {
    @Test
    void countsEachCauseOfAClearedRound() {
        CensusRun.Result result = CensusRun.run(
                /* organizationCount= */ 3,
                /* pledgesPerSecond= */ 100,
                Duration.ofSeconds(2),
                Rules.NEWEST,
                /* seed= */ 1);

        assertThat(result.idle().getBlockCounts()).isEmpty();
        assertThat(result.idle().getPeerFrameCount()).isPositive();
        assertThat(result.effectNanos()).isNotEmpty();
        assertThat(result.loaded().getBlockCounts())
                .containsKeys(
                        BlockCause.PLEDGE_COMMAND,
                        BlockCause.OFFER,
                        BlockCause.PLEDGE_ANSWER,
                        BlockCause.CLOSING_TIMER,
                        BlockCause.PARTICIPANT_OUTCOME);
    }
}
