package dev.troth.cli.common;

import dev.troth.ledger.key.KeyHistoryStore;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.Federation;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Says which federation a command is about. */
public class FederationOptions {
    @Option(
            names = "--dir",
            paramLabel = "D",
            description =
                    "A cluster directory, which supplies the federation and, for requests, the URLs and an admin token."
                            + " Default: $TROTH_DIR.")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--federation",
            paramLabel = "FILE",
            description = "The federation file, in place of --dir. Default: $TROTH_FEDERATION.")
    @Nullable
    Path federationFile;

    private @Nullable Cluster openedCluster;

    public final Federation readFederation() {
        Cluster cluster = openCluster();
        if (cluster != null) {
            return cluster.getFederation();
        }
        Path file = federationFile != null ? federationFile : readPathVariable("TROTH_FEDERATION");
        if (file == null) {
            throw InputErrors.create("give --dir or --federation, or set TROTH_DIR or TROTH_FEDERATION");
        }
        return Json.readFile(file, Federation.newBuilder()).build();
    }

    /** An option overrides the environment, so a leftover variable never redirects a command to another federation. */
    private @Nullable Path findClusterDirectory() {
        if (clusterDirectory != null && federationFile != null) {
            throw InputErrors.create("give only one of --dir and --federation");
        }
        if (clusterDirectory != null || federationFile != null) {
            return clusterDirectory;
        }
        Path directory = readPathVariable("TROTH_DIR");
        if (directory != null && readPathVariable("TROTH_FEDERATION") != null) {
            throw InputErrors.create("both TROTH_DIR and TROTH_FEDERATION are set; unset one");
        }
        return directory;
    }

    /** Returns null if only a federation file is given. */
    public final @Nullable Cluster openCluster() {
        Path directory = findClusterDirectory();
        if (openedCluster == null && directory != null) {
            openedCluster = Cluster.open(directory);
        }
        return openedCluster;
    }

    /** Returns where commands keep what a later command needs. */
    public final Path getStateDirectory() {
        Cluster cluster = openCluster();
        return cluster != null ? cluster.getDirectory() : KeyHistoryStore.resolveUserStateDirectory(System.getenv());
    }

    private static @Nullable Path readPathVariable(String name) {
        String value = System.getenv(name);
        return value == null || value.isEmpty() ? null : Path.of(value);
    }
}
