package dev.troth.core.closing;

import dev.troth.proto.GrantsYielded;
import dev.troth.proto.RoundEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules of a round that requests nothing for some claims, because its home expects it to abort for lack of others. */
public final class Yields {
    private Yields() {}

    /** Returns null if the round cannot yield, or has no claim on {@code resourceIds} that it has not yielded. */
    public static @Nullable RoundEvent decideYield(ClosingRound round, List<String> resourceIds, long nowMillis) {
        ClosingState state = round.getClosingState();
        List<String> yieldedIds = resourceIds.stream()
                .distinct()
                .map(state.getClaims()::findByResource)
                .filter(claim -> claim != null && !claim.isYielded())
                .map(claim -> claim.resourceId)
                .toList();
        return yieldedIds.isEmpty() || !state.canYield() || nowMillis >= getEndMillis(round)
                ? null
                : RoundEvent.newBuilder()
                        .setGrantsYielded(GrantsYielded.newBuilder().addAllResources(yieldedIds))
                        .build();
    }

    /** The second half of grace remains for regaining the grants. */
    static long getEndMillis(ClosingRound round) {
        long startMillis = round.getClosingState().getAttemptStartMillis();
        long waitMillis = ClosingTimes.getCutoffMillis(round, startMillis) - startMillis;
        return startMillis + Math.min(round.getTerms().getGraceMillis(), waitMillis) / 2;
    }

    /** Returns {@code neededKw} without the yielded claims, unless those are all that the round lacks. */
    static long[] subtractYielded(ClosingRound round, long[] neededKw, HomeContext home) {
        ClosingState state = round.getClosingState();
        if (!state.hasYielded() || !state.canYield() || home.nowMillis() >= getEndMillis(round)) {
            return neededKw;
        }
        Selections selections = state.getSelections();
        Selector.Result regained = selections.select(
                claim -> claim.isYielded() ? claim.getExpectedKw() : claim.getGrantedKw(),
                selections.getActive(),
                home);
        return regained.meetsTarget()
                ? neededKw
                : state.getClaims().listAll().stream()
                        .mapToLong(claim -> claim.isYielded() ? 0 : neededKw[claim.index])
                        .toArray();
    }
}
