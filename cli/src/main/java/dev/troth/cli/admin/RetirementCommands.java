package dev.troth.cli.admin;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.client.TrothClient;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Retirement;
import dev.troth.proto.RetirementState;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth organization leave} and {@code retire}. */
final class RetirementCommands {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private RetirementCommands() {}

    @Command(
            name = "leave",
            description =
                    "Leave the federation, permanently: take no new round or pledge, finish the others, and end all streams.")
    static final class LeaveCommand extends ClientCommand {
        @Parameters(paramLabel = "ID", description = "This organization's own id.")
        String ownId = "";

        @Option(names = "--reason", paramLabel = "TEXT", required = true, description = "It is logged for auditors.")
        String reason = "";

        @Option(
                names = "--wait",
                paramLabel = "DURATION",
                description = "Wait up to this long for it to end. Otherwise repeat the command until it exits with 0.")
        Duration wait = Duration.ZERO;

        @Override
        protected Reference getSubject() {
            return new Reference(ownId, ownId);
        }

        @Override
        protected int execute(TrothClient client) throws InterruptedException {
            if (!ownId.equals(getOrganizationId())) {
                throw InputErrors.create("this command asks " + getOrganizationId() + ", and " + ownId
                        + " can only leave by itself; give --organization " + ownId + ", with an admin token of it");
            }
            var request = RetireOrganizationRequest.newBuilder()
                    .setId(ownId)
                    .setReason(reason)
                    .build();
            long startNanos = System.nanoTime();
            Retirement retirement = requestLeave(client, request);
            while (!retirement.getWaitingFor().isEmpty()
                    && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(wait) < 0) {
                Thread.sleep(POLL_INTERVAL);
                retirement = requestLeave(client, request);
            }
            String waitingFor = retirement.getWaitingFor();
            print(
                    retirement,
                    out -> out.println(ownId
                            + (waitingFor.isEmpty()
                                    ? " has left, and every peer has retired it. Its replicas can stop."
                                    : " is leaving, and waits for " + waitingFor)));
            return waitingFor.isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
        }

        /** The replicas must run until each peer has received the end of its stream, and has answered with its own. */
        private static Retirement requestLeave(TrothClient client, RetireOrganizationRequest request) {
            Retirement retirement = await(client.retireOrganization(request));
            if (retirement.getState() != RetirementState.RETIREMENT_STATE_RETIRED) {
                return retirement;
            }
            return retirement.toBuilder()
                    .setWaitingFor(await(client.getStatus()).getPeersList().stream()
                            .map(PeerStatus::getOrganizationId)
                            .collect(Collectors.joining(", ")))
                    .build();
        }
    }

    @Command(
            name = "retire",
            description =
                    "Stop exchanging messages with a lost organization, permanently. Each other member runs this.")
    static final class RetireCommand extends ClientCommand {
        @Parameters(paramLabel = "ID", description = "The lost organization.")
        String peerId = "";

        @Option(names = "--reason", paramLabel = "TEXT", required = true, description = "It is logged for auditors.")
        String reason = "";

        @Option(names = "--force", description = "Retire the organization although it is not known to be unreachable.")
        boolean force;

        @Override
        protected int execute(TrothClient client) throws InterruptedException {
            if (peerId.equals(getOrganizationId())) {
                throw InputErrors.create(peerId
                        + " cannot retire itself; select another --organization, or use `troth organization leave`");
            }
            var request = RetireOrganizationRequest.newBuilder()
                    .setId(peerId)
                    .setReason(reason)
                    .setForce(force)
                    .build();
            Retirement retirement = await(client.retireOrganization(request));
            while (retirement.getState() != RetirementState.RETIREMENT_STATE_RETIRED) {
                Thread.sleep(POLL_INTERVAL);
                retirement = await(client.retireOrganization(request));
            }
            print(retirement, out -> out.println(getOrganizationId() + " retired " + peerId));
            return ExitStatus.SUCCESS;
        }
    }
}
