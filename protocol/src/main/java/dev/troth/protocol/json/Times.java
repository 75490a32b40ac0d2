package dev.troth.protocol.json;

import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** Converts between milliseconds and RFC 3339 times or ISO 8601 durations. */
public final class Times {
    // The schemas use 0 for an absent time, and RFC 3339 has four-digit years.
    private static final Instant MIN_TIME = Instant.ofEpochMilli(1);
    private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999Z");
    private static final Duration MAX_DURATION = Duration.ofMillis(Long.MAX_VALUE);

    private Times() {}

    /**
     * Parses a time with an offset. Seconds are optional, and digits below a millisecond are truncated.
     *
     * @throws ApiException INVALID_ARGUMENT, naming {@code field}
     */
    public static long parseTime(String field, String text) {
        Instant time;
        try {
            // RFC 3339 allows a space in place of "T".
            time = OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
        } catch (DateTimeParseException e) {
            throw InputErrors.createMismatch(
                    field, "an RFC 3339 time with an offset, such as \"2027-03-21T14:05:00Z\"", text);
        }
        if (time.isBefore(MIN_TIME) || time.isAfter(MAX_TIME)) {
            throw InputErrors.createMismatch(field, "a time from " + MIN_TIME + " to " + MAX_TIME, text);
        }
        return time.toEpochMilli();
    }

    public static String formatTime(long millis) {
        return Instant.ofEpochMilli(millis).toString();
    }

    /**
     * Parses a duration of days, hours, minutes and seconds. Months and years have no fixed length and are refused.
     *
     * @throws ApiException INVALID_ARGUMENT, naming {@code field}
     */
    public static long parseDuration(String field, String text) {
        Duration duration;
        try {
            duration = Duration.parse(text);
        } catch (DateTimeParseException e) {
            throw InputErrors.createMismatch(
                    field, "an ISO 8601 duration without months or years, such as \"PT3S\"", text);
        }
        if (duration.isNegative()
                || duration.compareTo(MAX_DURATION) > 0
                || !duration.equals(Duration.ofMillis(duration.toMillis()))) {
            throw InputErrors.createMismatch(field, "a whole number of milliseconds from 0 to " + Long.MAX_VALUE, text);
        }
        return duration.toMillis();
    }

    public static String formatDuration(long millis) {
        return Duration.ofMillis(millis).toString();
    }
}
