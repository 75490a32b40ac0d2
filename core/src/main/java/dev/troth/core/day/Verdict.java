package dev.troth.core.day;

import dev.troth.proto.DayResult;

/** What a proposal has proved. */
public sealed interface Verdict {
    /** The proposed selection is valid. */
    record Valid(DayResult result) implements Verdict {}

    /** The callable pledges have no valid selection. */
    record Infeasible() implements Verdict {}

    /** The proposal proves nothing. */
    record Rejected(String reason) implements Verdict {}
}
