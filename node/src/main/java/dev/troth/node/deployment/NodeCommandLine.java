package dev.troth.node.deployment;

import com.sun.management.OperatingSystemMXBean;
import dev.troth.proto.LaunchSettings;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Builds and recognizes the command that runs a replica with this process's JVM and class path. */
final class NodeCommandLine {
    private static final String MAIN_CLASS = "dev.troth.node.Node";
    private static final long MIN_HEAP_MIB = 256;
    private static final long MAX_HEAP_MIB = 8192;
    private static final int MIN_PROCESSOR_COUNT = 2;
    /** Replicas are rarely all busy at once, so each sizes its thread pools for more than its share of the cores. */
    private static final int PROCESSOR_OVERCOMMIT = 2;

    private NodeCommandLine() {}

    /** {@code colocatedCount} is the number of replicas that share this host's memory and cores. */
    static ProcessBuilder createProcessBuilder(Path configFile, LaunchSettings settings, int colocatedCount) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        int processorCount =
                Math.max(MIN_PROCESSOR_COUNT, Math.min(coreCount, PROCESSOR_OVERCOMMIT * coreCount / colocatedCount));
        // setsid detaches the replica from the terminal's signals, and keeps its pid.
        List<String> command = new ArrayList<>(List.of(
                "setsid",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                // The fold is bound by TLB misses. Pledges outlive a young collection, so copying them again is waste.
                "-XX:+UseTransparentHugePages",
                "-XX:MaxGCPauseMillis=15",
                "-XX:MaxTenuringThreshold=1",
                "-XX:ParallelGCThreads=" + Math.min(coreCount, PROCESSOR_OVERCOMMIT * processorCount),
                // Inlining protobuf's generated code costs a new replica more compile time than it saves.
                "-XX:FreqInlineSize=100",
                "-XX:InlineSmallCode=1000",
                // The default starts a marking cycle that shrinks the heap just before the checkpoint is loaded.
                "-XX:MetaspaceSize=128m",
                "-XX:ActiveProcessorCount=" + processorCount,
                "-Xmx" + (settings.getHeap().isEmpty() ? computeHeapMib(colocatedCount) + "m" : settings.getHeap())));
        command.addAll(settings.getJvmOptionsList());
        command.addAll(List.of(MAIN_CLASS, configFile.toString()));
        var builder = new ProcessBuilder(command);
        // In the environment, a long class path cannot push the last arguments beyond what ProcessHandle reads.
        builder.environment().put("CLASSPATH", getAbsoluteClassPath());
        return builder;
    }

    /** Returns false for an unrelated process that has reused a replica's pid, and for one that has exited. */
    static boolean runsConfig(ProcessHandle process, Path configFile) {
        return process.info()
                .commandLine()
                .filter(line -> line.endsWith(" " + MAIN_CLASS + " " + configFile))
                .isPresent();
    }

    private static long computeHeapMib(int colocatedCount) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((memoryBytes >> 20) / 2 / colocatedCount, MIN_HEAP_MIB, MAX_HEAP_MIB);
    }

    private static String getAbsoluteClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
