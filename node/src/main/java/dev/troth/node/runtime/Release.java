package dev.troth.node.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** The release that this process runs. */
public final class Release {
    /** Such as "0.2.0", as Maven recorded it in the jar. */
    public static final String VERSION = readVersion();

    private Release() {}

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
