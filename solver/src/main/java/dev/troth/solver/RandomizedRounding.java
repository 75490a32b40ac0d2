package dev.troth.solver;

import dev.troth.core.day.DayGroup;
import dev.troth.core.day.DaySelection;
import dev.troth.core.day.MarketDay;
import dev.troth.core.day.Relaxation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Turns the mean amounts of a price search into the start of a local search. Each group keeps its mean energy, and draws its
 * members independently of the others. A single minimizer would put all similar groups into the same intervals.
 */
final class RandomizedRounding {
    private record Draw(int index, double rank) {}

    private RandomizedRounding() {}

    static long[] roundAmounts(MarketDay day, Relaxation relaxation, PriceSearch prices, SplittableRandom random) {
        var selection = new DaySelection(day);
        for (int index = 0; index < day.getPledgeCount(); index++) {
            if (day.getGroupIndex(index) == MarketDay.NONE) {
                selection.setKw(index, roundAmount(prices.getMeanKw(index), day.getMinKw(index), random));
            }
        }
        for (DayGroup group : day.getGroups()) {
            List<Draw> draws = new ArrayList<>();
            double remainingEnergy = 0;
            for (int position = 0; position < group.getMemberCount(); position++) {
                int index = group.getMember(position);
                double energy = prices.getMeanKw(index) * day.getLength(index);
                if (energy > 0) {
                    draws.add(new Draw(index, random.nextExponential() / energy));
                    remainingEnergy += energy;
                }
            }
            draws.sort(Comparator.comparingDouble(Draw::rank));
            for (Draw draw : draws) {
                int index = draw.index();
                long allowedKw = Math.min(relaxation.getUpperKw(index), selection.getGroupAllowanceKw(index));
                if (allowedKw >= day.getMinKw(index) && remainingEnergy > 0) {
                    double kw = Math.min((double) allowedKw, remainingEnergy / day.getLength(index));
                    selection.setKw(index, roundAmount(kw, day.getMinKw(index), random));
                    remainingEnergy -= kw * day.getLength(index);
                }
            }
        }
        return selection.copyAmounts();
    }

    private static long roundAmount(double kw, long minKw, SplittableRandom random) {
        return random.nextDouble() * (double) minKw < kw ? Math.max(minKw, Math.round(kw)) : 0;
    }
}
