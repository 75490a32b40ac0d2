package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.Streams;
import dev.troth.core.round.RoundHost;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RoundLimitTest {
    private static final int MAX_UNSETTLED_COUNT = 2;

    private final MemoryStateStore store = new MemoryStateStore();
    private final EventLog log = new EventLog();

    @Test
    void refusesANewRoundRetryablyUntilAnotherSettles() {
        RoundHost host = loadHost();
        assertThat(openRound(host, "first")).isNull();
        assertThat(openRound(host, "second")).isNull();

        ApiError refusal = getRefusal(openRound(host, "third"));

        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_OVERLOADED);
        assertThat(refusal.getRetryable()).isTrue();
        assertThat(refusal.getMessage()).contains("2 unsettled rounds");
        assertThat(openRound(host, "second")).as("a retry of an open round").isNull();
        settleRound(host, "first");
        assertThat(openRound(host, "third")).isNull();
        assertThat(openRound(host, "fourth")).isNotNull();
    }

    @Test
    void countsTheSameRoundsAfterARestart() {
        RoundHost host = loadHost();
        openRound(host, "settled");
        openRound(host, "open");
        settleRound(host, "settled");
        log.endBlock();
        List<RowSource> sources = new ArrayList<>();
        host.getTable().captureChanges(1, sources);
        List<EncodedRow> rows = new ArrayList<>();
        sources.forEach(source -> source.encodeRows(rows::add));
        store.write(rows);

        RoundHost restarted = loadHost();

        assertThat(openRound(restarted, "third")).isNull();
        assertThat(openRound(restarted, "fourth")).isNotNull();
    }

    private RoundHost loadHost() {
        log.beginBlock(1, START);
        return new RoundHost("home", store, log, new Streams("home", List.of()), MAX_UNSETTLED_COUNT);
    }

    private static CommandResult openRound(RoundHost host, String name) {
        return host.openRound(
                OPERATOR, createOpen("home:" + name, createRoundTerms(10)).getOpenRound(), List.of("home"), Set.of());
    }

    private static void settleRound(RoundHost host, String name) {
        host.cancelRound(OPERATOR, "home:" + name);
        host.fireTimers(Long.MAX_VALUE, 0);
    }
}
