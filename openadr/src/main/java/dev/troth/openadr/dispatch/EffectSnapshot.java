package dev.troth.openadr.dispatch;

import static java.time.temporal.ChronoUnit.DAYS;

import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One resource's recent and future effects.
 *
 * @param history in feed order
 * @param lastExpiredEnd the latest end among the effects that are too old to be listed
 * @param unorderedDeclinedIds the declines that {@code history} lacks, because rules version 1 puts none in the feed
 * @param deferredIds the effects that were decided before their window began, and issued after that
 */
record EffectSnapshot(
        List<Change> history, Instant lastExpiredEnd, Set<String> unorderedDeclinedIds, Set<String> deferredIds) {
    /**
     * Identifies the snapshot from which a distribution was derived.
     *
     * @param changeKey empty for an empty history
     * @param recoveryCount the number of site recoveries that precede the snapshot
     */
    record Position(String changeKey, Set<String> unorderedDeclinedIds, Instant expiryThreshold, long recoveryCount) {
        static final Position START = new Position("", Set.of(), Instant.EPOCH, 0);
    }

    /** The issue of an effect, or its decline. */
    record Change(CertifiedEffect effect, boolean isDecline) {
        String getKey() {
            return (isDecline ? "declined " : "issued ") + effect.id();
        }
    }

    /**
     * An ended effect can still be part of a current event, whose id changes when that effect expires. The threshold
     * moves only once a day, so that such changes are rare.
     */
    static Instant computeExpiryThreshold(Instant now) {
        return now.truncatedTo(DAYS).minus(1, DAYS);
    }

    /** Returns this snapshot without the effects that ended before {@code expiryThreshold}. */
    EffectSnapshot expireEffects(Instant expiryThreshold) {
        Map<Boolean, List<Change>> changesByExpiry = history.stream()
                .collect(Collectors.partitioningBy(
                        change -> change.effect().end().isBefore(expiryThreshold)));
        Instant expiredEnd = changesByExpiry.getOrDefault(true, List.of()).stream()
                .map(change -> change.effect().end())
                .max(Comparator.naturalOrder())
                .orElse(lastExpiredEnd);
        return new EffectSnapshot(
                changesByExpiry.getOrDefault(false, List.of()), expiredEnd, unorderedDeclinedIds, deferredIds);
    }

    EffectSnapshot withoutEffects(Set<CertifiedEffect> excludedEffects) {
        return new EffectSnapshot(
                history.stream()
                        .filter(change -> !excludedEffects.contains(change.effect()))
                        .toList(),
                lastExpiredEnd,
                unorderedDeclinedIds,
                deferredIds);
    }

    /** Returns the effects in feed order, including the declined ones. */
    List<CertifiedEffect> listEffects() {
        return history.stream()
                .filter(change -> !change.isDecline())
                .map(Change::effect)
                .toList();
    }

    Set<String> listOrderedDeclinedIds() {
        return history.stream()
                .filter(Change::isDecline)
                .map(change -> change.effect().id())
                .collect(Collectors.toSet());
    }

    /** Returns the index in {@code history} of the last change that {@code position} reflects, or -1. */
    int findIndex(Position position) {
        return history.stream().map(Change::getKey).toList().indexOf(position.changeKey());
    }

    /** Returns the effects that were issued or declined after {@code position}. */
    List<CertifiedEffect> listChangedEffects(Position position) {
        Set<String> declinedIds = Sets.difference(unorderedDeclinedIds, position.unorderedDeclinedIds());
        return Stream.concat(
                        history.stream().skip(findIndex(position) + 1L).map(Change::effect),
                        listEffects().stream().filter(effect -> declinedIds.contains(effect.id())))
                .toList();
    }

    /** {@code readTime} is the time for which this snapshot was read. */
    Position getPosition(Instant readTime, long recoveryCount) {
        return new Position(
                history.isEmpty() ? "" : history.getLast().getKey(),
                unorderedDeclinedIds,
                computeExpiryThreshold(readTime),
                recoveryCount);
    }
}
