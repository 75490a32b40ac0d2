package dev.troth.core.validation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ApiError;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.ZoneLimit;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class DayValidationTest {
    private static final long START = 1_800_000_000_000L;

    private static RoundTerms.Builder createTerms() {
        RoundTerms.Builder terms = RoundTerms.newBuilder().setDeadlineMillis(START - 60_000);
        terms.getWindowBuilder().setStartMillis(START).setEndMillis(START + 1_800_000);
        terms.getIntervalsBuilder().setDurationMillis(900_000).addAllTargetKw(List.of(0L, 100L));
        return terms.addZoneLimits(ZoneLimit.newBuilder().setZone("line-7").setMaxKw(0));
    }

    private static void assertRefused(String message, Consumer<RoundTerms.Builder> change) {
        RoundTerms.Builder terms = createTerms();
        change.accept(terms);
        assertThat(Validation.validateRoundTerms(terms.build()))
                .extracting(ApiError::getMessage)
                .asString()
                .startsWith(message);
    }

    @Test
    void acceptsTermsBeforeAndAfterTheirDefaults() {
        RoundTerms terms = createTerms().setStandbyKw(10).setRequiredKw(100).build();

        assertThat(Validation.validateRoundTerms(terms)).isNull();
        assertThat(Validation.validateRoundTerms(Defaults.apply(terms))).isNull();
        assertThat(Defaults.apply(terms).getTargetKw()).isEqualTo(100);
    }

    @Test
    void namesTheInvalidFieldOfTheIntervals() {
        assertRefused("intervals.duration", terms -> terms.getIntervalsBuilder().setDurationMillis(0));
        assertRefused("intervals.duration", terms -> terms.getIntervalsBuilder().setDurationMillis(700_000));
        assertRefused("intervals.duration", terms -> terms.getIntervalsBuilder().setDurationMillis(1_000));
        assertRefused(
                "intervals.target_kw has 3 elements, but the window has 2",
                terms -> terms.getIntervalsBuilder().addTargetKw(1));
        assertRefused(
                "intervals.target_kw[0]", terms -> terms.getIntervalsBuilder().setTargetKw(0, -1));
        assertRefused(
                "intervals.target_kw must", terms -> terms.getIntervalsBuilder().setTargetKw(1, 0));
        assertRefused(
                "intervals.max_kw has 1", terms -> terms.getIntervalsBuilder().addMaxKw(100));
        assertRefused(
                "intervals.max_kw[1]",
                terms -> terms.getIntervalsBuilder().addMaxKw(0).addMaxKw(99));
        assertRefused(
                "intervals.shortfall.price_per_mwh",
                terms -> terms.getIntervalsBuilder().getShortfallBuilder().setPricePerMwh(-1));
        assertRefused(
                "intervals.shortfall.min_total_kw[0]",
                terms -> terms.getIntervalsBuilder()
                        .getShortfallBuilder()
                        .addMinTotalKw(1)
                        .addMinTotalKw(1));
        assertRefused("target_kw", terms -> terms.setTargetKw(99));
        assertRefused("cap_kw", terms -> terms.setCapKw(100));
        assertRefused("max_kw", terms -> terms.setMaxKw(100));
        assertRefused("deadline", terms -> terms.setDeadlineMillis(START + 894_000));
    }

    @Test
    void namesTheInvalidFieldOfAZoneLimit() {
        assertRefused(
                "zone_limits[0].zone", terms -> terms.getZoneLimitsBuilder(0).clearZone());
        assertRefused(
                "zone_limits[0] must", terms -> terms.getZoneLimitsBuilder(0).clearMaxKw());
        assertRefused(
                "zone_limits[0] must", terms -> terms.getZoneLimitsBuilder(0).setResource("a:line"));
        assertRefused(
                "zone_limits[0].max_kw", terms -> terms.getZoneLimitsBuilder(0).setMaxKw(-1));
        assertRefused(
                "zone_limits[0].resource",
                terms -> terms.getZoneLimitsBuilder(0).clearMaxKw().setResource("line"));
        assertRefused(
                "zone_limits[0].interval_max_kw has 1",
                terms -> terms.getZoneLimitsBuilder(0).clearMaxKw().addIntervalMaxKw(1));
        assertRefused(
                "zone_limits[0].interval_max_kw needs intervals",
                terms -> terms.clearIntervals()
                        .setTargetKw(1)
                        .getZoneLimitsBuilder(0)
                        .clearMaxKw()
                        .addIntervalMaxKw(1));
        assertRefused("cap_kw", terms -> terms.clearIntervals().setTargetKw(1).setCapKw(1));
    }
}
