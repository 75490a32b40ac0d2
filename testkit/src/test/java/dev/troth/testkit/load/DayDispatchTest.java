package dev.troth.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.DayResult;
import dev.troth.proto.Effect;
import dev.troth.proto.PledgeTerms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants errors in a valid dispatch, in which the backstop alone meets every target. */
class DayDispatchTest {
    private final DayWorkload workload = new DayWorkload(List.of("org-01", "org-02"), 400, 1_800_000_000_000L, 1, "t-");
    private final List<Long> targetsKw = workload.getTerms().getIntervals().getTargetKwList();
    private final List<Effect> effects = new ArrayList<>();
    private final Map<String, PledgeTerms> termsByPledgeId = new HashMap<>();

    @BeforeEach
    void callBackstop() {
        List<PledgeTerms> pledges = workload.getBidders().getLast().pledges();
        IntStream.range(0, pledges.size()).forEach(index -> addEffect(pledges.get(index), targetsKw.get(index)));
        assertThat(listViolations()).isEmpty();
    }

    @Test
    void reportsAMissingEffect() {
        effects.removeFirst();
        assertThat(listViolations()).containsExactly("day_committed_kw", "day_cost", "day_total");
    }

    @Test
    void reportsAnEffectWithTheRoundsWindow() {
        effects.set(
                0,
                effects.getFirst().toBuilder()
                        .setWindow(workload.getTerms().getWindow())
                        .build());
        assertThat(listViolations()).contains("day_effect_terms");
    }

    @Test
    void reportsBrokenGroupsAndZoneLimits() {
        workload.getBidders().stream()
                .flatMap(bidder -> bidder.pledges().stream())
                .filter(PledgeTerms::hasGroup)
                .forEach(pledge -> addEffect(pledge, pledge.getKw()));
        assertThat(listViolations()).contains("day_effect_terms", "day_escrow", "day_run", "day_zone_limit");
    }

    private void addEffect(PledgeTerms pledge, long kw) {
        String id = "org-01:p" + termsByPledgeId.size();
        termsByPledgeId.put(id, pledge);
        effects.add(Effect.newBuilder()
                .setId(id)
                .setResource(pledge.getResource())
                .setWindow(pledge.getWindow())
                .setPricePerMwh(pledge.getPricePerMwh())
                .setKw(kw)
                .build());
    }

    private List<String> listViolations() {
        long cost = 100_000 * targetsKw.stream().mapToLong(Long::longValue).sum();
        DayResult result = DayResult.newBuilder()
                .setCost(Long.toString(cost))
                .addAllCommittedKw(targetsKw)
                .build();
        return new DayDispatch(workload, effects).listViolations(result, termsByPledgeId);
    }
}
