package dev.troth.core.closing;

import dev.troth.core.probe.Freshness;
import dev.troth.core.rules.Rules;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;

/**
 * What a round's evaluation reads besides the round itself. A replay takes these facts from the round's events.
 *
 * @param discontinuityMillis when the home's leader last changed or its block time last jumped
 * @param skippedMillis the total block time that the home's running clock has not counted
 * @param backlogMillis for how long the round has waited behind others of its deadline
 * @param leads how long before a deadline the home asks each organization, in milliseconds
 * @param searchSteps takes the steps of each selection, which count as the block's work
 */
public record HomeContext(
        Rules blockRules,
        PeerRules peerRules,
        long nowMillis,
        long discontinuityMillis,
        long skippedMillis,
        long backlogMillis,
        ToIntFunction<String> leads,
        Freshness freshness,
        GrantPools pools,
        LongConsumer searchSteps) {
    HomeContext withSearchSteps(LongConsumer consumer) {
        return new HomeContext(
                blockRules,
                peerRules,
                nowMillis,
                discontinuityMillis,
                skippedMillis,
                backlogMillis,
                leads,
                freshness,
                pools,
                consumer);
    }
}
