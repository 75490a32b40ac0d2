package dev.troth.core.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.validation.Limits;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.Window;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EnergyBudgetsTest {
    private static final long MILLIS_PER_HOUR = 3_600_000;
    private static final int PERIOD_COUNT = 12;

    private record Load(Window window, long kw, UsageLevel level) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<EnergyBudget> budgets = new ArrayList<>();
    private final List<Load> loads = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "3, 1000000, 4",
        "3600000, 40, 300",
        "2678400000, 100000000, 700000000000",
        "2678400000, 1000000000000, 700000000000",
        "1, 1000000000000, 700000000000"
    })
    void agreesWithSumsOverEveryPeriod(long maxLengthMillis, long maxKw, long maxKwh) {
        long endMillis = 0;
        for (int index = 0; index < PERIOD_COUNT; index++) {
            long startMillis = endMillis + random.nextInt(2) * random.nextLong(maxLengthMillis + 1);
            endMillis = startMillis + 1 + random.nextLong(maxLengthMillis);
            budgets.add(EnergyBudget.newBuilder()
                    .setPeriod(Windows.create(startMillis, endMillis))
                    .setEnergyKwh(random.nextLong(maxKwh / 2, maxKwh + 1))
                    .build());
        }
        EnergyBudgets actual = new EnergyBudgets(budgets, Map.of());

        for (int step = 0; step < 3_000; step++) {
            if (random.nextInt(8) < loads.size()) {
                addLoad(actual, loads.remove(random.nextInt(loads.size())), -1);
            } else {
                loads.add(new Load(drawWindow(endMillis), 1 + random.nextLong(maxKw), drawLevel()));
                addLoad(actual, loads.getLast(), 1);
            }
            Window window = drawWindow(endMillis);
            UsageLevel level = drawLevel();
            assertThat(actual.getFreeKw(window, level)).isEqualTo(computeFreeKw(window, level, window, 0));
            Window other = drawWindow(endMillis);
            long otherKw = Math.min(maxKw, actual.getFreeKw(other, UsageLevel.RESERVED)) / 2;
            assertThat(actual.getUnreservedKwBeside(window, other, otherKw))
                    .isEqualTo(computeFreeKw(window, UsageLevel.RESERVED, other, otherKw));
        }
    }

    private static void addLoad(EnergyBudgets actual, Load load, int sign) {
        long kw = sign * load.kw;
        switch (load.level) {
            case RESERVED -> actual.add(load.window, kw, 0, 0);
            case PRECOMMITTED -> actual.add(load.window, 0, kw, kw);
            case LOCKED -> actual.add(load.window, 0, 0, kw);
        }
    }

    private long computeFreeKw(Window window, UsageLevel level, Window other, long otherKw) {
        long freeKw = Long.MAX_VALUE;
        for (EnergyBudget budget : budgets) {
            Window period = budget.getPeriod();
            if (Windows.overlap(period, window) && Windows.overlap(period, other)) {
                BigInteger remaining = BigInteger.valueOf(budget.getEnergyKwh() * MILLIS_PER_HOUR)
                        .subtract(computeEnergy(period, other, otherKw));
                for (Load load : loads) {
                    if (load.level.compareTo(level) <= 0) {
                        remaining = remaining.subtract(computeEnergy(period, load.window, load.kw));
                    }
                }
                long periodKw = remaining.signum() < 0
                        ? -1
                        : remaining.divide(computeEnergy(period, window, 1)).longValueExact();
                freeKw = Math.min(freeKw, Math.min(periodKw, Limits.MAX_CAPACITY_KW));
            }
        }
        return freeKw;
    }

    private static BigInteger computeEnergy(Window period, Window window, long kw) {
        return BigInteger.valueOf(kw).multiply(BigInteger.valueOf(Windows.getOverlapMillis(period, window)));
    }

    private UsageLevel drawLevel() {
        return List.of(UsageLevel.values()).get(random.nextInt(UsageLevel.values().length));
    }

    private Window drawWindow(long endMillis) {
        long startMillis = random.nextLong(endMillis + 1);
        return Windows.create(startMillis, random.nextLong(startMillis, endMillis + 1) + 1);
    }
}
