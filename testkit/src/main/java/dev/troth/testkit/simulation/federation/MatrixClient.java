package dev.troth.testkit.simulation.federation;

import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.testkit.simulation.ClientLink;
import dev.troth.testkit.simulation.Identities;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * A model of a client that hedges: after an error or a delay, it repeats the request at the next replica, and then prefers
 * that one. It shares no code with the SDKs, so the matrix measures the replicas alone.
 */
final class MatrixClient {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(120);
    private static final Duration RETRY_DELAY = Duration.ofMillis(10);
    private static final int REQUEST_BYTES = 200;

    /** A reply with its receipt. */
    private static final int REPLY_BYTES = 1_000;

    private record Channel(SimulatedReplica replica, ClientLink outbound, ClientLink inbound) {}

    private final Simulation simulation;
    private final List<Channel> channels;
    private int preferredIndex;

    /** The client runs on {@code machine}, and prefers the first of {@code replicas}. */
    MatrixClient(Simulation simulation, SimulatedMachine machine, List<SimulatedReplica> replicas) {
        this.simulation = simulation;
        this.channels = replicas.stream()
                .map(replica -> new Channel(
                        replica,
                        new ClientLink(simulation, machine, replica.getMachine()),
                        new ClientLink(simulation, replica.getMachine(), machine)))
                .toList();
    }

    /** Sends {@code request} until it has a definite reply. */
    void submitPledge(SubmitPledgeRequest request, Consumer<Reply<Pledge>> onReply) {
        new PledgeCall(request, onReply).startAttempt(preferredIndex);
    }

    private final class PledgeCall {
        private final SubmitPledgeRequest request;
        private final Consumer<Reply<Pledge>> onReply;
        private final BitSet pendingIndexes = new BitSet();
        private int attemptCount;
        private boolean answered;

        PledgeCall(SubmitPledgeRequest request, Consumer<Reply<Pledge>> onReply) {
            this.request = request;
            this.onReply = onReply;
        }

        void startAttempt(int index) {
            int attemptNumber = ++attemptCount;
            Runnable failOver = () -> {
                if (!answered && attemptNumber == attemptCount) {
                    int nextIndex = (index + 1) % channels.size();
                    preferredIndex = preferredIndex == index ? nextIndex : preferredIndex;
                    startAttempt(nextIndex);
                }
            };
            simulation.schedule(HEDGE_DELAY, failOver);
            if (pendingIndexes.get(index)) {
                return;
            }
            pendingIndexes.set(index);
            Channel channel = channels.get(index);
            Consumer<Reply<Pledge>> sendReply =
                    reply -> channel.inbound().sendMessage(REPLY_BYTES, () -> handleReply(index, reply, failOver));
            channel.outbound()
                    .sendMessage(
                            REQUEST_BYTES,
                            () -> channel.replica()
                                    .call(service -> service.submitPledge(Identities.ADMIN, request), sendReply));
        }

        private void handleReply(int index, Reply<Pledge> reply, Runnable failOver) {
            pendingIndexes.clear(index);
            if (reply.isRetryable()
                    || (reply instanceof Reply.Success<Pledge>(Pledge pledge)
                            && pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_PENDING)) {
                simulation.schedule(RETRY_DELAY, failOver);
            } else if (!answered) {
                answered = true;
                onReply.accept(reply);
            }
        }
    }
}
