package dev.troth.testkit.workload;

import java.time.Duration;

/** A steady round receives its pledges uniformly, from {@code firstLead} before its deadline until {@code lastLead} before it. */
public record PledgePeriod(Duration firstLead, Duration lastLead) {
    public static final PledgePeriod DEFAULT = new PledgePeriod(Duration.ofMillis(3_250), Duration.ofMillis(250));

    public PledgePeriod {
        if (lastLead.isNegative() || firstLead.compareTo(lastLead) <= 0) {
            throw new IllegalArgumentException("the first pledge's lead " + firstLead
                    + " must exceed the last pledge's lead " + lastLead + ", which must not be negative");
        }
    }
}
