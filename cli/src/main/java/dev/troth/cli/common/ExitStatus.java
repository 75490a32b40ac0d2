package dev.troth.cli.common;

/** The exit statuses of the {@code troth} command. */
public final class ExitStatus {
    public static final int SUCCESS = 0;
    public static final int FAILURE = 1;
    public static final int USAGE = 2;
    /** EX_TEMPFAIL of sysexits.h: the request may or may not have taken effect, and can be repeated. */
    public static final int UNKNOWN_RESULT = 75;

    private ExitStatus() {}
}
