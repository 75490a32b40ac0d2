package dev.troth.cli.schedule;

import dev.troth.cli.common.Durations;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/**
 * A time before a round's window: {@code D-1 08:00}, or {@code T-30m}.
 *
 * @param timeOfDay null for the second form
 */
record RelativeTime(Duration lead, @Nullable LocalTime timeOfDay) {
    private static final Pattern FORM = Pattern.compile("D(?:-([0-9]{1,3}))? ([0-9]{2}:[0-9]{2}(?::[0-9]{2})?)|T-(.+)");
    private static final Duration MAX_LEAD = Duration.ofDays(366);

    static RelativeTime parse(String field, String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw InputErrors.createMismatch(field, "a time such as \"D-1 08:00\", \"D 16:00\" or \"T-30m\"", text);
        }
        try {
            RelativeTime time = parts.group(3) != null
                    ? new RelativeTime(Durations.parse(parts.group(3)), null)
                    : new RelativeTime(
                            Duration.ofDays(Integer.parseInt(Objects.requireNonNullElse(parts.group(1), "0"))),
                            LocalTime.parse(parts.group(2)));
            if (time.lead.compareTo(MAX_LEAD) > 0) {
                throw InputErrors.createMismatch(
                        field, "at most " + MAX_LEAD.toDays() + " days before the window", text);
            }
            return time;
        } catch (TypeConversionException | DateTimeParseException e) {
            throw InputErrors.create(field + ": " + e.getMessage());
        }
    }

    /** @param date the local date on which the template's window starts; a part of it may start on the next */
    Instant resolveInstant(LocalDate date, ZonedDateTime start) {
        return timeOfDay == null
                ? start.toInstant().minus(lead)
                : date.minusDays(lead.toDays())
                        .atTime(timeOfDay)
                        .atZone(start.getZone())
                        .toInstant();
    }
}
