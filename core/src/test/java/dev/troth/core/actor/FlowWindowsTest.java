package dev.troth.core.actor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.FlowControl;
import dev.troth.proto.FlowControlRow;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlowWindowsTest {
    private static final long WINDOW_BYTES = 64 << 10;
    private static final long ROUND_BYTES = 4 << 10;

    private final FlowWindows sender = new FlowWindows(FlowControlRow.getDefaultInstance());
    private final FlowWindows receiver = new FlowWindows(FlowControlRow.getDefaultInstance());
    private final Queue<Long> roundMessages = new ArrayDeque<>();
    private final Queue<FlowControl> updates = new ArrayDeque<>();

    private boolean isDeferrable;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void losesNoWindowWhenOutcomesCrossReleases(boolean hasDeferrableRounds) {
        isDeferrable = hasDeferrableRounds;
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
        updateReceiver(WINDOW_BYTES, 0, /* roundsFit= */ false);

        assertThat(receiver.tryAddExcessOffer(2 * WINDOW_BYTES, 1)).isTrue();
        assertThat(receiver.tryAddExcessOffer(1, 1)).isFalse();

        updateReceiver(WINDOW_BYTES, 2 << 20, /* roundsFit= */ true);
        assertThat(receiver.tryAddExcessOffer(1, 1)).isTrue();
    }

    private FlowControl updateReceiver(long windowBytes, long offerHeadroomBytes, boolean roundsFit) {
        return receiver.updateReceiveLimits(
                new FlowWindows.ReceiverMemory(windowBytes, 0, offerHeadroomBytes, roundsFit, 0, true),
                isDeferrable ? Rules.VERSION_4 : Rules.VERSION_3,
                1);
    }

    private void sendRoundMessage(long bytes) {
        if (bytes > 0) {
            sender.addSentRound(bytes, isDeferrable);
        } else {
            sender.removeSentRounds(-bytes);
        }
        roundMessages.add(bytes);
    }

    private void executeReceiverBlock(long windowBytes, boolean roundsFit) {
        if (!roundMessages.isEmpty()) {
            long bytes = roundMessages.remove();
            if (bytes > 0) {
                receiver.addReceivedRound(bytes, isDeferrable);
            } else {
                receiver.removeReceivedRounds(-bytes);
            }
        }
        FlowControl update = updateReceiver(windowBytes, Long.MAX_VALUE, roundsFit);
        if (update != null) {
            updates.add(update);
        }
    }
}
