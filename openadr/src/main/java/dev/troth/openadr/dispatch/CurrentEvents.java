package dev.troth.openadr.dispatch;

import dev.troth.openadr.dispatch.EffectSnapshot.Position;
import java.util.Map;
import java.util.Set;

/**
 * The result of one read of the log.
 *
 * @param eventsById the events that have not ended, ordered by start, with the numbers that derive from the log
 * @param existingIds also has the ids of the ended events
 */
record CurrentEvents(Map<String, Event> eventsById, Set<String> existingIds, Position position) {}
