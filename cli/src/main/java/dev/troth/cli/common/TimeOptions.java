package dev.troth.cli.common;

import dev.troth.proto.Window;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Resolves time arguments to instants. The host's own time zone is never used: it may not be the grid's. */
public final class TimeOptions {
    private static final Pattern MONTH = Pattern.compile("\\d{4}-(0[1-9]|1[0-2])");
    private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d|tomorrow");
    private static final Pattern TIME_OF_DAY = Pattern.compile("\\d\\d:\\d\\d(:\\d\\d)?");
    private static final Pattern LOCAL_TIME = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d[T ])?" + TIME_OF_DAY);

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            defaultValue = "${env:TROTH_TIME_ZONE}",
            description = "The IANA zone of local times such as 14:05. A TIME is otherwise RFC 3339, or +DURATION"
                    + " from now.")
    @Nullable
    ZoneId zone;

    /** One reading, so that the relative times of a command keep their exact distances. */
    private final Instant now;

    public TimeOptions() {
        this(Instant.now(), null);
    }

    TimeOptions(Instant now, @Nullable ZoneId zone) {
        this.now = now;
        this.zone = zone;
    }

    public static ZoneId parseZone(String text) {
        try {
            return ZoneId.of(text);
        } catch (DateTimeException e) {
            throw new TypeConversionException("expected an IANA time zone, such as Europe/Paris; got '" + text + "'");
        }
    }

    public long resolveMillis(String option, String text) {
        return resolveMillis(option, text, now);
    }

    public @Nullable ZoneId findZone() {
        return zone;
    }

    public boolean isPast(long timeMillis) {
        return timeMillis < now.toEpochMilli();
    }

    /** A time of day without a date gets the local date of {@code dateReference}. */
    private long resolveMillis(String option, String text, Instant dateReference) {
        try {
            if (text.startsWith("+")) {
                return now.plus(Durations.parse(text.substring(1))).toEpochMilli();
            }
            if (!text.contains(":")) {
                throw InputErrors.createMismatch(option, "a time, such as +10m, 14:05 or 2027-03-21T14:05Z", text);
            }
            return LOCAL_TIME.matcher(text).matches()
                    ? resolveLocal(option, text, dateReference)
                    : Times.parseTime(option, text);
        } catch (TypeConversionException | DateTimeParseException | ArithmeticException e) {
            throw InputErrors.create(option + ": " + e.getMessage());
        }
    }

    /** Resolves {@code START/END} or {@code START/DURATION}. As in ISO 8601, an END without a date has START's. A date alone, or {@code tomorrow}, is that whole local day. */
    public Window resolveWindow(String option, String text) {
        return resolveWindow(option, text, now);
    }

    /** As {@link #resolveWindow}, but a START without a date is the first such time in {@code enclosing}. */
    public Window resolveWindowWithin(String option, String text, Supplier<Window> enclosing) {
        String start = text.split("/", -1)[0];
        if (zone == null || !TIME_OF_DAY.matcher(start).matches()) {
            return resolveWindow(option, text);
        }
        ZonedDateTime first =
                Instant.ofEpochMilli(enclosing.get().getStartMillis()).atZone(zone);
        boolean isOnNextDay = resolveMillis(option, start, first.toInstant())
                < first.toInstant().toEpochMilli();
        return resolveWindow(option, text, first.plusDays(isOnNextDay ? 1 : 0).toInstant());
    }

    private Window resolveWindow(String option, String text, Instant dateReference) {
        if (DATE.matcher(text).matches()) {
            return Window.newBuilder()
                    .setStartMillis(resolveStartOfDay(option, text, 0))
                    .setEndMillis(resolveStartOfDay(option, text, 1))
                    .build();
        }
        String[] parts = text.split("/", -1);
        if (parts.length != 2) {
            throw InputErrors.createMismatch(option, "START/END or START/DURATION, such as +10m/1h", text);
        }
        long startMillis = resolveMillis(option, parts[0], dateReference);
        boolean endIsTime = parts[1].startsWith("+") || parts[1].contains(":");
        if (zone != null
                && LOCAL_TIME.matcher(parts[1]).matches()
                && !parts[0].startsWith("+")
                && !LOCAL_TIME.matcher(parts[0]).matches()
                && !Times.parseOffsetTime(option, parts[0])
                        .getOffset()
                        .equals(zone.getRules().getOffset(Instant.ofEpochMilli(startMillis)))) {
            throw InputErrors.create(
                    "%s=%s has an END without an offset, which may mean that of START or that of %s; give its offset, or a duration"
                            .formatted(option, text, zone));
        }
        long endMillis = endIsTime
                ? resolveMillis(option, parts[1], Instant.ofEpochMilli(startMillis))
                : startMillis + resolveMillis(option, "+" + parts[1]) - now.toEpochMilli();
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(endMillis)
                .build();
    }

    /**
     * Like {@link #resolveWindow}, for a write that an ended window would leave without effect. It refuses an ended window
     * whose START has no date, because tomorrow may be meant.
     */
    public Window resolveEffectiveWindow(String option, String text) {
        Window window = resolveWindow(option, text);
        // The replica refuses an END that is not after START, with an error that names that cause.
        if (window.getStartMillis() < window.getEndMillis()
                && window.getEndMillis() <= now.toEpochMilli()
                && TIME_OF_DAY.matcher(text.split("/", -1)[0]).matches()) {
            throw InputErrors.create(
                    "%s=%s is %s, which has ended; a time without a date is today, so give START's date"
                            .formatted(option, text, Text.formatWindow(window)));
        }
        return window;
    }

    public Window resolveMonth(String option, String text) {
        if (!MONTH.matcher(text).matches()) {
            throw InputErrors.createMismatch(option, "a month, such as 2027-03", text);
        }
        if (zone == null) {
            throw InputErrors.create(option + " needs --time-zone, such as Europe/Paris or UTC");
        }
        LocalDate firstDay = YearMonth.parse(text).atDay(1);
        return Window.newBuilder()
                .setStartMillis(firstDay.atStartOfDay(zone).toInstant().toEpochMilli())
                .setEndMillis(
                        firstDay.plusMonths(1).atStartOfDay(zone).toInstant().toEpochMilli())
                .build();
    }

    private long resolveStartOfDay(String option, String date, int dayOffset) {
        if (zone == null) {
            throw InputErrors.create(option + "=" + date + " needs --time-zone, such as Europe/Paris or UTC");
        }
        try {
            return (date.equals("tomorrow") ? LocalDate.ofInstant(now, zone).plusDays(1) : LocalDate.parse(date))
                    .plusDays(dayOffset)
                    .atStartOfDay(zone)
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeParseException e) {
            throw InputErrors.create(option + ": " + e.getMessage());
        }
    }

    private long resolveLocal(String option, String text, Instant dateReference) {
        if (zone == null) {
            throw InputErrors.create(
                    option + "=" + text + " has no offset; add one, or give --time-zone, such as Europe/Paris");
        }
        if (text.equals("24:00")) {
            return LocalDate.ofInstant(dateReference, zone)
                    .plusDays(1)
                    .atStartOfDay(zone)
                    .toInstant()
                    .toEpochMilli();
        }
        LocalDateTime local = text.contains("-")
                ? LocalDateTime.parse(text.replace(' ', 'T'))
                : LocalDate.ofInstant(dateReference, zone).atTime(LocalTime.parse(text));
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            throw InputErrors.create("%s=%s is %s by a clock change in %s; give the time with its offset"
                    .formatted(option, local, offsets.isEmpty() ? "skipped" : "repeated", zone));
        }
        return local.toInstant(offsets.getFirst()).toEpochMilli();
    }
}
