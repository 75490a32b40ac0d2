package dev.troth.cli.sheet;

import dev.troth.proto.Window;
import dev.troth.protocol.json.InputErrors;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the times of one sheet as spreadsheets display them in any locale. A cell can have several readings, so the caller
 * gets each one that is within the round's window.
 */
public final class SheetTimes {
    private static final String DATE_FORM =
            "(?<first>\\d{4}|\\d\\d?)(?<mark>[-./])(?<second>\\d\\d?)\\k<mark>(?<third>\\d{4}|\\d\\d?)";
    private static final Pattern DATE = Pattern.compile("(?<![\\d:])" + DATE_FORM);

    /** German and Austrian market data write the repeated hour as 2A and 2B. */
    private static final Pattern TIME = Pattern.compile(
            "(?:" + DATE_FORM + "(?:$|T|,? +))?"
                    + "(?:(?<hour>\\d\\d?)(?<repeat>[AB])?:(?<minute>\\d\\d)(?::(?<seconds>\\d\\d)(?<fraction>[.,]\\d{1,9})?)?"
                    + " ?(?<half>[AaPp][Mm])? ?(?:(?<offset>Z|[+-]\\d\\d(?::?\\d\\d)?)|\\(?(?<abbreviation>[A-Z]{3,4})\\)?)?)?");

    private static final Pattern RANGE_SEPARATOR =
            Pattern.compile(" [-\u2013] |\u2013|(?<=^\\d\\d?:\\d\\d)-(?=\\d\\d?:\\d\\d$)");
    private static final Pattern TITLE_ZONE = Pattern.compile("(?i)(?<![a-z])(UTC|GMT|[CEW]ES?T|BST)(?![a-z])");
    private static final DateTimeFormatter ABBREVIATION = DateTimeFormatter.ofPattern("z", Locale.ENGLISH);
    private static final int CENTURY_START = 2000;

    /** The cell is a local time that does not exist. */
    public static final class SkippedTimeException extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        SkippedTimeException(String message) {
            super(message);
        }
    }

    private final Instant windowStart;
    private final Instant windowEnd;
    private final @Nullable ZoneId zone;
    private boolean mayBeDayFirst = true;
    private boolean mayBeMonthFirst = true;

    /**
     * @param title the column's title, which may name the time zone
     * @param cells the whole column, in which one date such as 28/03/2027 fixes the order of day and month
     */
    public SheetTimes(Window window, @Nullable ZoneId givenZone, String title, Collection<String> cells) {
        windowStart = Instant.ofEpochMilli(window.getStartMillis());
        windowEnd = Instant.ofEpochMilli(window.getEndMillis());
        zone = resolveZone(givenZone, title);
        for (String cell : cells) {
            Matcher date = DATE.matcher(cell);
            if (date.find() && date.group("first").length() <= 2) {
                mayBeMonthFirst &= Integer.parseInt(date.group("first")) <= 12
                        && !date.group("mark").equals(".");
                mayBeDayFirst &= Integer.parseInt(date.group("second")) <= 12;
            }
        }
    }

    /** Returns the title without the time zone that it names, as in "Start (UTC)" and "MTU (CET/CEST)". */
    public static String removeZone(String title) {
        return TITLE_ZONE.matcher(title).replaceAll("");
    }

    /** Splits a cell such as "00:00 - 00:15". Any other cell gives one element. */
    public static List<String> splitRange(String cell) {
        return List.of(RANGE_SEPARATOR.split(cell, 2));
    }

    /** Formats a time for an error message, in the sheet's time zone. */
    public String formatTime(long timeMillis) {
        return Instant.ofEpochMilli(timeMillis)
                .atZone(zone == null ? ZoneOffset.UTC : zone)
                .toOffsetDateTime()
                .toString();
    }

    /** Returns the ascending readings from the window's start to before its end. There are none for another day's time. */
    public List<Long> listStarts(String column, String cell) {
        return listReadings(column, cell, time -> !time.isBefore(windowStart) && time.isBefore(windowEnd));
    }

    /** Returns the ascending readings from after {@code startMillis} to the window's end. */
    public List<Long> listEnds(String column, String cell, long startMillis) {
        return listReadings(column, cell, time -> time.toEpochMilli() > startMillis && !time.isAfter(windowEnd));
    }

    /** Returns the error for a cell with several {@code readings}. */
    public IllegalArgumentException createAmbiguityError(String column, String cell, List<Long> readings) {
        String first = formatTime(readings.getFirst());
        String last = formatTime(readings.getLast());
        String cause = first.regionMatches(0, last, 0, "2027-10-31T02:00".length())
                ? "is repeated by a clock change in " + zone
                : "has several readings in the round's window";
        return new IllegalArgumentException(
                "%s %s %s; write %s or %s".formatted(column, InputErrors.quote(cell), cause, first, last));
    }

    private @Nullable ZoneId resolveZone(@Nullable ZoneId givenZone, String title) {
        List<String> names = TITLE_ZONE
                .matcher(title)
                .results()
                .map(name -> name.group().toUpperCase(Locale.ROOT))
                .toList();
        if (names.equals(List.of("UTC")) || names.equals(List.of("GMT"))) {
            return ZoneOffset.UTC;
        }
        // Market data says CET in summer too.
        if (givenZone != null
                && !names.isEmpty()
                && IntStream.of(0, 3, 6, 9)
                        .mapToObj(months -> windowStart.atZone(givenZone).plusMonths(months))
                        .noneMatch(time -> names.contains(ABBREVIATION.format(time)))) {
            throw new IllegalArgumentException(
                    "column " + InputErrors.quote(title) + " names another time zone than " + givenZone);
        }
        return givenZone;
    }

    private List<Long> listReadings(String column, String cell, Predicate<Instant> isInRange) {
        String subject = column + " " + InputErrors.quote(cell);
        Matcher parts = TIME.matcher(cell);
        if (cell.isEmpty() || !parts.matches()) {
            throw new IllegalArgumentException(
                    subject + " is not a time such as 14:15, 2027-03-28 14:15 or" + " 2027-03-28T14:15+02:00"
                            + (cell.matches("[0-9]+[.,]?[0-9]*") ? "; format the cell as a time" : ""));
        }
        try {
            ZoneId cellZone = findCellZone(parts);
            if (cellZone == null) {
                throw new IllegalArgumentException(
                        subject + " has no offset; add one, or give --time-zone, such as Europe/Paris");
            }
            var readings = new TreeSet<Long>();
            boolean isSkipped = false;
            for (LocalDate date : listDates(parts, cellZone)) {
                LocalDateTime local = date.atStartOfDay().plus(parseTimeOfDay(parts));
                List<ZonedDateTime> times = cellZone.getRules().getValidOffsets(local).stream()
                        .map(offset -> ZonedDateTime.ofStrict(local, offset, cellZone))
                        .toList();
                isSkipped |=
                        times.isEmpty() && isInRange.test(local.atZone(cellZone).toInstant());
                if (times.stream().map(ZonedDateTime::toInstant).anyMatch(isInRange)) {
                    selectNamedTimes(parts, times).stream()
                            .map(ZonedDateTime::toInstant)
                            .filter(isInRange)
                            .forEach(time -> readings.add(time.toEpochMilli()));
                }
            }
            if (readings.isEmpty() && isSkipped) {
                throw new SkippedTimeException(subject + " is skipped by a clock change in " + cellZone);
            }
            return List.copyOf(readings);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(subject + " is not a valid time: " + e.getMessage(), e);
        }
    }

    private @Nullable ZoneId findCellZone(Matcher parts) {
        if (parts.group("offset") != null) {
            return ZoneOffset.of(parts.group("offset"));
        }
        String abbreviation = parts.group("abbreviation");
        return "UTC".equals(abbreviation) || "GMT".equals(abbreviation) ? ZoneOffset.UTC : zone;
    }

    /** A cell without a date may have any date of the window. */
    private List<LocalDate> listDates(Matcher parts, ZoneId cellZone) {
        if (parts.group("first") == null) {
            return LocalDate.ofInstant(windowStart, cellZone)
                    .datesUntil(LocalDate.ofInstant(windowEnd, cellZone).plusDays(1))
                    .toList();
        }
        int first = Integer.parseInt(parts.group("first"));
        int second = Integer.parseInt(parts.group("second"));
        int third = Integer.parseInt(parts.group("third"));
        if (parts.group("first").length() > 2) {
            return List.of(LocalDate.of(first, second, third));
        }
        int year = parts.group("third").length() > 2 ? third : CENTURY_START + third;
        if (!mayBeDayFirst && !mayBeMonthFirst) {
            throw new DateTimeException("the column has dates with the day first and with the month first");
        }
        List<LocalDate> dates = new ArrayList<>();
        if (mayBeDayFirst) {
            dates.add(LocalDate.of(year, second, first));
        }
        if (mayBeMonthFirst) {
            dates.add(LocalDate.of(year, first, second));
        }
        return dates;
    }

    /** Rounds to a second, because a spreadsheet that fills a series of times accumulates an error below that. */
    private static Duration parseTimeOfDay(Matcher parts) {
        if (parts.group("hour") == null) {
            return Duration.ZERO;
        }
        int hour = Integer.parseInt(parts.group("hour"));
        int minute = Integer.parseInt(parts.group("minute"));
        int second = Integer.parseInt(Objects.requireNonNullElse(parts.group("seconds"), "0"));
        String half = parts.group("half");
        if (half != null) {
            hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12
                    + (half.equalsIgnoreCase("PM") ? 12 : 0);
        }
        if (hour == 24 && minute == 0 && second == 0) {
            return Duration.ofDays(1);
        }
        String fraction = parts.group("fraction");
        return Duration.ofSeconds(LocalTime.of(hour, minute, second).toSecondOfDay()
                + (fraction != null && fraction.charAt(1) >= '5' ? 1L : 0L));
    }

    /** Takes the one or two readings of a local time, and keeps those that the cell's 2A, 2B or abbreviation names. */
    private static List<ZonedDateTime> selectNamedTimes(Matcher parts, List<ZonedDateTime> times) {
        String repeat = parts.group("repeat");
        String abbreviation = parts.group("abbreviation");
        if (repeat != null && times.size() > 1) {
            return List.of(repeat.equals("A") ? times.getFirst() : times.getLast());
        }
        if (abbreviation == null || times.getFirst().getZone().equals(ZoneOffset.UTC)) {
            return times;
        }
        List<ZonedDateTime> named = times.stream()
                .filter(time -> ABBREVIATION.format(time).equals(abbreviation))
                .toList();
        if (named.isEmpty()) {
            throw new DateTimeException(
                    times.getFirst().getZone() + " then has " + ABBREVIATION.format(times.getFirst()));
        }
        return named;
    }
}
