package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the same contended rounds of two homes under rules versions 4 and 5, and compares their outcomes. */
class RandomExpiryTest {
    /** Relative to the deadline. 0 omits {@code decide_by}. */
    private static final long[] DECIDE_BY_MILLIS = {0, 0, 200, 1_000, 2_500, 4_000};

    private static final long RESUME_MILLIS = DEADLINE + 5_000;

    /** The first four form a chain of overlaps, and the last overlaps none. */
    private static final List<Window> WINDOWS = List.of(
            createWindow(1, 2), createWindow(1, 3), createWindow(2, 4), createWindow(3, 4), createWindow(30, 31));

    private enum Fault {
        NONE,
        PAUSED_OWNER,
        CANCELLATION,
        PAUSED_OWNER_AND_HOME
    }

    private static final class Workload extends Scenario {
        private final SplittableRandom random;
        /** Separate from {@link #random}, so that {@link #windowCount} changes only the windows of a seed. */
        private final SplittableRandom windowRandom;

        private final int windowCount;
        private final Fault fault;
        private final List<String> roundIds = new ArrayList<>();

        Workload(long seed, Rules rules, int windowCount) {
            super(rules);
            this.windowCount = windowCount;
            windowRandom = new SplittableRandom(~seed);
            random = new SplittableRandom(seed);
            List<Fault> faults = List.of(Fault.values());
            fault = faults.get(Math.floorMod(seed, faults.size()));
        }

        void runRounds() {
            int roundCount = random.nextInt(3, 7);
            int resourceCount = random.nextInt(2, 6);
            for (int index = 0; index < resourceCount; index++) {
                putResources(10, "east:r" + index);
            }
            putResources(1_000, "west:factory");
            for (int index = 0; index < roundCount; index++) {
                addRound(index, resourceCount);
            }
            injectFault();
            federation.runUntil(RESUME_MILLIS - 1);
        }

        /** A paused home's own rounds are omitted, because version 5 can decide them a round trip later, within the pause. */
        List<String> listRoundIds(Predicate<Round> filter) {
            return roundIds.stream()
                    .filter(id -> fault != Fault.PAUSED_OWNER_AND_HOME || !id.startsWith("north:"))
                    .filter(id -> filter.test(getRound(id)))
                    .toList();
        }

        private void addRound(int index, int resourceCount) {
            String roundId = (random.nextBoolean() ? "home:c" : "north:c") + index;
            int claimCount = random.nextInt(1, Math.min(3, resourceCount) + 1);
            boolean needsFactory = pausesOwner() && random.nextInt(3) == 0;
            long targetKw = 10L * (random.nextInt(1, claimCount + 1) + (needsFactory ? 1 : 0));
            long decideByMillis = DECIDE_BY_MILLIS[random.nextInt(DECIDE_BY_MILLIS.length)];
            RoundTerms.Builder terms = createRoundTerms(targetKw)
                    .setWindow(WINDOWS.get(windowRandom.nextInt(windowCount)))
                    .setDeadlineMillis(DEADLINE + index)
                    .setDecideByMillis(decideByMillis == 0 ? 0 : DEADLINE + decideByMillis)
                    .setCapKw(random.nextInt(5) == 0 ? targetKw : 0);
            openRound(roundId, terms);
            roundIds.add(roundId);
            if (needsFactory) {
                submitAccepted(roundId, "f" + index, createFirm("west:factory", 10));
            }
            random.ints(0, resourceCount)
                    .distinct()
                    .limit(claimCount)
                    .forEach(resource -> submitAccepted(
                            roundId, "p" + index + "-" + resource, createShared("east:r" + resource, 10)));
        }

        private void injectFault() {
            if (pausesOwner()) {
                federation.pause("west", RESUME_MILLIS);
            }
            if (fault == Fault.PAUSED_OWNER_AND_HOME) {
                federation.runUntil(DEADLINE + random.nextInt(-200, 200));
                federation.pause("north", RESUME_MILLIS);
            } else if (fault == Fault.CANCELLATION) {
                federation.runUntil(DEADLINE + random.nextInt(200));
                String roundId = roundIds.get(random.nextInt(roundIds.size()));
                federation.execute(Identifiers.getOrganizationId(roundId), OPERATOR, createCancel(roundId));
            }
        }

        private boolean pausesOwner() {
            return fault == Fault.PAUSED_OWNER || fault == Fault.PAUSED_OWNER_AND_HOME;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void expiresNoRoundThatVersion4Finalizes(int windowCount) {
        Seeds.checkAll(60, seed -> {
            var version5 = new Workload(seed, Rules.VERSION_5, windowCount);

            assertThat(listRegressedRoundIds(seed, version5))
                    .as("rounds that finalize under version 4 and expire under version 5")
                    .isEmpty();
            version5.federation.runFor(10_000);
            Promises.checkAll(version5.federation);
        });
    }

    /**
     * Expected failure, and the only two of the first 2,500 seeds with one window. A round with time to spare awaits an earlier
     * round's request, and so delays one whose {@code decide_by} is 200 ms after the deadline.
     */
    @ParameterizedTest
    @ValueSource(longs = {2_062, 2_497})
    @Tag("known-issue")
    void expiresARoundBehindARivalThatAwaitedAnEarlierRequest(long seed) {
        assertThat(listRegressedRoundIds(seed, new Workload(seed, Rules.VERSION_5, /* windowCount= */ 1)))
                .hasSize(1);
    }

    private static List<String> listRegressedRoundIds(long seed, Workload version5) {
        var version4 = new Workload(seed, Rules.VERSION_4, version5.windowCount);
        version4.runRounds();
        version5.runRounds();
        List<String> finalizedIds = version4.listRoundIds(round -> round.getStatus() == ROUND_STATUS_FINALIZED);
        return version5.listRoundIds(
                round -> round.getAbortReason() == ABORT_REASON_EXPIRED && finalizedIds.contains(round.getId()));
    }
}
