package dev.troth.openadr.dispatch;

import dev.troth.proto.EffectWarning;
import dev.troth.proto.WarningReason;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the warnings of one resource's feed, and keeps the last one of each effect. Not thread-safe. */
final class EffectWarnings {
    private static final Logger LOGGER = LoggerFactory.getLogger(EffectWarnings.class);

    private final Map<String, WarningReason> reasonsByEffectId = new HashMap<>();
    private long warningCount;

    static String formatReason(WarningReason reason) {
        return reason.name().replace("WARNING_REASON_", "");
    }

    /** A start reads the feed from its beginning, so the warning of an effect that has ended at {@code now} is not logged. */
    void recordWarning(EffectWarning warning, Instant now) {
        WarningReason reason = warning.getReason();
        if (reason == WarningReason.WARNING_REASON_CLEARED || reason == WarningReason.WARNING_REASON_STAND_DOWN) {
            reasonsByEffectId.replace(warning.getEffectId(), WarningReason.WARNING_REASON_CLEARED);
        } else if (reason == WarningReason.WARNING_REASON_UNACKNOWLEDGED) {
            // The repeats of an unanswered event tell the VEN this. A clearance would make every slow VEN answer twice.
            reasonsByEffectId.replace(warning.getEffectId(), reason);
        } else {
            reasonsByEffectId.put(warning.getEffectId(), reason);
        }
        if (warning.getWindow().getEndMillis() > now.toEpochMilli()) {
            warningCount++;
            LOGGER.warn(
                    "Effect warning: reason={} effect_id={} round_id={} resource={} unconfirmed_organizations={} warning_count={}",
                    formatReason(reason),
                    warning.getEffectId(),
                    warning.getRoundId(),
                    warning.getResource(),
                    warning.getUnconfirmedOrganizationsList(),
                    warningCount);
        }
    }

    @Nullable
    WarningReason findReason(String effectId) {
        WarningReason reason = reasonsByEffectId.get(effectId);
        return reason == WarningReason.WARNING_REASON_CLEARED ? null : reason;
    }

    void removeEffect(String effectId) {
        reasonsByEffectId.remove(effectId);
    }
}
