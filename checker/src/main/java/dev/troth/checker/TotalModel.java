package dev.troth.checker;

import static dev.troth.checker.Check.ROUND_TOTALS;

import dev.troth.proto.RoundEvent;
import dev.troth.proto.Total;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Checks that each total that a round sends is true, and within the rate limit. */
final class TotalModel {
    private static final long MIN_INTERVAL_MILLIS = 1_000;

    final List<Total> sent = new ArrayList<>(0);

    private final RoundModel round;
    private final Violations violations;

    TotalModel(RoundModel round, Violations violations) {
        this.round = round;
        this.violations = violations;
    }

    void apply(RoundEvent event, long timeMillis) {
        if (!event.hasTotalSent()) {
            return;
        }
        Total total = event.getTotalSent();
        Total last = sent.isEmpty() ? Total.getDefaultInstance() : sent.getLast();
        if (total.getPledgedKw() != round.pledgedKw || total.getTimeMillis() != timeMillis) {
            report("sent pledged_kw=" + total.getPledgedKw() + " time_millis=" + total.getTimeMillis() + ", expected "
                    + round.pledgedKw + " and " + timeMillis);
        } else if (round.outcome != null
                || timeMillis < last.getTimeMillis() + MIN_INTERVAL_MILLIS
                || timeMillis >= round.terms.getDeadlineMillis() - MIN_INTERVAL_MILLIS) {
            report("sent a total after its outcome, or within 1 s of the previous one or of its deadline");
        } else if (countThresholds(total) == countThresholds(last)) {
            report("sent a total that crossed no threshold");
        }
        sent.add(total);
    }

    private long countThresholds(Total total) {
        return LongStream.of(50, 75, 100)
                .filter(percent -> total.getPledgedKw() * 100 >= percent * round.terms.getTargetKw())
                .count();
    }

    private void report(String problem) {
        violations.add(ROUND_TOTALS, "round %s %s", round.id, problem);
    }
}
