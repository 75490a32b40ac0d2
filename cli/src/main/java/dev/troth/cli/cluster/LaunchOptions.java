package dev.troth.cli.cluster;

import dev.troth.cli.common.RulesOption;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.LaunchSettings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The JVM options of a cluster's replicas. They are stored, so that later starts use them too. */
public final class LaunchOptions {
    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            description =
                    "Each replica's heap, such as 2g, allocated at start. Default: grow to a share of half the memory.")
    @Nullable
    String heap;

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "Such as --jvm-option=-XX:+UseZGC. Repeatable.")
    @Nullable
    List<String> jvmOptions;

    @Option(
            names = "--min-block-interval",
            paramLabel = "DURATION",
            description = "A longer one saves CPU and adds latency. Use 40ms for 60 organizations on one host.")
    @Nullable
    Duration minBlockInterval;

    @Option(
            names = "--max-rules-version",
            paramLabel = "VERSION",
            converter = RulesOption.Converter.class,
            description = "The newest rules version that the replicas may activate. Default: --rules-version.")
    @Nullable
    Rules maxRules;

    public void applyTo(Cluster cluster) {
        LaunchSettings.Builder settings = cluster.getLaunchSettings().toBuilder();
        if (heap != null) {
            settings.setHeap(heap);
        }
        if (jvmOptions != null) {
            settings.clearJvmOptions()
                    .addAllJvmOptions(jvmOptions.stream()
                            .filter(option -> !option.isEmpty())
                            .toList());
        }
        if (minBlockInterval != null) {
            settings.setMinBlockIntervalMillis(minBlockInterval.toMillis());
        }
        if (maxRules != null) {
            settings.setMaxRulesVersion(maxRules.getVersion());
        }
        cluster.setLaunchSettings(settings.build());
    }
}
