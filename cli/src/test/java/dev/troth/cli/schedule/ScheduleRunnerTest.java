package dev.troth.cli.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Text;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.json.Times;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScheduleRunnerTest {
    private static final String DAY_AHEAD = """
            {'name': 'day', 'time_zone': 'Europe/Paris', 'opens': 'D-1 08:00', 'deadline': 'D-1 12:00',
             'targets_file': '{date}.csv', 'terms': {'intervals': {'duration': 'PT15M', 'max_kw': [9]}}}""";
    private static final String QUARTERS = """
            {'name': 'q', 'time_zone': 'Europe/Paris', 'split': '15m', 'opens': 'D-1 08:00', 'deadline': 'T-25m',
             'terms': {'target_kw': 5}}""";

    private final List<OpenRoundRequest> requests = new ArrayList<>();
    private final Deque<ErrorCode> refusals = new ArrayDeque<>();
    private final StringWriter errors = new StringWriter();

    @TempDir
    Path directory;

    @Test
    void opensADayOnceBetweenItsOpeningAndItsDeadline() throws IOException {
        Files.writeString(directory.resolve("2027-10-31.csv"), "target_kw\n" + "5\n".repeat(100));
        ScheduleRunner runner = createRunner(DAY_AHEAD);
        runner.openDueRounds(Instant.parse("2027-10-30T05:59:59Z"));
        assertThat(requests).isEmpty();
        runner.openDueRounds(Instant.parse("2027-10-30T06:00:00Z"));
        runner.openDueRounds(Instant.parse("2027-10-30T07:00:00Z"));
        assertThat(requests).hasSize(1);
        RoundTerms terms = requests.getFirst().getTerms();
        assertThat(requests.getFirst().getName()).isEqualTo("day-2027-10-31");
        assertThat(Text.formatWindow(terms.getWindow())).isEqualTo("2027-10-30T22:00:00Z/2027-10-31T23:00:00Z");
        assertThat(Times.formatTime(terms.getDeadlineMillis())).isEqualTo("2027-10-30T10:00:00Z");
        assertThat(terms.getIntervals().getMaxKwList()).hasSize(100).containsOnly(9L);

        createRunner(DAY_AHEAD).openDueRounds(Instant.parse("2027-10-30T09:59:59Z"));
        createRunner(DAY_AHEAD).openDueRounds(Instant.parse("2027-10-30T10:00:00Z"));
        assertThat(requests).as("a restart repeats the same request").hasSize(2).containsOnly(requests.getFirst());
    }

    @Test
    void splitsADayWithAClockChangeIntoAdjacentRoundsWithDistinctNames() throws IOException {
        for (var day : List.of(Map.entry("2027-03-28", 92), Map.entry("2027-10-31", 100))) {
            requests.clear();
            createRunner(QUARTERS)
                    .openDueRounds(Instant.parse(day.getKey() + "T00:00:00Z").minus(Duration.ofHours(3)));
            List<OpenRoundRequest> rounds = requests.stream()
                    .filter(request -> request.getName().contains(day.getKey()))
                    .toList();
            assertThat(rounds)
                    .hasSize(day.getValue())
                    .extracting(OpenRoundRequest::getName)
                    .doesNotHaveDuplicates();
            for (int index = 1; index < rounds.size(); index++) {
                assertThat(rounds.get(index).getTerms().getWindow().getStartMillis())
                        .isEqualTo(rounds.get(index - 1).getTerms().getWindow().getEndMillis());
            }
        }
        assertThat(requests).extracting(OpenRoundRequest::getName).contains("q-2027-10-31T0245", "q-2027-10-31T0200B");
    }

    @Test
    void takesAnOrdinaryRoundsTargetFromItsRowOnTheChosenDays() throws IOException {
        Files.writeString(directory.resolve("t.csv"), "start,target_mw\n2027-06-04 22:00,7\n2027-06-05 22:00,8\n");
        createRunner("""
                {'name': 'night', 'time_zone': 'America/New_York', 'days': ['friday'], 'windows': ['22:00/06:00'],
                 'opens': 'T-2d', 'deadline': 'D 21:00', 'targets_file': 't.csv'}""").openDueRounds(Instant.parse("2027-06-04T12:00:00Z"));
        assertThat(requests).singleElement().satisfies(request -> {
            assertThat(request.getName()).isEqualTo("night-2027-06-04T2200");
            assertThat(request.getTerms().getTargetKw()).isEqualTo(7_000);
            assertThat(Text.formatWindow(request.getTerms().getWindow()))
                    .isEqualTo("2027-06-05T02:00:00Z/2027-06-05T10:00:00Z");
        });
    }

    @Test
    void retriesUntilTheDeadlineAndReportsEachCauseOnce() throws IOException {
        ScheduleRunner runner = createRunner(DAY_AHEAD);
        Instant opening = Instant.parse("2027-06-01T06:00:00Z");
        assertThat(runner.openDueRounds(opening)).isEqualTo(ExitStatus.FAILURE);
        runner.openDueRounds(opening.plusSeconds(60));
        assertThat(errors.toString()).containsOnlyOnce("2027-06-02.csv: no such file");

        Files.writeString(directory.resolve("2027-06-02.csv"), "target_kw\n" + "5\n".repeat(96));
        refusals.add(ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertThat(runner.openDueRounds(opening.plusSeconds(120))).isEqualTo(ExitStatus.UNKNOWN_RESULT);
        assertThat(runner.openDueRounds(opening.plusSeconds(180))).isZero();
        assertThat(requests).hasSize(2);

        runner.openDueRounds(opening.plus(Duration.ofHours(24)));
        runner.openDueRounds(opening.plus(Duration.ofHours(28)));
        assertThat(errors.toString()).containsOnlyOnce("MISSED").contains("day-2027-06-03: MISSED");
    }

    @Test
    void leavesARoundWithOtherTermsAlone() throws IOException {
        ScheduleRunner runner = createRunner(QUARTERS.replace("'split': '15m',", ""));
        refusals.add(ErrorCode.ERROR_CODE_ID_CONFLICT);
        assertThat(runner.openDueRounds(Instant.parse("2027-06-01T06:00:00Z"))).isEqualTo(ExitStatus.FAILURE);
        runner.openDueRounds(Instant.parse("2027-06-01T07:00:00Z"));
        assertThat(requests).hasSize(1);
        assertThat(errors.toString()).contains("q-2027-06-02: is left as it is: ID_CONFLICT");
    }

    @Test
    void namesTheInvalidFieldOfATemplate() {
        Map.of(
                        List.of("Europe/Paris", "Paris"), "time_zone: expected an IANA time zone",
                        List.of("D-1 08:00", "08:00"), "opens must be a time such as",
                        List.of("D-1 08:00", "T-20m"), "opens=T-20m must be before deadline=T-25m",
                        List.of("15m", "0m"), "split must be a positive whole number of minutes",
                        List.of("'target_kw': 5", ""), "give either targets_file or a target_kw",
                        List.of("'split'", "'days': ['Mon'], 'split'"), "each of days must be",
                        List.of("'split'", "'windows': ['10:00/12:00', '11:00/13:00'], 'split'"), "the same start",
                        List.of("'split'", "'every'"), "unknown field every")
                .forEach((edit, message) -> assertThatThrownBy(
                                () -> createRunner(QUARTERS.replace(edit.getFirst(), edit.getLast())))
                        .hasMessageContainingAll("template.json", message));
    }

    private ScheduleRunner createRunner(String template) throws IOException {
        Path file = Files.writeString(directory.resolve("template.json"), template.replace('\'', '"'));
        return new ScheduleRunner(RoundSchedule.read(file), this::openRound, _ -> {}, new PrintWriter(errors));
    }

    private CompletableFuture<Round> openRound(OpenRoundRequest request) {
        requests.add(request);
        return refusals.isEmpty()
                ? CompletableFuture.completedFuture(Round.getDefaultInstance())
                : CompletableFuture.failedFuture(ApiErrors.createException(refusals.remove(), "planned"));
    }
}
