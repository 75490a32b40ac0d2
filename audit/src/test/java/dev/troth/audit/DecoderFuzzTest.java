package dev.troth.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.explain.RoundExplainer;
import dev.troth.audit.receipt.ReceiptFiles;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.stream.Batches;
import dev.troth.ledger.stream.Inbox;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.SliceVerdict;
import dev.troth.proto.Event;
import dev.troth.proto.Federation;
import dev.troth.proto.Pledge;
import dev.troth.proto.Slice;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each decoder of outside bytes must return a verdict for any input, and may accept only what was certified. A normal run
 * checks the seeds; {@code JAZZER_FUZZ=1} mutates them.
 */
class DecoderFuzzTest {
    private static final ScriptedFederation HISTORY = ScriptedFederation.run();
    private static final Federation FEDERATION = HISTORY.getFederation();
    private static final Set<Event> EVENTS = HISTORY.getOrganizations().stream()
            .flatMap(organization -> organization.getBlocks().stream())
            .flatMap(block -> BlockEvents.fromArchive(block).list().stream())
            .collect(Collectors.toSet());
    private static final Set<ByteString> MESSAGES = HISTORY.getOrganizations().stream()
            .flatMap(organization -> organization.getBlocks().stream())
            .flatMap(block -> block.getOutgoingList().stream())
            .flatMap(outgoing -> Batches.getMessages(outgoing.getBatch()).stream())
            .collect(Collectors.toSet());

    @TempDir
    static Path directory;

    static Stream<byte[]> listBundles() {
        return Stream.of(ScriptedFederation.FINALIZED_ROUND, ScriptedFederation.CANCELLED_ROUND)
                .map(id -> HISTORY.exportRound(id).toByteArray());
    }

    static Stream<byte[]> listReceipts() {
        Pledge pledge = ScriptedFederation.getPledgeResponse(HISTORY.b, "second");
        return Stream.of(pledge, pledge.getReceipt()).map(Json::printUtf8);
    }

    static Stream<byte[]> listSlices() {
        return Stream.of(HISTORY.a, HISTORY.b)
                .map(sender -> sender.buildSlices("d", 0).getFirst().toByteArray());
    }

    static Stream<byte[]> listSegments() throws IOException {
        Path archive = Fixtures.getArchiveDirectory("d");
        return Stream.of(Files.readAllBytes(
                archive.resolve(LocalDisk.openReadOnly(archive).listFiles().getFirst())));
    }

    @MethodSource("listBundles")
    @FuzzTest(maxDuration = "1m")
    void verifyBundle(byte[] input) {
        try {
            VerifiedRound round = BundleVerifier.verify(FEDERATION, ByteString.copyFrom(input));
            assertThat(round.events()).allMatch(certified -> EVENTS.contains(certified.event()));
            assertThat(RoundExplainer.explain(round).getTimelineList()).hasSameSizeAs(round.events());
        } catch (VerificationException e) {
            assertThat(e).message().isNotEmpty();
        }
    }

    @MethodSource("listReceipts")
    @FuzzTest(maxDuration = "1m")
    void verifyReceipt(byte[] input) {
        try {
            assertThat(MESSAGES)
                    .contains(ReceiptFiles.verify(FEDERATION, input).message().toByteString());
        } catch (VerificationException e) {
            assertThat(e).message().isNotEmpty();
        }
    }

    @MethodSource("listSlices")
    @FuzzTest(maxDuration = "1m")
    void acceptSlice(byte[] input) {
        Inbox inbox = new Inbox(InboxState.create(FEDERATION, "d"));
        try {
            if (inbox.accept(Protobufs.parse(Slice.parser(), ByteString.copyFrom(input), "slice"))
                    instanceof SliceVerdict.Accepted accepted) {
                assertThat(accepted.delivery().messages()).allMatch(MESSAGES::contains);
            }
        } catch (VerificationException e) {
            assertThat(e).message().isNotEmpty();
        }
    }

    @MethodSource("listSegments")
    @FuzzTest(maxDuration = "1m")
    void readSegment(byte[] input) throws IOException {
        Files.write(directory.resolve("blocks-0000000000000000001.log"), input);
        BlockArchive archive = BlockArchive.openReadOnly(LocalDisk.openReadOnly(directory));
        for (long height = 1; height <= Math.min(archive.getHeight(), 32); height++) {
            try {
                assertThat(archive.read(height).getBlock())
                        .isEqualTo(HISTORY.d.readBlock(height).getBlock());
            } catch (CorruptBlockException e) {
                assertThat(e.getHeight()).isEqualTo(height);
            }
        }
    }
}
