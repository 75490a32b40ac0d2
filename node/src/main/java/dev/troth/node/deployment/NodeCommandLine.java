package dev.troth.node.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.troth.node.warmup.Warmup;
import dev.troth.proto.LaunchSettings;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Builds and recognizes the command that runs a replica with this process's JVM and class path. */
final class NodeCommandLine {
    private static final String MAIN_CLASS = "dev.troth.node.Node";
    /** The {@code troth} script sets it to the replicas' ahead-of-time cache, if there is one. */
    private static final String CACHE_PROPERTY = "troth.replica.cache";

    /** They say where the native libraries are, and whether to warm up. */
    private static final List<String> INHERITED_PROPERTIES =
            List.of("java.library.path", "com.amazon.corretto.crypto.provider.useExternalLib", Warmup.PROPERTY);

    private static final long MIN_HEAP_MIB = 256;
    private static final long MAX_HEAP_MIB = 8192;
    /** Below this, the initial heap of replica.options is more than a quarter of the heap. */
    private static final long SMALL_HEAP_MIB = 4096;

    /** Below this, the young generation of replica.options is more than a quarter of the initial heap. */
    private static final long SMALL_INITIAL_HEAP_MIB = 384;

    // Each collection copies the blocks in flight, so a busy replica gains from fewer (journal/checkpoint-tail.md).
    private static final long LARGE_HEAP_MIB = 2048;
    private static final long LARGE_INITIAL_HEAP_MIB = 1024;
    private static final long LARGE_YOUNG_GENERATION_MIB = 384;

    /** A smaller young generation promotes the blocks in flight. */
    private static final long MIN_YOUNG_GENERATION_MIB = 48;

    private static final int CROWDED_REPLICAS_PER_CORE = 5;

    private static final int MIN_PROCESSOR_COUNT = 2;
    /** Replicas are rarely all busy at once, so each sizes its thread pools for more than its share of the cores. */
    private static final int PROCESSOR_OVERCOMMIT = 2;

    private NodeCommandLine() {}

    /** {@code colocatedCount} is the number of replicas that share this host's memory and cores. */
    static ProcessBuilder createProcessBuilder(Path configFile, LaunchSettings settings, int colocatedCount)
            throws IOException {
        int coreCount = Runtime.getRuntime().availableProcessors();
        int processorCount =
                Math.max(MIN_PROCESSOR_COUNT, Math.min(coreCount, PROCESSOR_OVERCOMMIT * coreCount / colocatedCount));
        // setsid detaches the replica from the terminal's signals, and keeps its pid.
        List<String> command = new ArrayList<>(List.of(
                "setsid",
                Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(readOptions("common.options"));
        command.addAll(readOptions("replica.options"));
        command.add("-XX:ParallelGCThreads=" + Math.min(coreCount, PROCESSOR_OVERCOMMIT * processorCount));
        command.add("-XX:ActiveProcessorCount=" + processorCount);
        command.addAll(listHeapOptions(settings.getHeap(), computeHeapMib(colocatedCount)));
        if (colocatedCount > coreCount) {
            command.add(Warmup.DISABLING_OPTION);
        }
        if (colocatedCount >= CROWDED_REPLICAS_PER_CORE * coreCount) {
            command.addAll(readOptions("crowded-host.options"));
        }
        for (String property : INHERITED_PROPERTIES) {
            String value = System.getProperty(property);
            if (value != null) {
                command.add("-D" + property + "=" + value);
            }
        }
        List<Path> classPath = getAbsoluteClassPath();
        String cacheFile = System.getProperty(CACHE_PROPERTY);
        if (cacheFile != null && isUnchangedSinceStart(classPath)) {
            command.add("-XX:AOTCache=" + cacheFile);
        }
        command.addAll(settings.getJvmOptionsList());
        command.addAll(List.of(MAIN_CLASS, configFile.toString()));
        var builder = new ProcessBuilder(command);
        // In the environment, a long class path cannot push the last arguments beyond what ProcessHandle reads.
        builder.environment()
                .put(
                        "CLASSPATH",
                        classPath.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator)));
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

    /**
     * Adapts the sizes in replica.options. The initial heap is touched at start, so it never exceeds {@code shareMib}.
     *
     * @param heap the size that the user stated, or empty
     * @param shareMib this replica's share of the host's memory
     */
    static List<String> listHeapOptions(String heap, long shareMib) {
        long heapMib = heap.isEmpty() ? shareMib : parseMib(heap);
        List<String> options = new ArrayList<>(List.of("-Xmx" + heapMib + "m"));
        long initialMib =
                heap.isEmpty() ? Math.max(heapMib / 4, 4 * MIN_YOUNG_GENERATION_MIB) : Math.min(heapMib, shareMib);
        if (!heap.isEmpty() || heapMib < SMALL_HEAP_MIB) {
            options.add("-Xms" + initialMib + "m");
        }
        if (initialMib < SMALL_INITIAL_HEAP_MIB) {
            options.add("-Xmn" + initialMib / 4 + "m");
        } else if (heapMib >= LARGE_HEAP_MIB && initialMib >= LARGE_INITIAL_HEAP_MIB) {
            options.add("-Xmn" + LARGE_YOUNG_GENERATION_MIB + "m");
        }
        return options;
    }

    /** {@code size} is a number followed by m or g, in either case. */
    private static long parseMib(String size) {
        long count = Long.parseLong(size.substring(0, size.length() - 1));
        return Character.toLowerCase(size.charAt(size.length() - 1)) == 'g' ? count << 10 : count;
    }

    private static List<String> readOptions(String resourceName) throws IOException {
        try (InputStream input = requireNonNull(NodeCommandLine.class.getResourceAsStream(resourceName))) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        }
    }

    /** The cache was chosen for the jars as they were when this process started, and the JVM would not notice others. */
    static boolean isUnchangedSinceStart(List<Path> classPath) throws IOException {
        long startMillis = ManagementFactory.getRuntimeMXBean().getStartTime();
        for (Path file : classPath) {
            if (((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis() >= startMillis) {
                return false;
            }
        }
        return true;
    }

    private static List<Path> getAbsoluteClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath())
                .toList();
    }
}
