package dev.troth.openadr;

import static dev.troth.openadr.xml.Namespace.EI;
import static dev.troth.openadr.xml.Namespace.EMIX;
import static dev.troth.openadr.xml.Namespace.OADR;
import static dev.troth.openadr.xml.Namespace.POWER;
import static dev.troth.openadr.xml.Namespace.SCALE;
import static dev.troth.openadr.xml.Namespace.STRM;
import static dev.troth.openadr.xml.Namespace.XCAL;

import dev.troth.openadr.dispatch.Event;
import dev.troth.openadr.xml.XmlElement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Encodes an event as an {@code oadrEvent}. */
final class EventXml {
    static final int MAX_COMMENTED_EFFECTS = 16;

    /** The schema requires the supply's frequency and voltage, which Troth does not know. */
    private static final XmlElement KILOWATT_UNIT = POWER.createElement(
            "powerReal",
            POWER.createElement("itemDescription", "RealPower"),
            POWER.createElement("itemUnits", "W"),
            SCALE.createElement("siScaleCode", "k"),
            POWER.createElement(
                    "powerAttributes",
                    POWER.createElement("hertz", "0"),
                    POWER.createElement("voltage", "0"),
                    POWER.createElement("ac", "true")));

    private EventXml() {}

    static XmlElement encodeEvent(Event event, List<String> warnings, VenProfile ven, Instant now) {
        boolean isActive = !event.cancelled() && !now.isBefore(event.getStart());
        List<XmlElement> signals = new ArrayList<>();
        signals.add(encodeSignal(event, ven.signalName(), "delta", kw -> ven.sign() * kw)
                .appendChildren(List.of(KILOWATT_UNIT)));
        if (ven.simpleLevel() > 0) {
            boolean hasPower = isActive
                    && event.effects().stream()
                            .anyMatch(effect -> !now.isBefore(effect.start()) && now.isBefore(effect.deliveryEnd()));
            signals.add(encodeSignal(event, "SIMPLE", "level", kw -> kw == 0 ? 0 : ven.simpleLevel())
                    .appendChildren(List.of(encodeValue("currentValue", hasPower ? ven.simpleLevel() : 0))));
        }
        return OADR.createElement(
                "oadrEvent",
                EI.createElement(
                        "eiEvent",
                        encodeDescriptor(event, warnings, ven, isActive),
                        encodeActivePeriod(event),
                        EI.createElement("eiEventSignals").appendChildren(signals),
                        EI.createElement("eiTarget", EI.createElement("venID", ven.venId()))),
                OADR.createElement("oadrResponseRequired", "always"));
    }

    static XmlElement encodeDuration(Duration duration) {
        return XCAL.createElement("duration", "PT" + duration.toSeconds() + "S");
    }

    private static XmlElement encodeDescriptor(Event event, List<String> warnings, VenProfile ven, boolean isActive) {
        String pendingStatus = event.cancelled() ? "cancelled" : "far";
        Stream<String> rounds = event.effects().stream()
                .limit(MAX_COMMENTED_EFFECTS)
                .map(effect -> "round=" + effect.roundId()
                        + (effect.outcomeHeaderHash().isEmpty() ? "" : " header=" + effect.outcomeHeaderHash()));
        String comment = Stream.concat(rounds, warnings.stream().limit(MAX_COMMENTED_EFFECTS))
                .collect(Collectors.joining("; "));
        return EI.createElement(
                "eventDescriptor",
                EI.createElement("eventID", event.id()),
                EI.createElement("modificationNumber", Long.toString(event.modificationNumber())),
                EI.createElement("eiMarketContext", EMIX.createElement("marketContext", ven.marketContext())),
                EI.createElement(
                        "createdDateTime", event.effects().getLast().decidedAt().toString()),
                EI.createElement("eventStatus", isActive ? "active" : pendingStatus),
                EI.createElement("testEvent", "false"),
                EI.createElement("vtnComment", comment));
    }

    private static XmlElement encodeActivePeriod(Event event) {
        return EI.createElement(
                "eiActivePeriod",
                XCAL.createElement(
                        "properties",
                        XCAL.createElement(
                                "dtstart",
                                XCAL.createElement("date-time", event.getStart().toString())),
                        XCAL.createElement(
                                "duration", encodeDuration(Duration.between(event.getStart(), event.getEnd())))),
                XCAL.createElement("components"));
    }

    private static XmlElement encodeSignal(Event event, String name, String type, LongUnaryOperator convertKw) {
        List<XmlElement> intervals = new ArrayList<>();
        for (Event.Interval interval : event.computeIntervals()) {
            intervals.add(EI.createElement(
                    "interval",
                    XCAL.createElement("duration", encodeDuration(interval.duration())),
                    XCAL.createElement("uid", XCAL.createElement("text", Integer.toString(intervals.size()))),
                    encodeValue("signalPayload", convertKw.applyAsLong(interval.kw()))));
        }
        return EI.createElement(
                "eiEventSignal",
                STRM.createElement("intervals").appendChildren(intervals),
                EI.createElement("signalName", name),
                EI.createElement("signalType", type),
                EI.createElement("signalID", name));
    }

    private static XmlElement encodeValue(String name, long value) {
        return EI.createElement(name, EI.createElement("payloadFloat", EI.createElement("value", value + ".0")));
    }
}
