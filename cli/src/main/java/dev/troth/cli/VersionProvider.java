package dev.troth.cli;

import dev.troth.node.runtime.Release;
import picocli.CommandLine.IVersionProvider;

/** The text of {@code troth --version}. */
final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
        return new String[] {"troth " + Release.VERSION};
    }
}
