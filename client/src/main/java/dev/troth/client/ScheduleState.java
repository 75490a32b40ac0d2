package dev.troth.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troth.proto.Effect;
import dev.troth.proto.EffectWarning;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.Json;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What an {@link EffectRunner} stores, and its format, which the Python runner shares. The first line is the cursor, which
 * is all that release 0.4.0 wrote. The collections are keyed by the effect's id.
 */
final class ScheduleState {
    private static final System.Logger LOGGER = System.getLogger(EffectRunner.class.getName());
    private static final Pattern ENTRY_LINE =
            Pattern.compile("effect (\\w+) (\\d+) instance=(\\S*) reason=(\\S*) (.+)");

    enum Phase {
        /** Not known to be acknowledged, so it never starts. */
        PENDING,
        /** As {@link #PENDING}, and its pledge had no response, so no earlier run has started it. */
        ACKNOWLEDGING,
        /** Acknowledged, and awaits this instance's claim. */
        UNCLAIMED,
        /** Runs in its window. */
        SCHEDULED,
        /** Only stopped at its end, in case the claimant has failed. */
        CLAIMED_ELSEWHERE,
        /** Ended by the local clock. The organization's clock has yet to confirm that. */
        ENDED,
        /** As {@link #ENDED}, after {@link #ACKNOWLEDGING} or {@link #UNCLAIMED}. */
        MISSED,
        /** To be declined, unless the organization's clock has reached {@link Entry#endMillis}. */
        DECLINING
    }

    static final class Entry {
        final Effect effect;
        final String reason;
        Phase phase;
        long endMillis;

        // The remaining fields are not stored. Their times are monotonic.
        boolean isVerified;
        boolean isAnnounced;
        boolean isStarted;
        boolean isWarned;
        int startAttemptCount;
        long nextStartMillis;
        long nextRequestMillis;
        /** When a claim's acknowledgement is to be renewed, or 0 in a single runner. */
        long renewalMillis;
        /** The wall time of a single runner's final acknowledgement, or 0 if none is outstanding. */
        long confirmationMillis;

        private String effectJson = "";

        Entry(Effect effect, Phase phase, long endMillis, String reason) {
            this.effect = effect;
            this.phase = phase;
            this.endMillis = endMillis;
            this.reason = reason;
        }

        String getId() {
            return effect.getId();
        }

        String getEffectJson() {
            if (effectJson.isEmpty()) {
                effectJson = Json.print(effect);
            }
            return effectJson;
        }

        long getStartMillis() {
            return effect.getWindow().getStartMillis();
        }

        boolean hasEnded() {
            return phase == Phase.ENDED || phase == Phase.MISSED;
        }

        /** Returns whether the entry has a timer. */
        boolean isLive() {
            return !hasEnded() && phase != Phase.DECLINING;
        }
    }

    final String instance;
    final Map<String, Entry> entries = new LinkedHashMap<>();
    /** The effects for which {@code onStop} has yet to return. */
    final Set<String> stopIds = new TreeSet<>();
    /** The effects whose last warning is the runner's own, from this run or an earlier one. */
    final Set<String> warnedIds = new TreeSet<>();
    /** The effects whose last warning may precede the cursor without being in {@link #warnings}. */
    final Set<String> unreadIds = new TreeSet<>();
    /** The feed's last warning of each effect. */
    final Map<String, EffectWarning> warnings = new LinkedHashMap<>();

    /** Those of the last {@link #formatText}. Each effect of a fleet can have a warning. */
    private IdentityHashMap<EffectWarning, String> warningLines = new IdentityHashMap<>();

    String cursor = "";
    /** When a cursor first showed the last site recovery, which may have lost any earlier acknowledgement. */
    long recoveryMillis;

    ScheduleState(String instance) {
        this.instance = instance;
    }

    String formatText() {
        StringJoiner lines = new StringJoiner("\n").add(cursor);
        for (Entry entry : entries.values()) {
            lines.add("effect " + entry.phase + " " + entry.endMillis + " instance=" + instance + " reason="
                    + URLEncoder.encode(entry.reason, UTF_8) + " " + entry.getEffectJson());
        }
        if (recoveryMillis != 0) {
            lines.add("recovered " + recoveryMillis);
        }
        stopIds.forEach(effectId -> lines.add("stop " + effectId));
        warnedIds.forEach(effectId -> lines.add("warned " + effectId));
        unreadIds.forEach(effectId -> lines.add("unread " + effectId));
        IdentityHashMap<EffectWarning, String> earlierLines = warningLines;
        warningLines = new IdentityHashMap<>(warnings.size());
        for (EffectWarning warning : warnings.values()) {
            String line =
                    Objects.requireNonNullElseGet(earlierLines.get(warning), () -> "warning " + Json.print(warning));
            warningLines.put(warning, line);
            lines.add(line);
        }
        return lines.toString();
    }

    /** Keeps the valid lines of a corrupt text, but not its cursor. */
    void parseText(String text, String resourceId) {
        List<String> lines = text.stripTrailing().lines().map(String::strip).toList();
        if (lines.isEmpty()) {
            return;
        }
        boolean isValid = lines.getFirst().matches("[!-~]{0,256}");
        for (String line : lines.subList(1, lines.size())) {
            try {
                parseLine(line, resourceId);
            } catch (ApiException | IllegalArgumentException e) {
                isValid = false;
            }
        }
        if (isValid) {
            cursor = lines.getFirst();
        } else {
            LOGGER.log(
                    System.Logger.Level.WARNING,
                    "reading the feed from its start: cursorFile is corrupt, or is that of another resource");
        }
    }

    private void parseLine(String line, String resourceId) {
        Matcher match = ENTRY_LINE.matcher(line);
        if (match.matches()) {
            var entry = new Entry(
                    Json.parse(match.group(5).getBytes(UTF_8), Effect.newBuilder())
                            .build(),
                    Phase.valueOf(match.group(1)),
                    Long.parseLong(match.group(2)),
                    URLDecoder.decode(match.group(4), UTF_8));
            if (!resourceId.isEmpty() && !resourceId.equals(entry.effect.getResource())) {
                throw new IllegalArgumentException(line);
            }
            // A claim is valid only under its name.
            if (entry.isLive() && !match.group(3).equals(instance)) {
                entry.phase = Phase.PENDING;
            }
            entries.put(entry.getId(), entry);
        } else if (line.startsWith("recovered ")) {
            recoveryMillis = Long.parseLong(line.substring("recovered ".length()));
        } else if (line.startsWith("stop ")) {
            stopIds.add(line.substring("stop ".length()));
        } else if (line.startsWith("warned ")) {
            warnedIds.add(line.substring("warned ".length()));
        } else if (line.startsWith("unread ")) {
            unreadIds.add(line.substring("unread ".length()));
        } else {
            byte[] json = line.replaceFirst("^warning ", "").getBytes(UTF_8);
            EffectWarning warning = Json.parse(json, EffectWarning.newBuilder()).build();
            warnings.put(warning.getEffectId(), warning);
        }
    }
}
