package dev.troth.cli.day;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.Intervals;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TargetSheetTest {
    static final ZoneId PARIS = ZoneId.of("Europe/Paris");
    static final LocalDate SHORT_DAY = LocalDate.of(2027, 3, 28);
    static final LocalDate LONG_DAY = LocalDate.of(2027, 10, 31);
    private static final LocalDate PLAIN_DAY = LocalDate.of(2027, 4, 3);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "uuuu-MM-dd HH:mm",
                "uuuu-MM-dd HH:mm:ss",
                "uuuu-MM-dd'T'HH:mmXXX",
                "uuuu-MM-dd HH:mm:ssxx",
                "dd.MM.uuuu HH:mm",
                "dd.MM.uu HH:mm",
                "dd/MM/uuuu HH:mm:ss (z)",
                "dd-MM-uuuu HH:mm",
                "M/d/uuuu H:mm",
                "M/d/uu h:mm a",
                "M/d/uuuu h:mm:ss'\u202F'a",
                "uuuu/MM/dd H:mm",
                "H:mm",
                "hh:mm:ss a"
            })
    void readsEachTimeFormatOnDaysOf92And96And100Quarters(String pattern) {
        var format = DateTimeFormatter.ofPattern(pattern, Locale.ENGLISH);
        Map.of(SHORT_DAY, 92, PLAIN_DAY, 96, LONG_DAY, 100).forEach((date, count) -> {
            String text =
                    "Start,Target (MW)\r\n" + formatRows(date, (start, index) -> format.format(start) + "," + index);
            assertThat(parse(date, text).getIntervals().getTargetKwList())
                    .isEqualTo(LongStream.range(0, count)
                            .mapToObj(index -> index * 1000)
                            .toList());
        });
    }

    @Test
    void readsAGermanSheetWithRangesLimitsAndOtherDays() {
        var time = DateTimeFormatter.ofPattern("dd.MM.uuuu;HH:mm", Locale.ROOT);
        String rows = Stream.of(LONG_DAY.minusDays(1), LONG_DAY)
                .map(date -> formatRows(
                        date,
                        (start, _) -> time.format(start) + " - "
                                + start.plusMinutes(15).toLocalTime() + ";1.234,5;2000;50000;x"))
                .collect(Collectors.joining());
        RoundTerms.Builder terms = createTerms(LONG_DAY);
        List<String> notes = TargetSheet.parseInto(
                terms,
                "t.csv",
                "\uFEFFPrognose;;;;;\nDate;MTU (CET/CEST);Target [MW];Max MW;Limit line-7 (kW);Comment\n" + rows
                        + ";;;;;\n",
                new SheetFormat(PARIS, null));
        assertThat(terms.getIntervals().getTargetKwList()).hasSize(100).containsOnly(1_234_500L);
        assertThat(terms.getIntervals().getMaxKwList()).hasSize(100).containsOnly(2_000_000L);
        assertThat(terms.getZoneLimits(0).getZone()).isEqualTo("line-7");
        assertThat(terms.getZoneLimits(0).getIntervalMaxKwList()).hasSize(100).containsOnly(50_000L);
        assertThat(notes).containsExactly("ignored columns: Comment", "skipped 96 rows outside the window");
    }

    @Test
    void sortsRowsWhoseTimesAreUnambiguous() {
        List<Long> expectedKw = LongStream.range(0, 100).boxed().toList();
        List<BiFunction<ZonedDateTime, Integer, String>> formats = List.of(
                (_, index) -> (index + 1) + "," + index,
                (start, index) -> start.toOffsetDateTime() + "," + index,
                (start, index) ->
                        start.toLocalTime().toString().replace("02:", index < 12 ? "2A:" : "2B:") + "," + index);
        for (var format : formats) {
            assertThat(parse(LONG_DAY, "period,target_kw\n" + reverseLines(formatRows(LONG_DAY, format)))
                            .getIntervals()
                            .getTargetKwList())
                    .isEqualTo(expectedKw);
        }
    }

    @Test
    void readsTimesInTheZoneOfTheTitle() {
        String rows = formatRows(
                SHORT_DAY, (start, index) -> LocalDateTime.ofInstant(start.toInstant(), ZoneOffset.UTC) + "," + index);
        assertThat(parse(SHORT_DAY, "Start (UTC),target_kw\n" + rows)
                        .getIntervals()
                        .getTargetKw(91))
                .isEqualTo(91);
        assertThatThrownBy(() -> parse(SHORT_DAY, "Start (EET),target_kw\n" + rows))
                .hasMessageContaining("names another time zone than Europe/Paris");
    }

    @Test
    void namesTheClockChangeThatASheetOf96RowsIgnores() {
        String text = "start,target_kw\n" + formatRows(PLAIN_DAY, (start, _) -> start.toLocalTime() + ",5");
        assertThatThrownBy(() -> parse(SHORT_DAY, text))
                .hasMessageContainingAll(
                        "invalid rows: 4", "row 10: start \"02:00\" is skipped by a clock change in Europe/Paris");
        assertThatThrownBy(() -> parse(LONG_DAY, text))
                .hasMessageContainingAll(
                        "row 10: start \"02:00\" is repeated by a clock change in Europe/Paris",
                        "write 2027-10-31T02:00+02:00 or 2027-10-31T02:00+01:00",
                        "has 100 intervals of PT15M, and the file has 96 rows");
        assertThat(parse(SHORT_DAY, text.replaceAll("(?m)^(02:..),5", "$1,"))
                        .getIntervals()
                        .getTargetKwCount())
                .isEqualTo(92);
        assertThatThrownBy(() -> parse(LONG_DAY, "target_kw\n" + "5\n".repeat(96)))
                .hasMessageContaining("has 100 intervals");
    }

    @Test
    void refusesWhatItCouldMisread() {
        String text = "start,target_kw\n" + formatRows(PLAIN_DAY, (start, _) -> start.toLocalTime() + ",5");
        Map.of(
                        "08:14,5", "is not on a boundary of the intervals",
                        "08:00,5", "rows 34 and 35 both start at 2027-04-03T08:00+02:00",
                        "", "no row starts at 2027-04-03T08:15+02:00",
                        "08:15,", "target \"\" is not a non-negative number",
                        "08:15,1,500", "has 3 cells, but the header has 2",
                        "08:15,\"1,500\"", "give --decimal-mark",
                        "08:15,0.5", "is not a whole number of kW",
                        "46480.34375,5", "format the cell as a time",
                        "Total,480", "start \"Total\" is not a time",
                        "25:15,5", "is not a valid time")
                .forEach((row, message) -> assertThatThrownBy(() -> parse(PLAIN_DAY, text.replace("08:15,5", row)))
                        .hasMessageContaining(message));
        assertThatThrownBy(
                        () -> TargetSheet.parseInto(createTerms(PLAIN_DAY), "t.csv", text, new SheetFormat(null, null)))
                .hasMessageContaining("give --time-zone");
        assertThatThrownBy(() -> parse(PLAIN_DAY, text.replace("target_kw", "target_kw,Max")))
                .hasMessageContaining("may be a hard limit");
    }

    static RoundTerms.Builder createTerms(LocalDate date) {
        return RoundTerms.newBuilder()
                .setWindow(Window.newBuilder()
                        .setStartMillis(date.atStartOfDay(PARIS).toInstant().toEpochMilli())
                        .setEndMillis(
                                date.plusDays(1).atStartOfDay(PARIS).toInstant().toEpochMilli()))
                .setIntervals(Intervals.newBuilder()
                        .setDurationMillis(Duration.ofMinutes(15).toMillis()));
    }

    private static RoundTerms parse(LocalDate date, String text) {
        RoundTerms.Builder terms = createTerms(date);
        TargetSheet.parseInto(terms, "t.csv", text, new SheetFormat(PARIS, null));
        return terms.build();
    }

    private static String formatRows(LocalDate date, BiFunction<ZonedDateTime, Integer, String> formatter) {
        return IntStream.range(0, TargetSheet.countIntervals(createTerms(date)))
                .mapToObj(index -> formatter.apply(date.atStartOfDay(PARIS).plusMinutes(15L * index), index) + "\r\n")
                .collect(Collectors.joining());
    }

    private static String reverseLines(String text) {
        return String.join("\n", text.lines().toList().reversed());
    }
}
