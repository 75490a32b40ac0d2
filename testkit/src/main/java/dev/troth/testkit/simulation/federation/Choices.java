package dev.troth.testkit.simulation.federation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Seeded draws in the shapes that workloads and fault schedules need. */
record Choices(RandomGenerator random) {
    boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Both bounds are inclusive. */
    int drawInt(int min, int max) {
        return random.nextInt(min, max + 1);
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    <T> List<T> drawSubset(List<T> elements, double probability) {
        return elements.stream().filter(_ -> drawChance(probability)).toList();
    }

    /** Draws log-uniformly, so that each order of magnitude is equally likely. */
    Duration drawDuration(long minMillis, long maxMillis) {
        double millis = minMillis * StrictMath.pow((double) maxMillis / minMillis, random.nextDouble());
        return Duration.ofNanos((long) (millis * 1e6));
    }

    ByteString drawBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
