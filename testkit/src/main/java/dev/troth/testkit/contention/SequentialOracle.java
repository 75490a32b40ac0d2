package dev.troth.testkit.contention;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Clears a market's rounds one after another in the order of priority. It uses no code of the product. */
public final class SequentialOracle {
    private final Market market;

    /** By resource and slot. */
    private final int[][] usedUnits;

    public SequentialOracle(Market market) {
        this.market = market;
        usedUnits = new int[market.resources().size()][Market.SLOT_COUNT];
    }

    /** Returns the resources that each round commits, by round id. The list of a round that aborts is empty. */
    public static Map<String, List<Integer>> clearRounds(Market market) {
        var oracle = new SequentialOracle(market);
        Map<String, List<Integer>> selections = new HashMap<>();
        market.rounds().stream()
                .sorted(Comparator.comparingInt(Market.Round::deadlineOffsetMillis)
                        .thenComparing(Market.Round::getId))
                .forEachOrdered(round -> {
                    selections.put(round.getId(), oracle.selectResources(round));
                    selections.get(round.getId()).forEach(index -> oracle.commitUnit(round, index));
                });
        return selections;
    }

    /** Returns what {@code round} would commit beside the commitments so far, or nothing if that misses its target. */
    public List<Integer> selectResources(Market.Round round) {
        List<Integer> selected = new ArrayList<>();
        for (int index : round.resourceIndexes()) {
            if (fitsUnit(round, index) && !(round.isCapped() && selected.size() == round.targetUnits())) {
                selected.add(index);
            }
        }
        return selected.size() >= round.targetUnits() ? selected : List.of();
    }

    /** Returns whether the unit fitted. */
    public boolean commitUnit(Market.Round round, int resourceIndex) {
        boolean fits = fitsUnit(round, resourceIndex);
        for (int slot = round.firstSlot(); slot < round.endSlot(); slot++) {
            usedUnits[resourceIndex][slot]++;
        }
        return fits;
    }

    private boolean fitsUnit(Market.Round round, int resourceIndex) {
        Market.Resource resource = market.resources().get(resourceIndex);
        int energyUnits = round.endSlot() - round.firstSlot();
        for (int slot = 0; slot < Market.SLOT_COUNT; slot++) {
            boolean isInWindow = slot >= round.firstSlot() && slot < round.endSlot();
            if (isInWindow && usedUnits[resourceIndex][slot] >= resource.capacityUnits()) {
                return false;
            }
            energyUnits += usedUnits[resourceIndex][slot];
        }
        return resource.energyUnits() == 0 || energyUnits <= resource.energyUnits();
    }
}
