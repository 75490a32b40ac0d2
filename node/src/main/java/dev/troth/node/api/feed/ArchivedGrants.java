package dev.troth.node.api.feed;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.key.Certificates;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Event;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores {@link AgentGrants} from the archived blocks of rules version 1. Runs on one executor, in short steps. */
public final class ArchivedGrants {
    private static final int MAX_STEP_BYTES = 256 << 10;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
    /** A block that no replica can repair must not suspend all later grants permanently. */
    private static final int MAX_RETRY_COUNT = 120;

    private static final Logger LOGGER = LoggerFactory.getLogger(ArchivedGrants.class);

    private final BlockHistory history;
    private final SerialExecutor diskExecutor;
    private final AgentGrants grants;
    private final Consumer<Set<String>> onRestored;
    private final long lastHeight;
    /** Has every listed agent. The height is 0 for one that has been listed since the resource's creation. */
    private final Map<String, Map<String, Long>> heightsByResourceAndSubject = new TreeMap<>();

    private long nextHeight = 1;
    private int retryCount;
    private boolean coversAllBlocks = true;

    /**
     * Call it before the replica executes a block.
     *
     * @param onRestored gets the subjects that have a grant
     */
    public ArchivedGrants(
            BlockHistory history, SerialExecutor diskExecutor, AgentGrants grants, Consumer<Set<String>> onRestored) {
        this.history = history;
        this.diskExecutor = diskExecutor;
        this.grants = grants;
        this.onRestored = onRestored;
        lastHeight = history.getCertifiedHeight();
    }

    public void startScan() {
        diskExecutor.execute(this::readNextBlocks);
    }

    private void readNextBlocks() {
        for (long stepBytes = 0; nextHeight <= lastHeight; nextHeight++) {
            if (stepBytes >= MAX_STEP_BYTES) {
                diskExecutor.execute(this::readNextBlocks);
                return;
            }
            try {
                ArchivedBlock block = history.readBlock(nextHeight);
                int version =
                        Certificates.getTrustedHeader(block.getCertificate()).getRulesVersion();
                if (Rules.decode(version).has(Feature.EFFECT_NOTICES)) {
                    break;
                }
                BlockEvents.fromArchive(block).list(Event.KindCase.ESCROW).forEach(this::applyEvent);
                stepBytes += block.getSerializedSize();
                retryCount = 0;
            } catch (ApiException e) {
                if (retryCount < MAX_RETRY_COUNT) {
                    retryCount++;
                    diskExecutor.schedule(RETRY_DELAY, this::readNextBlocks);
                    return;
                }
                LOGGER.warn("The feed may omit agents that were added at height={}: {}", nextHeight, e.getMessage());
                coversAllBlocks = false;
                stepBytes = MAX_STEP_BYTES;
            }
        }
        grants.restoreGrants(heightsByResourceAndSubject, coversAllBlocks);
        onRestored.accept(grants.listSubjects());
    }

    private void applyEvent(Event event) {
        if (!event.getEscrow().hasResourcePut()) {
            return;
        }
        Map<String, Long> previous = heightsByResourceAndSubject.get(event.getActorId());
        Map<String, Long> heights = new TreeMap<>();
        for (String subject : event.getEscrow().getResourcePut().getTerms().getAgentsList()) {
            heights.put(subject, previous == null ? 0 : previous.getOrDefault(subject, nextHeight));
        }
        heightsByResourceAndSubject.put(event.getActorId(), heights);
    }
}
