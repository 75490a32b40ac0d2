package dev.troth.protocol.json;

import static java.util.Objects.requireNonNullElse;

import dev.troth.protocol.ApiException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between milliseconds and RFC 3339 times or ISO 8601 durations. */
public final class Times {
    // The schemas use 0 for an absent time, and RFC 3339 has four-digit years.
    private static final Instant MIN_TIME = Instant.ofEpochMilli(1);
    private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999Z");

    // The JDK's parsers refuse valid text: a leap second, ten decimals, an offset above 18 h, weeks, and "PT1.5H".
    private static final Pattern TIME = Pattern.compile(
            "(?i)(?<date>\\d{4}-\\d\\d-\\d\\d)[T ](?<minute>\\d\\d:\\d\\d)(:(?<second>[0-5]\\d|60)((?<fraction>\\.\\d{1,3}+)\\d*+)?)?"
                    + "(Z|(?<sign>[+-])(?<offset>\\d\\d(:\\d\\d)?))");
    private static final Pattern DURATION =
            Pattern.compile("(?i)P(?=.)(?:0+Y)?(?:0+M)?(?:#W)?(?:#D)?(?:T(?=.)(?:#H)?(?:#M)?(?:#S)?)?"
                    .replace("#", "(\\d{1,20}(?:[.,]\\d{1,20})?)"));
    /** Of the groups of {@link #DURATION}. */
    private static final List<ChronoUnit> UNITS =
            List.of(ChronoUnit.WEEKS, ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES, ChronoUnit.SECONDS);

    private Times() {}

    /**
     * Parses a time with an offset. Seconds are optional, and digits below a millisecond are truncated. A leap
     * second is the first second of the next minute, as in Unix time.
     *
     * @throws ApiException INVALID_ARGUMENT, naming {@code field}
     */
    public static long parseTime(String field, String text) {
        Instant time = findInstant(text);
        if (time == null) {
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
     * Parses a duration of weeks, days, hours, minutes and seconds. Months and years have no fixed length, and must be 0.
     *
     * @throws ApiException INVALID_ARGUMENT, naming {@code field}
     */
    public static long parseDuration(String field, String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            throw InputErrors.createMismatch(
                    field, "an ISO 8601 duration without months or years, such as \"PT3S\"", text);
        }
        BigDecimal millis = BigDecimal.ZERO;
        for (int index = 0; index < UNITS.size(); index++) {
            String amount = requireNonNullElse(matcher.group(index + 1), "0").replace(',', '.');
            millis = millis.add(new BigDecimal(amount)
                    .multiply(BigDecimal.valueOf(UNITS.get(index).getDuration().toMillis())));
        }
        try {
            return millis.longValueExact();
        } catch (ArithmeticException e) {
            throw InputErrors.createMismatch(field, "a whole number of milliseconds from 0 to " + Long.MAX_VALUE, text);
        }
    }

    public static String formatDuration(long millis) {
        return Duration.ofMillis(millis).toString();
    }

    private static @Nullable Instant findInstant(String text) {
        Matcher matcher = TIME.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        try {
            String seconds = requireNonNullElse(matcher.group("second"), "0")
                    + requireNonNullElse(matcher.group("fraction"), "");
            int offsetSeconds = LocalTime.parse(requireNonNullElse(matcher.group("offset"), "00") + ":00")
                    .toSecondOfDay();
            return LocalDateTime.parse(matcher.group("date") + "T" + matcher.group("minute"))
                    .toInstant(ZoneOffset.UTC)
                    .plusMillis(new BigDecimal(seconds).movePointRight(3).longValueExact())
                    .plusSeconds("-".equals(matcher.group("sign")) ? offsetSeconds : -offsetSeconds);
        } catch (DateTimeParseException e) {
            return null;
        }
    }
}
