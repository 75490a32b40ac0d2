package dev.troth.node.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** The release that this process runs. */
public final class Release {
    /** Such as "0.2.0", as Maven recorded it in the jar. */
    public static final String VERSION = readVersion();

    public static final String UNSUPPORTED_REASON =
            "it runs release 0.1.0 or 0.2.0, and this release works only with 0.3.0 or later; stop it and upgrade it";

    private Release() {}

    /** Returns whether a running member of {@code release} is accepted. Release 0.1.0 reports an empty string. */
    public static boolean isSupported(String release) {
        return !release.isEmpty() && !release.equals("0.2.0");
    }

    private static String readVersion() {
        var properties = new Properties();
        try (InputStream input =
                Release.class.getResourceAsStream("/META-INF/maven/dev.troth/troth-node/pom.properties")) {
            if (input != null) {
                properties.load(input);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the release's version from its jar", exception);
        }
        return properties.getProperty("version", "(not packaged)");
    }
}
