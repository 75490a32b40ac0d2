package dev.troth.openadr.dispatch;

import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the versions of one VEN's events. An id and a number never denote two contents, even if the {@link
 * DistributionFile} is lost or old. Not thread-safe.
 *
 * <p>An event that this process created counts its versions from 0. A version that adds no effect gets the Unix time
 * in seconds, and so does every later one. So does every change of an event that an earlier process may have sent,
 * because an old file does not show whether that process had reached the Unix time.
 */
final class ModificationNumbers {
    /** An event's present content was sent as {@code firstNumber}, and repeated from {@code firstRepeatNumber} on. */
    private record Version(long firstNumber, long firstRepeatNumber, Instant numberedAt) {}

    private final Map<String, Version> versionsById = new HashMap<>();
    private final Set<String> createdIds = new HashSet<>();
    /** The events for which the VEN may hold a higher number than the stored one. */
    private final Set<String> staleNumberIds = new HashSet<>();

    private Set<String> existingIds = Set.of();

    /** {@code eventIds} are the events that the log has now, including the ended ones. */
    void setExistingIds(Set<String> eventIds) {
        existingIds = eventIds;
        createdIds.retainAll(eventIds);
        versionsById.keySet().retainAll(eventIds);
        staleNumberIds.retainAll(eventIds);
    }

    void markNumberStale(String eventId) {
        if (!isCreated(eventId)) {
            staleNumberIds.add(eventId);
        }
    }

    boolean hasStaleNumber(String eventId) {
        return staleNumberIds.contains(eventId);
    }

    /** Returns whether this process has numbered every version of the event. */
    boolean isCreated(String eventId) {
        return createdIds.contains(eventId);
    }

    /** Returns whether the log had the event at the last distribution or replay, so that it may have been sent. */
    boolean hasExisted(String eventId) {
        return existingIds.contains(eventId);
    }

    /** Numbers an event whose content differs from that of {@code sent}. */
    Event numberChange(Event derived, @Nullable Event sent, Instant now) {
        long number = derived.modificationNumber();
        if (sent == null) {
            if (!hasExisted(derived.id())) {
                createdIds.add(derived.id());
                number = 0;
            }
        } else if (!isCreated(derived.id())
                || sent.modificationNumber() >= number
                || sent.effects().size() >= derived.effects().size()) {
            number = computeTimeNumber(sent, now);
        } else {
            number = sent.modificationNumber() + 1;
        }
        staleNumberIds.remove(derived.id());
        versionsById.put(derived.id(), new Version(number, Long.MAX_VALUE, now));
        return derived.withModificationNumber(number);
    }

    /** {@code derived} has the content of {@code sent}, so an answer to the number of {@code sent} still counts. */
    Event raiseStaleNumber(Event derived, Event sent, Instant now) {
        Event raised = numberChange(derived, sent, now);
        versionsById.put(sent.id(), new Version(sent.modificationNumber(), raised.modificationNumber(), now));
        return raised;
    }

    /** Some VENs answer each number only once, so only a new number recovers an answer that was lost. */
    Event numberRepeat(Event sent, boolean isAnswered, Instant now) {
        Instant repeatTime = getOrCreateVersion(sent, now).numberedAt().plus(VenSession.RESEND_INTERVAL);
        return isAnswered || now.isBefore(repeatTime) ? sent : raiseRepeatNumber(sent, now);
    }

    private Version getOrCreateVersion(Event sent, Instant now) {
        return versionsById.computeIfAbsent(
                sent.id(), _ -> new Version(sent.modificationNumber(), Long.MAX_VALUE, now));
    }

    /** An answer to any earlier number of the same content still counts. */
    Event raiseRepeatNumber(Event sent, Instant now) {
        Version version = getOrCreateVersion(sent, now);
        long number = computeTimeNumber(sent, now);
        versionsById.put(
                sent.id(), new Version(version.firstNumber(), Math.min(version.firstRepeatNumber(), number), now));
        return sent.withModificationNumber(number);
    }

    /** OpenLEADR answers a second cancellation with the same number by opting out of every event that it is sent. */
    Event numberCancellation(Event sent, Instant now) {
        boolean isCounted = createdIds.remove(sent.id())
                && sent.modificationNumber() < sent.effects().size();
        long number = isCounted ? sent.modificationNumber() + 1 : computeTimeNumber(sent, now);
        return new Event(sent.id(), number, true, sent.effects());
    }

    /** Returns whether {@code number} denotes the content of {@code sent}, so that a slow VEN's answer still counts. */
    boolean denotesContent(long number, Event sent) {
        Version version = sent.cancelled() ? null : versionsById.get(sent.id());
        return number == sent.modificationNumber()
                || (version != null
                        && (number == version.firstNumber()
                                || (number >= version.firstRepeatNumber() && number < sent.modificationNumber())));
    }

    private static long computeTimeNumber(Event sent, Instant now) {
        return Math.max(sent.modificationNumber() + 1, now.getEpochSecond());
    }
}
