package dev.troth.openadr.dispatch;

import dev.troth.client.TrothClient;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What one VEN has been sent. Not thread-safe. After a restart the VEN receives the same events again. A method throws
 * {@link ApiException} if it cannot read or write the organization's log.
 */
public final class VenSession {
    /** HTTP does not tell a server whether its response arrived, so an unchanged distribution is repeated. */
    static final Duration RESEND_INTERVAL = Duration.ofSeconds(15);

    private final EffectLog log;
    private final DistributionFile distributionFile;
    /** Excludes the cancellations that the VEN has answered. */
    private List<Event> lastDistribution;

    private Instant lastDistributionTime = Instant.EPOCH;
    /** The position in the history that {@link #lastDistribution} reflects. */
    private String position;

    private String lastReadPosition = "";
    private boolean hasDerivedPastEvents;

    public VenSession(TrothClient client, String resourceId, Path stateDirectory) {
        this(new ClientEffectLog(client, resourceId), new DistributionFile(stateDirectory, resourceId));
    }

    VenSession(EffectLog log, DistributionFile distributionFile) {
        this.log = log;
        this.distributionFile = distributionFile;
        this.lastDistribution = distributionFile.readEvents();
        this.position = distributionFile.getPosition();
    }

    /** Returns all current events. The VEN treats one that is omitted as cancelled. */
    public List<Event> distributeEvents(Instant now) {
        return createDistribution(readCurrentEvents(now), now);
    }

    /** As {@link #distributeEvents}, or empty if the VEN has recently been sent the same distribution. */
    public Optional<List<Event>> pollEvents(Instant now) {
        List<Event> currentEvents = readCurrentEvents(now);
        boolean isRecent = Duration.between(lastDistributionTime, now).abs().compareTo(RESEND_INTERVAL) < 0;
        return isRecent && currentEvents.equals(listSentEvents(now))
                ? Optional.empty()
                : Optional.of(createDistribution(currentEvents, now));
    }

    /** Makes the next poll return all events, for a VEN that may have lost them. */
    public void scheduleResend() {
        lastDistributionTime = Instant.EPOCH;
    }

    /** Logs the answer for each effect that has not ended, among those in this version of the event. */
    public Reply recordOpt(String eventId, long modificationNumber, boolean optIn, Instant now) {
        Optional<Event> answered = findEvent(lastDistribution, eventId)
                .filter(event -> event.modificationNumber() == modificationNumber)
                .or(() -> findEvent(readCurrentEvents(now), eventId));
        if (answered.isEmpty()) {
            return new Reply(ResponseCode.INVALID_ID, "eventID=" + InputErrors.quote(eventId) + " is not current");
        }
        Event event = answered.get();
        if (event.modificationNumber() != modificationNumber) {
            scheduleResend();
            return new Reply(
                    ResponseCode.OUT_OF_SEQUENCE,
                    "modificationNumber=" + modificationNumber + ", but " + eventId + " is at "
                            + event.modificationNumber());
        }
        if (event.cancelled()) {
            lastDistribution = lastDistribution.stream()
                    .filter(sent -> !sent.id().equals(eventId))
                    .toList();
            distributionFile.writeEvents(lastDistribution, position);
            return Reply.OK;
        }
        return recordResponses(event, optIn, now);
    }

    private Reply recordResponses(Event event, boolean optIn, Instant now) {
        EffectResponse response =
                optIn ? EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED : EffectResponse.EFFECT_RESPONSE_DECLINED;
        String reason = "OpenADR " + (optIn ? "optIn" : "optOut") + " to eventID=" + event.id() + " modificationNumber="
                + event.modificationNumber();
        Reply reply = Reply.OK;
        for (CertifiedEffect effect : event.effects()) {
            try {
                if (effect.end().isAfter(now)) {
                    log.recordResponse(effect.id(), response, reason);
                }
            } catch (ApiException e) {
                if (e.getError().getCode() != ErrorCode.ERROR_CODE_INVALID_STATE) {
                    throw e;
                }
                reply = new Reply(ResponseCode.NOT_ALLOWED, e.getError().getMessage());
            }
        }
        return reply;
    }

    private List<Event> readCurrentEvents(Instant now) {
        EffectSnapshot snapshot = log.readSnapshot(now);
        List<Event> currentEvents = EventSchedule.computeEvents(snapshot, now);
        if (!hasDerivedPastEvents) {
            addPastEvents(snapshot, currentEvents, now);
            hasDerivedPastEvents = true;
        }
        lastReadPosition = snapshot.getPosition();
        return currentEvents;
    }

    /** The file may be lost or old, so any event since its position may have been sent. */
    private void addPastEvents(EffectSnapshot snapshot, List<Event> currentEvents, Instant now) {
        Map<String, Event> eventsById = new LinkedHashMap<>();
        lastDistribution.forEach(event -> eventsById.put(event.id(), event));
        currentEvents.forEach(event -> eventsById.putIfAbsent(event.id(), event));
        for (Event past : PastEvents.listCancellations(snapshot, position, now)) {
            if (findEvent(currentEvents, past.id()).isEmpty()) {
                eventsById.merge(
                        past.id(), past, (stored, _) -> past.getEnd().isAfter(stored.getEnd()) ? past : stored);
            }
        }
        lastDistribution = List.copyOf(eventsById.values());
    }

    /** Lists a cancellation until the VEN answers it, because some VENs ignore an omission. */
    private List<Event> createDistribution(List<Event> currentEvents, Instant now) {
        List<Event> distribution = new ArrayList<>();
        for (Event sent : listSentEvents(now)) {
            if (findEvent(currentEvents, sent.id()).isEmpty()) {
                distribution.add(sent.toCancelled(now));
            }
        }
        distribution.addAll(currentEvents);
        lastDistribution = List.copyOf(distribution);
        lastDistributionTime = now;
        position = lastReadPosition;
        distributionFile.writeEvents(lastDistribution, position);
        return lastDistribution;
    }

    private List<Event> listSentEvents(Instant now) {
        return lastDistribution.stream()
                .filter(event -> event.getEnd().isAfter(now))
                .toList();
    }

    private static Optional<Event> findEvent(List<Event> events, String eventId) {
        return events.stream().filter(event -> event.id().equals(eventId)).findFirst();
    }
}
