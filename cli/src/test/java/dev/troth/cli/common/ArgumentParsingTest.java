package dev.troth.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArgumentParsingTest {
    private static final Instant NOW = Instant.parse("2027-03-21T23:30:00Z");
    private static final TimeOptions WITHOUT_ZONE = new TimeOptions(NOW, null);
    private static final TimeOptions IN_PARIS = new TimeOptions(NOW, ZoneId.of("Europe/Paris"));

    @ParameterizedTest
    @ValueSource(strings = {"800MW", "0.8 GW", "800000kW", "800.000MW"})
    void readsPowerInAnyUnit(String text) {
        assertThat(Quantities.parsePowerKw(text)).isEqualTo(800_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "800",
                "800MWh",
                "800mW",
                "800mw",
                "0.5kW",
                "40.000kW",
                "1,5MW",
                "-1MW",
                "1e3kW",
                "9999999999999999GW",
                ""
            })
    void refusesPowerThatCouldBeMisread(String text) {
        assertThatThrownBy(() -> Quantities.parsePowerKw(text)).hasMessageContaining("'" + text + "'");
    }

    @Test
    void keepsEnergyAndPowerApart() {
        assertThat(Quantities.parseEnergyKwh("80MWh")).isEqualTo(80_000);
        assertThatThrownBy(() -> Quantities.parseEnergyKwh("80MW")).hasMessageContaining("kWh");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 999, 1000, 816_080, 800_000, Long.MAX_VALUE})
    void readsWhatItPrints(long kw) {
        assertThat(Quantities.parsePowerKw(Quantities.formatPower(kw))).isEqualTo(kw);
    }

    @ParameterizedTest
    @ValueSource(strings = {"15", "P1M", "P1Y", "-5s", "1.5h"})
    void refusesDurationWithoutFixedLength(String text) {
        assertThatThrownBy(() -> Durations.parse(text)).hasMessageContaining(text);
    }

    @ParameterizedTest
    @CsvSource({
        "2027-03-21T10:00Z, 2027-03-21T10:00:00Z",
        "2027-03-21T15:05:00+01:00, 2027-03-21T14:05:00Z",
        "+90s, 2027-03-21T23:31:30Z",
        "+PT15M, 2027-03-21T23:45:00Z",
        // It is already 22 March in Paris.
        "14:05, 2027-03-22T13:05:00Z",
        "2027-07-01T14:05, 2027-07-01T12:05:00Z"
    })
    void resolvesTime(String text, Instant expected) {
        assertThat(IN_PARIS.resolveMillis("--deadline", text)).isEqualTo(expected.toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource({"2027-03-28T02:30, skipped", "2027-10-31T02:30, repeated", "25:00, 25", "tomorrow, must be a time"})
    void refusesLocalTimeWithoutOneMeaning(String text, String cause) {
        assertThatThrownBy(() -> IN_PARIS.resolveMillis("--deadline", text))
                .hasMessageContainingAll("--deadline", cause);
    }

    @Test
    void neverAssumesATimeZone() {
        assertThatThrownBy(() -> WITHOUT_ZONE.resolveMillis("--deadline", "14:05"))
                .hasMessageContaining("--time-zone");
    }

    @ParameterizedTest
    @ValueSource(strings = {"+30m/1h", "+30m/PT1H", "+30m/+90m", "01:00/02:00", "2027-03-22T00:00Z/2027-03-22T01:00Z"})
    void resolvesWindow(String text) {
        assertThat(Text.formatWindow(IN_PARIS.resolveWindow("--window", text)))
                .isEqualTo("2027-03-22T00:00:00Z/2027-03-22T01:00:00Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-03-20", "2027-03-25"})
    void resolvesWindowEndOnTheDateOfItsStart(String date) {
        assertThat(Text.formatWindow(IN_PARIS.resolveWindow("--window", date + "T15:00/16:00")))
                .isEqualTo(date + "T14:00:00Z/" + date + "T15:00:00Z");
    }

    @Test
    void refusesAnEndedWindowOnlyWithoutADate() {
        assertThatThrownBy(() -> IN_PARIS.resolveEffectiveWindow("--step", "00:00/20m"))
                .hasMessageContaining("--step=00:00/20m is 2027-03-21T23:00:00Z/2027-03-21T23:20:00Z, which has ended");
        for (String text :
                new String[] {"00:00/1h", "2027-03-22T00:00/20m", "2027-03-21T23:00Z/20m", "+0s/1h", "23:30/00:20"}) {
            assertThat(IN_PARIS.resolveEffectiveWindow("--step", text))
                    .isEqualTo(IN_PARIS.resolveWindow("--step", text));
        }
    }

    @Test
    void namesTheOptionOfADurationInMonths() {
        assertThatThrownBy(() -> IN_PARIS.resolveWindow("--window", "+30m/P1M"))
                .hasMessageContaining("--window: the duration must be an ISO 8601 duration without months");
    }

    @Test
    void refusesAWindowWhoseEndHasTwoPossibleOffsets() {
        assertThatThrownBy(() -> IN_PARIS.resolveWindow("--window", "2027-01-10T23:00Z/23:30"))
                .hasMessageContaining("END without an offset");
        assertThat(Text.formatWindow(IN_PARIS.resolveWindow("--window", "2027-01-10T23:00+01:00/23:30")))
                .isEqualTo("2027-01-10T22:00:00Z/2027-01-10T22:30:00Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Z", "z", "+00:00", "+00"})
    void acceptsEveryNotationOfTheZoneOffsetInAWindowStart(String offset) {
        var options = new TimeOptions(Instant.EPOCH, ZoneId.of("Europe/London"));

        assertThat(Text.formatWindow(options.resolveWindow("--window", "2027-01-10T14:00" + offset + "/14:30")))
                .isEqualTo("2027-01-10T14:00:00Z/2027-01-10T14:30:00Z");
    }

    @Test
    void keepsControlCharactersOutOfTables() {
        var table = new Table("REASON");
        table.addRow("a\u001b[2J\nb");
        var output = new StringWriter();
        table.print(new PrintWriter(output));

        assertThat(output.toString().lines()).containsExactly("REASON", "a?[2J?b");
    }
}
