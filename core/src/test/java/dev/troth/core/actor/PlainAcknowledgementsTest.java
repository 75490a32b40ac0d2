package dev.troth.core.actor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.PackedBytes;
import dev.troth.proto.PledgeNumbers;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlainAcknowledgementsTest {
    private static final byte[] MESSAGE = StreamMessage.newBuilder()
            .setRoundName("peak")
            .setEffectsAcknowledged(PledgeNumbers.newBuilder().addAllNumbers(List.of(3, 128, 1, 1_000_000)))
            .build()
            .toByteArray();

    @Test
    void agreesWithTheParserAfterAnyChangeOfOneByteAndAnyTruncation() {
        assertThat(checkAgainstParser(MESSAGE)).isTrue();
        for (int offset = 0; offset < MESSAGE.length; offset++) {
            assertThat(checkAgainstParser(Arrays.copyOf(MESSAGE, offset))).isFalse();
            for (int value = 0; value < 256; value++) {
                byte[] changed = MESSAGE.clone();
                changed[offset] = (byte) value;
                checkAgainstParser(changed);
            }
        }
    }

    /** Returns whether the scanner recognized {@code bytes}. */
    private static boolean checkAgainstParser(byte[] bytes) {
        var batch = new PackedBytes.Builder();
        batch.add(bytes, 0, bytes.length);
        PlainAcknowledgements scanned =
                new PlainPledgeScanner("home").scanAcknowledgements("east", 7, batch.build(), 0);
        if (scanned == null) {
            return false;
        }
        InboundMessage parsed = scanned.parseMessage();
        PledgeNumbers numbers = parsed.message().getEffectsAcknowledged();
        assertThat(parsed.message().toByteArray()).isEqualTo(bytes);
        assertThat(scanned.roundId()).isEqualTo("home:" + parsed.message().getRoundName());
        assertThat(Arrays.stream(scanned.numbers()).boxed().toList()).isEqualTo(numbers.getNumbersList());
        var event = new WireWriter();
        scanned.writeEvent(event);
        assertThat(event.toByteString())
                .isEqualTo(RoundEvent.newBuilder()
                        .setCause(parsed.getLocation())
                        .setEffectsAcknowledged(numbers)
                        .build()
                        .toByteString());
        return true;
    }
}
