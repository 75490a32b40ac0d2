package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.replica.StageTimer.Stage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StageTimerTest {
    private long nowNanos;
    private final StageTimer timer = new StageTimer(() -> nowNanos);
    private final List<String> durations = new ArrayList<>();

    @BeforeEach
    void recordDurations() {
        timer.setListener((stage, nanos) -> durations.add(stage + "=" + nanos));
    }

    @Test
    void timesOverlappingBlocksFromTheirOldestInput() {
        timer.onInputQueued();
        nowNanos = 2;
        timer.onInputQueued();
        nowNanos = 3;
        timer.onProposing(1);
        nowNanos = 5;
        timer.onProposing(2);
        nowNanos = 10;
        timer.startStage(1, Stage.EXECUTE);
        nowNanos = 11;
        timer.startStage(1, Stage.CERTIFY);
        timer.startStage(2, Stage.EXECUTE);
        nowNanos = 15;
        timer.endStage(1);

        assertThat(durations).containsExactly("WAIT=3", "COMMIT=7", "EXECUTE=1", "COMMIT=6", "CERTIFY=4");
    }

    @Test
    void forgetsTheProposalsAndInputsOfAnEndedTerm() {
        timer.onProposing(1);
        timer.onInputQueued();
        timer.onLeaderChanged();
        nowNanos = 500;
        timer.startStage(1, Stage.EXECUTE);
        timer.onProposing(2);

        assertThat(durations).isEmpty();
    }
}
