package dev.troth.openadr.dispatch;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The reasons that the adapter logs with its responses. It reads them back, so their text is a stored format. */
final class ResponseReasons {
    /** For a withheld effect that the VEN is not known to have. Such a decline changes no event's id. */
    static final String WITHHELD = "the OpenADR adapter withheld it until its window began";
    /** For a withheld effect that the VEN may have. */
    static final String BLOCKING = "the OpenADR adapter could not send it";

    static final String UNCONFIRMED = "the OpenADR controller did not confirm it";

    private static final Pattern OPT_IN =
            Pattern.compile("OpenADR optIn to eventID=(\\S+) modificationNumber=(\\d{1,10})");

    private ResponseReasons() {}

    static String formatOpt(Opt opt) {
        return "OpenADR " + (opt.optIn() ? "optIn" : "optOut") + " to eventID=" + opt.eventId() + " modificationNumber="
                + opt.modificationNumber();
    }

    static Optional<Opt> parseOptIn(String reason) {
        return Optional.of(OPT_IN.matcher(reason))
                .filter(Matcher::matches)
                .map(match -> new Opt(match.group(1), Long.parseLong(match.group(2)), true));
    }
}
