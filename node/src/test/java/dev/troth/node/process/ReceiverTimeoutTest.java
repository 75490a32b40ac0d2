package dev.troth.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times are virtual. */
class ReceiverTimeoutTest {
    @ParameterizedTest
    @CsvSource({"true, true, true", "true, false, false", "false, false, true"})
    void closesOnlyAFullConnectionWithoutRenewals(boolean isFull, boolean hasRenewals, boolean expectedOpen) {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        ReceiverTimeout.replaceUserTimeout(channel, 30_000);
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, !isFull);

        for (int second = 0; second < 100 && channel.isOpen(); second += 2) {
            if (hasRenewals) {
                channel.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
            }
            channel.advanceTimeBy(2, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }

        assertThat(channel.isOpen()).isEqualTo(expectedOpen);
        channel.finishAndReleaseAll();
    }
}
