package dev.troth.node.warmup;

import dev.troth.node.runtime.SerialExecutor;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Clears synthetic rounds in memory, so that the code of pledging and closing is compiled before the first real burst. It
 * shares no state with the replica, and uses no file or socket. journal/warm-up.md has the measurements.
 */
public final class Warmup {
    /** A JVM option for replicas that are too short-lived, or too many for their host, to repay the warm-up's CPU time. */
    public static final String DISABLING_OPTION = "-Dtroth.warmup=false";

    private static final Logger LOGGER = LoggerFactory.getLogger(Warmup.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration COMPILER_TIMEOUT = Duration.ofSeconds(20);
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    /** A method that runs once a round is optimized after 5,000 to 15,000 calls. */
    private static final int MARKET_COUNT = 20;

    private static final int ROUNDS_PER_MARKET = 1_000;

    private Warmup() {}

    public static boolean isEnabled() {
        return Boolean.parseBoolean(System.getProperty("troth.warmup", "true"));
    }

    /** Starts the warm-up on its own thread, once in a process, after {@code isServing} holds on {@code executor}. */
    public static void startWhenServing(SerialExecutor executor, BooleanSupplier isServing) {
        executor.schedule(POLL_INTERVAL, () -> {
            if (!isServing.getAsBoolean()) {
                startWhenServing(executor, isServing);
            } else if (isEnabled() && !STARTED.getAndSet(true)) {
                Thread.ofPlatform()
                        .name("troth-warmup")
                        .daemon()
                        .uncaughtExceptionHandler((_, failure) -> LOGGER.warn("The warm-up failed", failure))
                        .start(Warmup::runThrottled);
            }
        });
    }

    /** Runs the warm-up on the calling thread. */
    public static void clearMarkets(Runnable afterBlock) {
        RandomGenerator random = new SplittableRandom(1);
        for (int index = 0; index < MARKET_COUNT; index++) {
            var api = new SyntheticApi(SyntheticMarket.ORGANIZATION_IDS.get(2));
            new SyntheticMarket(System.currentTimeMillis(), random, block -> {
                        api.onCertified(block);
                        afterBlock.run();
                    })
                    .clearRounds(ROUNDS_PER_MARKET);
        }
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

    private static void runThrottled() {
        waitUntilCompilersAreIdle();
        long startNanos = System.nanoTime();
        clearMarkets(CpuThrottle.createForCurrentThread()::sleepIfContended);
        LOGGER.info("Warmed up: duration_ms={}", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
}
