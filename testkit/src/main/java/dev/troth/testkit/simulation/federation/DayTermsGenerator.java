package dev.troth.testkit.simulation.federation;

import dev.troth.proto.Escrow;
import dev.troth.proto.Intervals;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import java.util.List;

/** Turns drawn rounds into market days or rounds with zone limits, and drawn pledges into theirs. */
final class DayTermsGenerator {
    private static final List<String> ZONES = List.of("east", "west");

    private final Choices choices;

    DayTermsGenerator(Choices choices) {
        this.choices = choices;
    }

    RoundTerms drawRound(RoundTerms ordinary) {
        RoundTerms.Builder terms = ordinary.toBuilder().clearCapKw();
        long windowMillis =
                ordinary.getWindow().getEndMillis() - ordinary.getWindow().getStartMillis();
        boolean startsAtOnce = ordinary.getWindow().getStartMillis() == ordinary.getDeadlineMillis();
        if (choices.drawChance(0.8)) {
            startsAtOnce |= choices.drawChance(0.3);
            long startMillis = startsAtOnce
                    ? ordinary.getDeadlineMillis()
                    : ordinary.getWindow().getStartMillis();
            int count = choices.drawInt(1, 3);
            // The intervals of a round that starts at once pass during the run.
            long durationMillis = startsAtOnce ? choices.drawInt(7_000, 10_000) : windowMillis / count;
            terms.clearTargetKw()
                    .setIntervals(drawIntervals(count).setDurationMillis(durationMillis))
                    .getWindowBuilder()
                    .setStartMillis(startMillis)
                    .setEndMillis(startMillis + count * durationMillis);
        } else if (choices.drawChance(0.5)) {
            terms.setMaxKw(terms.getTargetKw() + 10L * choices.drawInt(0, 3));
        }
        if (!terms.hasIntervals() || choices.drawChance(0.4)) {
            terms.addZoneLimitsBuilder().setZone(choices.drawElement(ZONES)).setMaxKw(10L * choices.drawInt(1, 6));
        }
        // Standby keeps a round from settling until its window ends.
        if (startsAtOnce) {
            terms.setStandbyKw(10L * choices.drawInt(1, 6));
        }
        if (!startsAtOnce && choices.drawChance(0.15)) {
            terms.setRequiredKw(10);
        }
        return terms.build();
    }

    /** A replacement keeps the window and the group that follow from {@code chainName}, the name of the first pledge. */
    PledgeTerms drawPledge(RoundTerms round, PledgeTerms ordinary, String chainName) {
        PledgeTerms.Builder terms = ordinary.toBuilder()
                .setEscrow(Escrow.ESCROW_FIRM)
                .setPricePerMwh(choices.drawInt(-1, 9))
                .setStandby(!ordinary.hasCondition() && choices.drawChance(0.7));
        int count = round.getIntervals().getTargetKwCount();
        int hash = Math.floorMod(chainName.hashCode(), 1_000);
        if (count > 0 && hash % 4 != 0) {
            int start = hash / 4 % count;
            int end = start + 1 + hash / 12 % (count - start);
            long durationMillis = round.getIntervals().getDurationMillis();
            terms.setWindow(Window.newBuilder()
                    .setStartMillis(round.getWindow().getStartMillis() + start * durationMillis)
                    .setEndMillis(round.getWindow().getStartMillis() + end * durationMillis));
        }
        if (count > 0 && hash % 5 < 3) {
            int variant = (int) (round.getDeadlineMillis() % 6);
            terms.getGroupBuilder().setName("day").setMaxCount(variant % 3).setMaxKwh(variant < 3 ? 0 : 40);
        }
        return terms.build();
    }

    private Intervals.Builder drawIntervals(int count) {
        Intervals.Builder intervals = Intervals.newBuilder();
        boolean hasMaximum = choices.drawChance(0.3);
        for (int index = 0; index < count; index++) {
            intervals.addTargetKw(10L * choices.drawInt(index == 0 ? 1 : 0, 4));
            if (hasMaximum) {
                intervals.addMaxKw(intervals.getTargetKw(index) + 10L * choices.drawInt(0, 3));
            }
        }
        if (choices.drawChance(0.4)) {
            intervals.getShortfallBuilder().setPricePerMwh(choices.drawInt(3, 20));
        }
        return intervals;
    }
}
