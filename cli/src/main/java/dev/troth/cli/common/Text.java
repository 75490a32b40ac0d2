package dev.troth.cli.common;

import dev.troth.client.UnknownResultException;
import dev.troth.proto.ApiError;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.proto.ZoneLimit;
import dev.troth.protocol.json.JsonLayout;
import dev.troth.protocol.json.Times;
import java.util.Collections;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Formats API values for a terminal. */
public final class Text {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}]");

    private Text() {}

    /** Replaces control characters, so that another organization's text cannot drive the terminal or forge a line. */
    public static String sanitize(String text) {
        // The pattern is slow, and almost all text is printable ASCII.
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character > '~') {
                return CONTROL_CHARACTER.matcher(text).replaceAll("?");
            }
        }
        return text;
    }

    public static String formatWindow(Window window) {
        return Times.formatTime(window.getStartMillis()) + "/" + Times.formatTime(window.getEndMillis());
    }

    /** Returns a round's terms except the target, and omits the optional ones that are not set. */
    public static String formatTerms(RoundTerms terms) {
        var text = new StringJoiner(", ")
                .add("product " + terms.getProduct())
                .add("deadline " + Times.formatTime(terms.getDeadlineMillis()))
                .add("window " + formatWindow(terms.getWindow()));
        if (terms.hasIntervals()) {
            text.add(terms.getIntervals().getTargetKwCount() + " intervals of "
                    + Times.formatDuration(terms.getIntervals().getDurationMillis()));
        }
        if (terms.getIntervals().hasShortfall()) {
            text.add("shortfall price " + terms.getIntervals().getShortfall().getPricePerMwh());
        }
        terms.getZoneLimitsList().forEach(limit -> text.add(formatZoneLimit(limit)));
        if (terms.getCapKw() > 0) {
            text.add("cap " + Quantities.formatPower(terms.getCapKw()));
        }
        if (terms.getMaxKw() > 0) {
            text.add("at most " + Quantities.formatPower(terms.getMaxKw()));
        }
        if (terms.hasMaxPricePerMwh()) {
            text.add("price at most " + terms.getMaxPricePerMwh());
        }
        if (terms.getZonesCount() > 0) {
            text.add("zones " + String.join(" ", terms.getZonesList()));
        }
        if (terms.getStandbyKw() > 0) {
            text.add("standby " + Quantities.formatPower(terms.getStandbyKw()));
        }
        if (terms.getRequiredKw() > 0) {
            text.add("required " + Quantities.formatPower(terms.getRequiredKw()));
        }
        if (terms.getAcknowledgeWithinMillis() > 0) {
            text.add("acknowledge within " + Times.formatDuration(terms.getAcknowledgeWithinMillis()));
        }
        if (terms.getDecideByMillis() > 0) {
            text.add("decide by " + Times.formatTime(terms.getDecideByMillis()));
        }
        if (terms.getAudienceCount() > 0) {
            text.add("audience " + String.join(" ", terms.getAudienceList()));
        }
        return sanitize(text.toString());
    }

    private static String formatZoneLimit(ZoneLimit limit) {
        String prefix = "zone " + limit.getZone() + " at most ";
        if (limit.getIntervalMaxKwCount() > 0) {
            return prefix + Quantities.formatPower(Collections.min(limit.getIntervalMaxKwList())) + " to "
                    + Quantities.formatPower(Collections.max(limit.getIntervalMaxKwList()));
        }
        return prefix
                + (limit.hasMaxKw()
                        ? Quantities.formatPower(limit.getMaxKw())
                        : "what " + limit.getResource() + " is called for");
    }

    public static String formatUnknownResult(UnknownResultException exception) {
        return "UNKNOWN RESULT, the request may take effect: " + sanitize(exception.getReason());
    }

    public static String formatError(ApiError error) {
        return sanitize(JsonLayout.formatEnum(error.getCode()) + ": " + error.getMessage());
    }
}
