package dev.troth.core.actor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.FlowControl;
import dev.troth.proto.FlowControlRow;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FlowWindowsTest {
    private static final long WINDOW_BYTES = 64 << 10;
    private static final long ROUND_BYTES = 4 << 10;

    private final FlowWindows sender = new FlowWindows(FlowControlRow.getDefaultInstance());
    private final FlowWindows receiver = new FlowWindows(FlowControlRow.getDefaultInstance());
    private final Queue<Long> roundMessages = new ArrayDeque<>();
    private final Queue<FlowControl> updates = new ArrayDeque<>();

    @Test
    void losesNoWindowWhenOutcomesCrossReleases() {
        var random = new SplittableRandom(1);
        int undecidedCount = 0;
        for (int trial = 0; trial < 1_000; trial++) {
            for (int step = 0; step < 200; step++) {
                int choice = random.nextInt(10);
                if (choice < 3 && sender.canSendAnnouncement()) {
                    undecidedCount++;
                    sendRoundMessage(ROUND_BYTES);
                } else if (choice < 5 && undecidedCount > 0) {
                    undecidedCount--;
                    sendRoundMessage(-ROUND_BYTES);
                } else if (choice < 9) {
                    executeReceiverBlock(random.nextInt(50) == 0 ? 0 : WINDOW_BYTES, random.nextBoolean());
                } else if (!updates.isEmpty()) {
                    sender.applyMessage(updates.remove());
                }
            }
            do {
                executeReceiverBlock(WINDOW_BYTES, /* roundsFit= */ true);
            } while (!roundMessages.isEmpty());
            updates.forEach(sender::applyMessage);
            updates.clear();

            assertThat(sender.toRow().getSentRoundBytes()).isLessThan(WINDOW_BYTES / 4);
        }
    }

    @Test
    void refusesTheExcessOfAPeerThatIgnoresItsWindow() {
        receiver.updateReceiveLimits(WINDOW_BYTES, 0, /* roundsFit= */ false);

        assertThat(receiver.tryAddExcessOffer(2 * WINDOW_BYTES, 1)).isTrue();
        assertThat(receiver.tryAddExcessOffer(1, 1)).isFalse();

        receiver.updateReceiveLimits(WINDOW_BYTES, 2 << 20, /* roundsFit= */ true);
        assertThat(receiver.tryAddExcessOffer(1, 1)).isTrue();
    }

    private void sendRoundMessage(long bytes) {
        sender.addSentRoundBytes(bytes);
        roundMessages.add(bytes);
    }

    private void executeReceiverBlock(long windowBytes, boolean roundsFit) {
        if (!roundMessages.isEmpty()) {
            receiver.addReceivedRoundBytes(roundMessages.remove());
        }
        FlowControl update = receiver.updateReceiveLimits(windowBytes, Long.MAX_VALUE, roundsFit);
        if (update != null) {
            updates.add(update);
        }
    }
}
