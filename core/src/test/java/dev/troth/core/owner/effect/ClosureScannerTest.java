package dev.troth.core.owner.effect;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.PackedBytes;
import dev.troth.proto.AbortReason;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClosureScannerTest {
    private static final List<StreamMessage> MESSAGES = List.of(
            StreamMessage.newBuilder()
                    .setRoundName("peak")
                    .setOutcome(Outcome.newBuilder()
                            .setSummary(OutcomeSummary.newBuilder()
                                    .setStatus(RoundStatus.ROUND_STATUS_ABORTED)
                                    .setCommittedKw(300)
                                    .setAbortReason(AbortReason.ABORT_REASON_TARGET_NOT_MET)
                                    .setShortfallKw(1)
                                    .setDecidedAtMillis(1_800_000_000_000L)))
                    .build(),
            StreamMessage.newBuilder()
                    .setRoundName("r".repeat(64))
                    .setClosureEntry(ClosureEntry.newBuilder()
                            .setDispositions(ByteString.copyFrom(new byte[] {0x21}))
                            .addDetails(
                                    DispositionDetail.newBuilder().setNumber(2).setReason("x".repeat(100)))
                            .setLogHash(ByteString.copyFrom(new byte[32])))
                    .build());

    @Test
    void readsEachCanonicalMessage() {
        MESSAGES.forEach(
                message -> assertThat(scanMessage(message.toByteArray())).isEqualTo(message));
    }

    @Test
    void acceptsOnlyWhatTheParserReadsAlike() throws InvalidProtocolBufferException {
        SplittableRandom random = new SplittableRandom(1);
        int acceptedCount = 0;
        for (int trial = 0; trial < 100_000; trial++) {
            byte[] bytes = MESSAGES.get(trial % MESSAGES.size()).toByteArray();
            for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
                bytes[random.nextInt(bytes.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt(3) : random.nextInt());
            }
            bytes = Arrays.copyOf(bytes, random.nextInt(4) == 0 ? random.nextInt(bytes.length + 3) : bytes.length);
            StreamMessage scanned = scanMessage(bytes);
            if (scanned != null) {
                acceptedCount++;
                assertThat(StreamMessage.parseFrom(bytes)).isEqualTo(scanned);
                assertThat(scanned.getSerializedSize()).isEqualTo(bytes.length);
                assertThat(Identifiers.isValidName(scanned.getRoundName())).isTrue();
            }
        }
        assertThat(acceptedCount).isBetween(1_000, 90_000);
    }

    private static StreamMessage scanMessage(byte[] bytes) {
        ClosureScanner scanner = new ClosureScanner("home");
        ClosureScanner.Kind kind = scanner.scanMessage(PackedBytes.copyOf(List.of(ByteString.copyFrom(bytes))), 0);
        if (kind == ClosureScanner.Kind.OTHER) {
            return null;
        }
        StreamMessage.Builder message =
                StreamMessage.newBuilder().setRoundName(scanner.getRoundId().substring("home:".length()));
        if (kind == ClosureScanner.Kind.SUMMARY) {
            return message.setOutcome(Outcome.newBuilder().setSummary(scanner.getSummary()))
                    .build();
        }
        ClosureEntry entry = scanner.parseEntry();
        return entry == null ? null : message.setClosureEntry(entry).build();
    }
}
