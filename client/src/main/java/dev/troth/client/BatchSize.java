package dev.troth.client;

/**
 * How many entries an {@link EffectRunner} handles at once. It keeps a batch's requests near a target time, also where they
 * are single calls or read a history store. Python's {@code _batch_size.py} is the same.
 */
final class BatchSize {
    private static final int MAX_SIZE = 10_000;
    private static final int MAX_GROWTH_FACTOR = 4;

    private final int minSize;
    private final long targetMillis;
    private int value;

    BatchSize(int minSize, long targetMillis) {
        this.minSize = minSize;
        this.targetMillis = targetMillis;
        value = minSize;
    }

    int getValue() {
        return value;
    }

    void recordBatch(int size, long elapsedMillis) {
        if (size >= value || elapsedMillis > targetMillis) {
            value = Math.clamp(
                    size * targetMillis / Math.max(1, elapsedMillis),
                    minSize,
                    Math.min(MAX_GROWTH_FACTOR * value, MAX_SIZE));
        }
    }
}
