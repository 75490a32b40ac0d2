package dev.troth.core.rules;

/** This release is too old for a log, a state store or a federation file. The data is intact. */
public final class UnsupportedRulesException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnsupportedRulesException(String source, int version) {
        super(source + " has rules_version=" + Integer.toUnsignedString(version)
                + ", and this release executes versions 1 to " + Rules.NEWEST.getVersion()
                + "; install a newer release");
    }
}
