package dev.troth.testkit.load;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a workload is sent.
 *
 * @param connectionCount for each organization; they rotate over its replicas
 * @param batchInterval pledges are held until the next multiple of this, which counts toward their latency
 * @param agentTokens each resource has an agent with its own token, except on a stream, which has one token
 * @param openRoundCount further rounds that stay open throughout
 * @param deliveryDelay from the start of the set-up to the first delivery window
 * @param setupTime allowed for opening the workload's rounds; null to estimate it
 * @param drainTimeout how long answers and outcomes may take after the last deadline and fault
 * @param replay the checker also re-executes every log
 * @param readFeeds the driver also reads every effect feed during the run
 * @param acknowledgeEffects it acknowledges each effect that it reads
 * @param singleAcknowledgements it does so with one call for each effect, instead of batches
 */
public record LoadOptions(
        Transport transport,
        int connectionCount,
        Duration batchInterval,
        boolean agentTokens,
        int openRoundCount,
        Duration deliveryDelay,
        @Nullable Duration setupTime,
        Duration drainTimeout,
        boolean replay,
        boolean readFeeds,
        boolean acknowledgeEffects,
        boolean singleAcknowledgements) {

    public enum Transport {
        STREAM,
        UNARY,
        HTTP
    }
}
