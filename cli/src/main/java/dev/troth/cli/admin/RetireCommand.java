package dev.troth.cli.admin;

import static dev.troth.client.TrothClient.await;

import com.google.protobuf.ByteString;
import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.client.TrothClient;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.ExtractedMessages;
import dev.troth.proto.ImportSliceRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Retirement;
import dev.troth.proto.RetirementState;
import dev.troth.proto.Slice;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth organization retire}. */
@Command(
        name = "retire",
        description = "Stop exchanging messages with a lost organization, permanently. Each other member runs this.")
final class RetireCommand extends ClientCommand {
    private static final int PART_BYTES = 256 << 10;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    /** A slice that waits for a block is lost if the leader changes, so it is sent again after this many polls. */
    private static final int POLL_COUNT_PER_IMPORT = 100;

    static final class Source {
        @Option(
                names = "--messages",
                paramLabel = "FILE",
                description = "This organization's file from `troth backup extract-messages`.")
        @Nullable
        Path file;

        @Option(names = "--no-backup", description = "No backup of the lost organization's log exists.")
        boolean lacksBackup;
    }

    @Parameters(paramLabel = "ID", description = "The lost organization.")
    String peerId = "";

    @ArgGroup(multiplicity = "1")
    Source source = new Source();

    @Option(names = "--reason", paramLabel = "TEXT", required = true, description = "It is logged for auditors.")
    String reason = "";

    @Option(names = "--force", description = "Retire the organization although it is reachable.")
    boolean force;

    @Override
    protected int execute(TrothClient client) throws InterruptedException {
        if (peerId.equals(getOrganizationId())) {
            throw InputErrors.create(
                    peerId + " cannot retire itself; select another --organization, or use `troth organization leave`");
        }
        if (source.file != null) {
            importMessages(client, source.file);
        }
        var request = RetireOrganizationRequest.newBuilder()
                .setId(peerId)
                .setReason(reason)
                .setForce(force)
                .build();
        Retirement retirement;
        do {
            retirement = await(client.retireOrganization(request));
        } while (retirement.getState() != RetirementState.RETIREMENT_STATE_RETIRED);
        print(retirement, out -> out.println(getOrganizationId() + " retired " + peerId));
        return ExitStatus.SUCCESS;
    }

    private void importMessages(TrothClient client, Path file) throws InterruptedException {
        ExtractedMessages messages =
                Json.readFile(file, ExtractedMessages.newBuilder()).build();
        if (!messages.getSender().equals(peerId) || !messages.getReceiver().equals(getOrganizationId())) {
            throw InputErrors.create("%s has the messages from %s to %s, not from %s to %s"
                    .formatted(file, messages.getSender(), messages.getReceiver(), peerId, getOrganizationId()));
        }
        for (Slice slice : messages.getSlicesList()) {
            for (int pollCount = 0; !hasReceived(client, slice); pollCount++) {
                if (pollCount % POLL_COUNT_PER_IMPORT == 0) {
                    importSlice(client, slice.toByteString());
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Also true if the peer is retired already, so that the command can be repeated. */
    private boolean hasReceived(TrothClient client, Slice slice) {
        return await(client.getStatus()).getPeersList().stream()
                .noneMatch(peer -> peer.getOrganizationId().equals(peerId)
                        && peer.getReceivedCount() < Slices.getEndSequence(slice));
    }

    private void importSlice(TrothClient client, ByteString bytes) {
        for (int offset = 0; offset < bytes.size(); offset += PART_BYTES) {
            await(client.importSlice(ImportSliceRequest.newBuilder()
                    .setId(peerId)
                    .setOffset(offset)
                    .setSize(bytes.size())
                    .setData(bytes.substring(offset, Math.min(offset + PART_BYTES, bytes.size())))
                    .build()));
        }
    }
}
