package dev.troth.node.runtime;

import dev.troth.ledger.store.MirroredStore;
import java.time.Duration;

/** Where full archive segments move, once their last block is older than {@code localRetention}. */
public record OffloadSettings(MirroredStore store, Duration localRetention) {}
