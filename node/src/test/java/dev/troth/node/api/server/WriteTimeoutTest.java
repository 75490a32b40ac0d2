package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Times are virtual. A flush stands for the client's read. */
class WriteTimeoutTest {
    private static final int TIMEOUT_SECONDS = 90;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private boolean streamBlocked;
    private WriteTimeout timeout;

    @BeforeEach
    void startTimeout() {
        channel.freezeTime();
        timeout = new WriteTimeout(channel, () -> () -> streamBlocked, Duration.ofSeconds(TIMEOUT_SECONDS));
    }

    @AfterEach
    void releaseBuffers() {
        channel.finishAndReleaseAll();
    }

    @Test
    void keepsASlowReaderUntilItStops() {
        transferBytes(10_000, 3 * TIMEOUT_SECONDS);
        assertThat(channel.isOpen()).isTrue();

        transferBytes(0, TIMEOUT_SECONDS);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void closesAtTheTimeoutIfTheClientReadsAlmostNothing() {
        transferBytes(100, TIMEOUT_SECONDS - 1);
        var _ = channel.write(Unpooled.wrappedBuffer(new byte[1 << 20]));
        assertThat(channel.isOpen()).isTrue();

        advanceOneSecond();
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void closesForABlockedStreamWhileOthersProgress() {
        streamBlocked = true;

        transferBytes(10_000, TIMEOUT_SECONDS);

        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void keepsTheConnectionAfterTheWriteHasEnded() {
        transferBytes(10_000, TIMEOUT_SECONDS);
        timeout.cancel();

        transferBytes(0, 2 * TIMEOUT_SECONDS);

        assertThat(channel.isOpen()).isTrue();
    }

    private void transferBytes(int bytesPerSecond, int durationSeconds) {
        for (int second = 0; second < durationSeconds && channel.isOpen(); second++) {
            channel.writeOutbound(Unpooled.wrappedBuffer(new byte[bytesPerSecond]));
            advanceOneSecond();
        }
    }

    private void advanceOneSecond() {
        channel.advanceTimeBy(1, TimeUnit.SECONDS);
        channel.runPendingTasks();
    }
}
