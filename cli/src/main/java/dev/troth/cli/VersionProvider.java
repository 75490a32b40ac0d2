package dev.troth.cli;

import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;
import picocli.CommandLine.IVersionProvider;

/** Reads the version that Maven records in the jar. */
final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() throws IOException {
        var properties = new Properties();
        try (InputStream input = Main.class.getResourceAsStream("/META-INF/maven/dev.troth/troth-cli/pom.properties")) {
            if (input != null) {
                properties.load(input);
            }
        }
        return new String[] {"troth " + properties.getProperty("version", "(not packaged)")};
    }
}
