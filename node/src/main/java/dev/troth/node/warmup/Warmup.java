package dev.troth.node.warmup;

import dev.troth.core.rules.Rules;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Clears synthetic rounds in memory, so that the code of pledging and closing is compiled before the first real burst. It
 * shares no state with the replica, and uses no file or socket. journal/warm-up.md has the measurements.
 */
public final class Warmup {
    public static final String PROPERTY = "troth.warmup";

    /** A JVM option for replicas that are too short-lived, or too many for their host, to repay the warm-up's CPU time. */
    public static final String DISABLING_OPTION = "-D" + PROPERTY + "=false";

    private static final Logger LOGGER = LoggerFactory.getLogger(Warmup.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration COMPILER_TIMEOUT = Duration.ofSeconds(20);

    /** A market holds under 64 MiB, and the API's pools may take half of the heap that the state leaves. */
    static final long MIN_FREE_HEAP_BYTES = 256 << 20;

    /** A method that runs once a round is optimized after 5,000 to 15,000 calls. */
    private static final int MARKET_COUNT = 20;

    private static final int ROUNDS_PER_MARKET = 1_000;

    private final LongSupplier freeHeapBytes;
    private final Rules rules;
    private volatile boolean unfinished;

    /**
     * @param freeHeapBytes what the replica's state leaves of its heap budget
     * @param rules the newest that the replica may activate
     */
    public Warmup(LongSupplier freeHeapBytes, Rules rules) {
        this.rules = rules;
        this.freeHeapBytes = freeHeapBytes;
    }

    /** Starts a thread that runs the warm-up once {@code isServing} holds, unless {@link #PROPERTY} is false. */
    public void startWhenServing(BooleanSupplier isServing) {
        if (Boolean.parseBoolean(System.getProperty(PROPERTY, "true")) && hasMemory()) {
            unfinished = true;
            Thread.ofPlatform().name("troth-warmup").daemon().start(() -> runThrottled(isServing));
        }
    }

    public boolean isUnfinished() {
        return unfinished;
    }

    /** Runs the warm-up on the calling thread. Returns false if it ended early because the state needs the memory. */
    public boolean clearMarkets(Runnable afterBlock) {
        RandomGenerator random = new SplittableRandom(1);
        try {
            for (int index = 0; index < MARKET_COUNT; index++) {
                var api = new SyntheticApi(SyntheticMarket.ORGANIZATION_IDS.get(1));
                new SyntheticMarket(rules, System.currentTimeMillis(), random, block -> {
                            api.onCertified(block);
                            afterBlock.run();
                            if (!hasMemory()) {
                                throw new CancellationException();
                            }
                        })
                        .clearRounds(ROUNDS_PER_MARKET);
            }
            return true;
        } catch (CancellationException _) {
            return false;
        }
    }

    private boolean hasMemory() {
        return freeHeapBytes.getAsLong() >= MIN_FREE_HEAP_BYTES;
    }

    /** A replica that returns under load needs its compilers for the code that is already running. */
    private static void waitUntilCompilersAreIdle() {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        for (long poll = 0; poll < COMPILER_TIMEOUT.dividedBy(POLL_INTERVAL); poll++) {
            long startMillis = compilers.getTotalCompilationTime();
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            if (compilers.getTotalCompilationTime() - startMillis < POLL_INTERVAL.toMillis() / 5) {
                return;
            }
        }
    }

    private void runThrottled(BooleanSupplier isServing) {
        try {
            while (!isServing.getAsBoolean()) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
            waitUntilCompilersAreIdle();
            long startNanos = System.nanoTime();
            boolean complete = clearMarkets(CpuThrottle.createForCurrentThread()::sleepIfContended);
            waitUntilCompilersAreIdle();
            LOGGER.info(
                    "Warmed up: complete={} duration_ms={}",
                    complete,
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        } catch (RuntimeException exception) {
            LOGGER.warn("The warm-up failed", exception);
        } finally {
            unfinished = false;
        }
    }
}
