package dev.troth.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.Check;
import dev.troth.core.rules.Rules;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.RoundEvent;
import java.util.function.Predicate;

/** A correct run in which a test plants one bug. */
abstract class CheckerScenario {
    final RecordedRun run;

    CheckerScenario(Rules rules) {
        run = new RecordedRun(rules);
    }

    void assertViolation(Check check, String detail) {
        assertThat(run.createChecker().checkBothWays(run.history, run.getLogs()).violations())
                .anyMatch(violation ->
                        violation.check() == check && violation.detail().contains(detail));
    }

    static Predicate<Event> matchEscrow(String pledgeName, Predicate<EscrowEvent> filter) {
        return event -> event.getEscrow().getPledgeName().equals(pledgeName) && filter.test(event.getEscrow());
    }

    static Predicate<Event> matchRound(String roundId, Predicate<RoundEvent> filter) {
        return event -> event.getActorId().equals(roundId) && filter.test(event.getRound());
    }

    static Predicate<Event> matchDecision(String roundId) {
        return event -> event.getActorId().equals(roundId) && event.getRound().hasDecided();
    }
}
