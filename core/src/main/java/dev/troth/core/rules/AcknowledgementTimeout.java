package dev.troth.core.rules;

import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.Window;

/** How long after its decision a home waits for acknowledgements before it warns. */
public final class AcknowledgementTimeout {
    /** An OpenADR controller polls every 10 s. */
    public static final long MAX_MILLIS = 15_000;

    private static final long STARTED_WINDOW_MILLIS = 1_000;

    private AcknowledgementTimeout() {}

    /** Returns when the home first warns of the unacknowledged effects of {@code outcome}. */
    public static long computeEndMillis(Window window, OutcomeSummary outcome) {
        return outcome.getDecidedAtMillis() + computeMillis(window, outcome);
    }

    /** Leaves at least half of the time before the window for the warning. */
    public static long computeMillis(Window window, OutcomeSummary outcome) {
        long leadMillis = window.getStartMillis() - outcome.getDecidedAtMillis();
        return leadMillis > 0 ? Math.min(MAX_MILLIS, leadMillis / 2) : STARTED_WINDOW_MILLIS;
    }
}
