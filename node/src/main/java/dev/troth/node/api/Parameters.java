package dev.troth.node.api;

import dev.troth.core.validation.Limits;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Checks the parameters of reads. Each method throws INVALID_ARGUMENT, naming the parameter. */
final class Parameters {
    private static final String NAME_RULE = "1 to " + Identifiers.MAX_NAME_LENGTH + " characters of [A-Za-z0-9._-]";

    private Parameters() {}

    static void requireName(String parameter, String name) {
        if (!Identifiers.isValidName(name)) {
            throw InputErrors.createMismatch(parameter, NAME_RULE, name);
        }
    }

    static void requireId(String parameter, String id) {
        if (!Identifiers.isValidId(id)) {
            throw InputErrors.createMismatch(parameter, "organization:name, each " + NAME_RULE, id);
        }
    }

    static int getLimit(int limit, int defaultLimit) {
        if (limit < 0 || limit > ApiLimits.MAX_PAGE_SIZE) {
            throw InputErrors.createMismatch(
                    "limit", "at most " + ApiLimits.MAX_PAGE_SIZE, Integer.toUnsignedString(limit));
        }
        return limit == 0 ? defaultLimit : limit;
    }

    /** Returns null if both parameters are absent. */
    static @Nullable Window getWindow(long startMillis, long endMillis) {
        if (startMillis == 0 && endMillis == 0) {
            return null;
        }
        if (startMillis <= 0 || endMillis <= startMillis || endMillis - startMillis > Limits.MAX_WINDOW_MILLIS) {
            throw InputErrors.create("give both window_start and a later window_end, at most "
                    + Duration.ofMillis(Limits.MAX_WINDOW_MILLIS).toDays() + " days apart");
        }
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(endMillis)
                .build();
    }

    static Duration getWait(long waitMillis) {
        if (waitMillis < 0 || waitMillis > ApiLimits.MAX_WAIT.toMillis()) {
            throw InputErrors.createMismatch(
                    "wait", "from PT0S to " + ApiLimits.MAX_WAIT, Times.formatDuration(waitMillis));
        }
        return Duration.ofMillis(waitMillis);
    }
}
