package dev.troth.cli;

import static java.util.Objects.requireNonNull;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.node.warmup.Warmup;
import dev.troth.proto.LaunchSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Records the JVM's ahead-of-time caches for {@code troth build}: one from a replica of a temporary cluster under load,
 * and one from {@code troth audit export}, which loads most of what any short command needs.
 *
 * <p>Arguments: the {@code troth} script, the replica's cache file and the command's cache file.
 */
final class TrainingRun {
    private static final long RECORDING_TIMEOUT_MINUTES = 5;

    private TrainingRun() {}

    public static void main(String[] arguments)
            throws IOException, ExecutionException, InterruptedException, TimeoutException {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(2, List.of(3)))) {
            Cluster cluster = temporary.getCluster();
            ClusterReplica recordedReplica = cluster.getReplicas().getFirst();
            setJvmOptions(cluster, createRecordingOption(arguments[1]));
            cluster.launch(List.of(recordedReplica));
            setJvmOptions(cluster, "-XX:TieredStopAtLevel=1");
            cluster.start();
            String roundId;
            try (var workload = new TrainingWorkload(cluster)) {
                roundId = workload.runRounds();
                workload.runSmallRounds();
            }

            // A JVM writes its cache when it exits, which takes longer than Cluster.stop waits.
            ProcessHandle replicaProcess = recordedReplica.findProcess().orElseThrow();
            Process exportProcess = startExport(arguments[0], Path.of(arguments[2]), cluster, roundId);
            replicaProcess.destroy();
            replicaProcess.onExit().get(RECORDING_TIMEOUT_MINUTES, TimeUnit.MINUTES);
            if (exportProcess
                            .onExit()
                            .get(RECORDING_TIMEOUT_MINUTES, TimeUnit.MINUTES)
                            .exitValue()
                    != 0) {
                throw new IOException("`troth audit export " + roundId + "` failed");
            }
            if (!Files.exists(Path.of(arguments[1]))) {
                throw new IOException("the replica wrote no cache:\n" + Files.readString(recordedReplica.getLogFile()));
            }
        }
    }

    private static String createRecordingOption(String cacheFile) {
        return "-XX:AOTCacheOutput=" + cacheFile;
    }

    private static void setJvmOptions(Cluster cluster, String option) {
        cluster.setLaunchSettings(LaunchSettings.newBuilder()
                .setHeap("512m")
                .addJvmOptions("-XX:-AlwaysPreTouch")
                .addJvmOptions(Warmup.DISABLING_OPTION)
                .addJvmOptions(option)
                .build());
    }

    private static Process startExport(String launcher, Path cacheFile, Cluster cluster, String roundId)
            throws IOException {
        var builder = new ProcessBuilder(
                        launcher, "audit", "export", roundId, "--dir=" + cluster.getDirectory(), "--output=/dev/null")
                .inheritIO();
        // The user's variables could name another federation or token.
        builder.environment().keySet().removeIf(name -> name.startsWith("TROTH_"));
        builder.environment().put("TROTH_SKIP_BUILD", "1");
        builder.environment()
                .put("TROTH_CACHE_DIRECTORY", cluster.getDirectory().toString());
        // A relative name keeps white space out of the variable, which the script splits.
        builder.directory(requireNonNull(cacheFile.getParent()).toFile());
        builder.environment()
                .put(
                        "TROTH_JAVA_OPTIONS",
                        createRecordingOption(cacheFile.getFileName().toString()));
        return builder.start();
    }
}
