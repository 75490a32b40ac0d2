package dev.troth.cli.schedule;

import static java.util.Objects.requireNonNull;

import dev.troth.cli.common.Durations;
import dev.troth.cli.common.TimeOptions;
import dev.troth.cli.day.IntervalAmounts;
import dev.troth.cli.day.SheetFormat;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.RoundTemplate;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** The rounds of a template. Their names and terms depend only on it and on its file of targets, never on the clock. */
final class RoundSchedule {
    private static final Pattern WINDOW =
            Pattern.compile("((?:[01][0-9]|2[0-3]):[0-5][0-9])/((?:[01][0-9]|2[0-3]):[0-5][0-9]|24:00)");
    private static final DateTimeFormatter NAME_TIME = DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmm", Locale.ROOT);
    private static final int MAX_SUFFIX_LENGTH = "-2027-10-31T0215B".length();

    /** One round. {@code terms} lacks the amounts by interval. */
    record Occurrence(String name, LocalDate startDate, Instant opensAt, RoundTerms terms) {
        Instant getDeadline() {
            return Instant.ofEpochMilli(terms.getDeadlineMillis());
        }
    }

    private record LocalWindow(LocalTime start, LocalTime end) {}

    private final RoundTemplate template;
    private final Path directory;
    private final ZoneId zone;
    private final Set<DayOfWeek> days = EnumSet.noneOf(DayOfWeek.class);
    private final List<LocalWindow> windows;
    private final @Nullable Duration split;
    private final RelativeTime opens;
    private final RelativeTime deadline;
    private final @Nullable RelativeTime decideBy;

    /** @throws ApiException that names the file and the invalid field */
    static RoundSchedule read(Path file) {
        RoundTemplate template = Json.readFile(file, RoundTemplate.newBuilder()).build();
        try {
            return new RoundSchedule(
                    template, requireNonNull(file.toAbsolutePath().getParent()));
        } catch (ApiException e) {
            throw InputErrors.create(file + ": " + e.getError().getMessage());
        }
    }

    RoundSchedule(RoundTemplate template, Path directory) {
        this.template = template;
        this.directory = directory;
        checkFields(template);
        zone = parseField("time_zone", template.getTimeZone(), TimeOptions::parseZone);
        template.getDaysList().forEach(day -> days.add(parseDay(day)));
        windows = (template.getWindowsCount() == 0 ? List.of("00:00/24:00") : template.getWindowsList())
                .stream().map(RoundSchedule::parseWindow).toList();
        split = template.getSplit().isEmpty() ? null : parseField("split", template.getSplit(), Durations::parse);
        if (split != null && (split.toMinutes() < 1 || !split.equals(Duration.ofMinutes(split.toMinutes())))) {
            throw InputErrors.createMismatch("split", "a positive whole number of minutes", template.getSplit());
        }
        opens = RelativeTime.parse("opens", template.getOpens());
        deadline = RelativeTime.parse("deadline", template.getDeadline());
        decideBy = template.getDecideBy().isEmpty() ? null : RelativeTime.parse("decide_by", template.getDecideBy());
        checkSampleWeek();
    }

    /** Returns the rounds whose deadline is after {@code now} and that open by {@code horizon}, in the order of opening. */
    List<Occurrence> listOccurrences(Instant now, Instant horizon) {
        // A window can start on the day before one of its parts, and a local day can have 25 hours.
        LocalDate firstDate = LocalDate.ofInstant(now, zone).minusDays(1);
        LocalDate endDate =
                LocalDate.ofInstant(horizon.plus(opens.lead()), zone).plusDays(2);
        return firstDate
                .datesUntil(endDate)
                .flatMap(date -> listDayOccurrences(date).stream())
                .filter(round ->
                        round.getDeadline().isAfter(now) && !round.opensAt().isAfter(horizon))
                .sorted(Comparator.comparing(Occurrence::opensAt))
                .toList();
    }

    /**
     * Reads the round's targets, if the template names a file.
     *
     * @param notes receives what was left out of that file
     */
    OpenRoundRequest createRequest(Occurrence round, Consumer<String> notes) {
        RoundTerms.Builder terms = round.terms().toBuilder();
        Path file = template.getTargetsFile().isEmpty()
                ? null
                : directory.resolve(template.getTargetsFile()
                        .replace("{date}", round.startDate().toString()));
        var format = new SheetFormat(
                zone,
                template.getDecimalMark().isEmpty()
                        ? null
                        : template.getDecimalMark().charAt(0));
        if (terms.hasIntervals()) {
            IntervalAmounts.fillAmounts(terms, file, format).forEach(notes);
        } else if (file != null) {
            IntervalAmounts.fillSingleAmounts(terms, file, format);
        }
        return OpenRoundRequest.newBuilder()
                .setName(round.name())
                .setTerms(terms)
                .build();
    }

    private List<Occurrence> listDayOccurrences(LocalDate date) {
        List<Occurrence> rounds = new ArrayList<>();
        if (!days.isEmpty() && !days.contains(date.getDayOfWeek())) {
            return rounds;
        }
        for (LocalWindow window : windows) {
            ZonedDateTime end = date.plusDays(window.end().isAfter(window.start()) ? 0 : 1)
                    .atTime(window.end())
                    .atZone(zone);
            boolean isWholeDay =
                    split == null && window.equals(new LocalWindow(LocalTime.MIDNIGHT, LocalTime.MIDNIGHT));
            ZonedDateTime start = date.atTime(window.start()).atZone(zone);
            while (start.isBefore(end)) {
                ZonedDateTime partEnd = split == null || start.plus(split).isAfter(end) ? end : start.plus(split);
                rounds.add(createOccurrence(isWholeDay ? date.toString() : formatStart(start), date, start, partEnd));
                start = partEnd;
            }
        }
        return rounds;
    }

    private Occurrence createOccurrence(String suffix, LocalDate date, ZonedDateTime start, ZonedDateTime end) {
        RoundTerms.Builder terms = template.getTerms().toBuilder()
                .setDeadlineMillis(deadline.resolveInstant(date, start).toEpochMilli())
                .setDecideByMillis(
                        decideBy == null
                                ? 0
                                : decideBy.resolveInstant(date, start).toEpochMilli())
                .setWindow(Window.newBuilder()
                        .setStartMillis(start.toInstant().toEpochMilli())
                        .setEndMillis(end.toInstant().toEpochMilli()));
        return new Occurrence(
                template.getName() + "-" + suffix,
                start.toLocalDate(),
                opens.resolveInstant(date, start),
                terms.build());
    }

    private static String formatStart(ZonedDateTime start) {
        return NAME_TIME.format(start) + (start.equals(start.withEarlierOffsetAtOverlap()) ? "" : "B");
    }

    private static void checkFields(RoundTemplate template) {
        int maxNameLength = Identifiers.MAX_NAME_LENGTH - MAX_SUFFIX_LENGTH;
        if (!Identifiers.isValidName(template.getName()) || template.getName().length() > maxNameLength) {
            throw InputErrors.createMismatch(
                    "name", "of the form [A-Za-z0-9._-]{1," + maxNameLength + "}", template.getName());
        }
        if (!template.getDecimalMark().matches("[.,]?")) {
            throw InputErrors.createMismatch("decimal_mark", "\".\" or \",\"", template.getDecimalMark());
        }
        RoundTerms terms = template.getTerms();
        if (terms.hasWindow() || terms.getDeadlineMillis() != 0 || terms.getDecideByMillis() != 0) {
            throw InputErrors.create("terms must not have window, deadline or decide_by, which differ for each round");
        }
        boolean hasTarget = terms.getTargetKw() != 0 || terms.getIntervals().getTargetKwCount() > 0;
        if (hasTarget != template.getTargetsFile().isEmpty()) {
            throw InputErrors.create("give either targets_file or a target_kw in terms");
        }
    }

    /** A template that can never open a round would otherwise wait silently. */
    private void checkSampleWeek() {
        LocalDate firstDate = LocalDate.of(2027, 1, 4);
        Set<String> names = new HashSet<>();
        for (Occurrence round : firstDate
                .datesUntil(firstDate.plusDays(8))
                .flatMap(date -> listDayOccurrences(date).stream())
                .toList()) {
            if (!round.opensAt().isBefore(round.getDeadline())) {
                throw InputErrors.create("opens=%s must be before deadline=%s, but is not for a round such as %s"
                        .formatted(template.getOpens(), template.getDeadline(), round.name()));
            }
            if (!names.add(round.name())) {
                throw InputErrors.create(
                        "windows give two rounds the same start, and so a name such as " + round.name());
            }
        }
    }

    private static <T> T parseField(String field, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (TypeConversionException e) {
            throw InputErrors.create(field + ": " + e.getMessage());
        }
    }

    private static DayOfWeek parseDay(String text) {
        return Arrays.stream(DayOfWeek.values())
                .filter(day -> day.name().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> InputErrors.createMismatch("each of days", "a day such as \"MONDAY\"", text));
    }

    private static LocalWindow parseWindow(String text) {
        Matcher parts = WINDOW.matcher(text);
        if (!parts.matches()) {
            throw InputErrors.createMismatch("each of windows", "two local times such as \"17:00/19:00\"", text);
        }
        return new LocalWindow(
                LocalTime.parse(parts.group(1)), LocalTime.parse(parts.group(2).replace("24:00", "00:00")));
    }
}
