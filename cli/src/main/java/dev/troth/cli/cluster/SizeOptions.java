package dev.troth.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The number of organizations and replicas in a new cluster. A field is null unless its option was given. */
public final class SizeOptions {
    private static final List<Integer> DEFAULT_REPLICA_COUNTS = List.of(3);

    @Option(names = "--organizations", paramLabel = "N", description = "Default: 3, or 4 for a benchmark.")
    @Nullable
    Integer organizationCount;

    @Option(
            names = "--replicas",
            paramLabel = "R",
            split = ",",
            description = "Replicas per organization, 3 to 5. A list such as 3,4,5 repeats. Default: 3.")
    @Nullable
    List<Integer> replicaCounts;

    public int getOrganizationCount(int defaultCount) {
        return requireNonNullElse(organizationCount, defaultCount);
    }

    public List<Integer> getReplicaCounts() {
        return requireNonNullElse(replicaCounts, DEFAULT_REPLICA_COUNTS);
    }
}
