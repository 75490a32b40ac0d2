package dev.troth.core.rules;

import org.jspecify.annotations.Nullable;

/**
 * One version of the rules: which events, messages and state a block gives. A released version never changes. Other
 * code asks for a {@link Feature} or a limit, and never compares version numbers.
 */
public enum Rules {
    VERSION_1(1),
    VERSION_2(2),
    VERSION_3(3),
    VERSION_4(4),
    VERSION_5(5),
    /** Not pinned: a later build may execute it differently. */
    VERSION_6(6);

    public static final Rules NEWEST = VERSION_6;

    /**
     * A new federation's version, and the newest that a replica activates unless it is configured otherwise. Version 6
     * closes a common deadline with less work, but activation is permanent, so it becomes the default once it is pinned.
     * Until then, select it only for data that may be discarded. See {@code journal/closure-format.md}.
     */
    public static final Rules DEFAULT = VERSION_5;

    private final int version;

    Rules(int version) {
        this.version = version;
    }

    /** Returns null for a version that this release lacks. 0 stands for version 1, as in {@link #encode}. */
    public static @Nullable Rules find(int version) {
        for (Rules rules : values()) {
            if (rules.version == version || rules.encode() == version) {
                return rules;
            }
        }
        return null;
    }

    /** As {@link #find}, for a version that was checked before it was stored. */
    public static Rules decode(int version) {
        return decode(version, "the stored state");
    }

    /**
     * As {@link #find}.
     *
     * @param source what states the version, as the subject of the error message
     * @throws UnsupportedRulesException if this release lacks the version
     */
    public static Rules decode(int version, String source) {
        Rules rules = find(version);
        if (rules == null) {
            throw new UnsupportedRulesException(source, version);
        }
        return rules;
    }

    public boolean has(Feature feature) {
        return !precedes(feature.firstVersion);
    }

    boolean precedes(int otherVersion) {
        return version < otherVersion;
    }

    /** Returns the version that follows this one, or null if this release has none. */
    public @Nullable Rules findNext() {
        return find(version + 1);
    }

    /** Returns the number that blocks and headers state. */
    public int getVersion() {
        return version;
    }

    /** Returns the value for a field that version 1 lacks, and that its messages, events and rows therefore omit. */
    public int encode() {
        return this == VERSION_1 ? 0 : version;
    }

    /** Returns whether a block with these rules may follow, or take part in a round of, {@code other}. */
    public boolean includes(Rules other) {
        return version >= other.version;
    }

    /** Returns the older of these rules and those of {@code peerVersion}, which this release may lack. */
    public Rules limitTo(int peerVersion) {
        return Integer.compareUnsigned(peerVersion, version) < 0 ? decode(peerVersion) : this;
    }

    /**
     * Returns the greater of a peer's recorded and newly certified versions, or 0 if neither is after these rules. The
     * result must not depend on which versions this release has, or two releases would store different rows.
     */
    public int trackPeerVersion(int recordedVersion, int certifiedVersion) {
        return certifiedVersion > Math.max(version, recordedVersion) ? certifiedVersion : recordedVersion;
    }
}
