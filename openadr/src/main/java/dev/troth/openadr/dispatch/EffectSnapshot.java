package dev.troth.openadr.dispatch;

import java.time.Instant;
import java.util.List;
import java.util.Set;

/**
 * One resource's recent and future effects.
 *
 * @param effects in feed order, including the declined ones
 * @param lastExpiredEnd the latest end among the effects that are too old to be listed
 */
record EffectSnapshot(List<CertifiedEffect> effects, Set<String> declinedIds, Instant lastExpiredEnd) {}
