package dev.troth.testkit.simulation.federation;

import dev.troth.client.failover.FailoverPolicy;
import dev.troth.node.api.ResponseStream;
import dev.troth.node.api.TrothService;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.testkit.simulation.ClientLink;
import dev.troth.testkit.simulation.Identities;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The SDK's {@link FailoverPolicy} over simulated connections. Its retries and hedges follow the SDK's, without gRPC. */
final class MatrixClient implements FailoverPolicy.Replicas {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(10);
    private static final int REQUEST_BYTES = 200;
    /** A reply with its receipt. */
    private static final int PLEDGE_REPLY_BYTES = 1_000;

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final List<Channel> channels = new ArrayList<>();
    private final FailoverPolicy policy;
    private long pollCount;

    /** The client runs on {@code machine}, and prefers the first of {@code replicas}. */
    MatrixClient(Simulation simulation, SimulatedMachine machine, List<SimulatedReplica> replicas) {
        this.simulation = simulation;
        this.machine = machine;
        replicas.forEach(replica -> channels.add(new Channel(replica)));
        this.policy = new FailoverPolicy(
                this, replicas.size(), FailoverPolicy.DEFAULT_FAILOVER_TIMEOUT, simulation.getElapsedNanos());
        pollPolicy();
    }

    /** Sends {@code request} until it has a definite reply. */
    void submitPledge(SubmitPledgeRequest request, Consumer<Reply<Pledge>> onReply) {
        policy.getHedgeBudget().recordRequests(1);
        getPreferredChannel().startAttempt(new PledgeCall(request, onReply));
    }

    /** {@code onOutcome} may get an outcome more than once. */
    void watchOutcomes(Consumer<RoundOutcome> onOutcome) {
        getPreferredChannel().startAttempt(new OutcomeCall(onOutcome));
    }

    @Override
    public boolean hasOpenCalls(int index) {
        return !channels.get(index).openCalls.isEmpty();
    }

    @Override
    public boolean hasOnlyWaitingCalls(int index) {
        return channels.get(index).openCalls.stream().allMatch(OutcomeCall.class::isInstance);
    }

    @Override
    public long getLastProgressNanos(int index) {
        return channels.get(index).lastProgressNanos;
    }

    @Override
    public long getLastBulkTransferNanos(int index) {
        return 0;
    }

    @Override
    public void sendProbe(int index) {
        var pending = new AtomicBoolean(true);
        Consumer<ReplicaStatus> onStatus = status -> {
            if (!pending.getAndSet(false)) {
                return;
            }
            if (status.getReady()) {
                policy.onProbeAnswered(
                        index,
                        TimeUnit.MILLISECONDS.toNanos(status.getReadLatencyMillis()),
                        simulation.getElapsedNanos());
            } else {
                policy.onProbeFailed(index);
            }
            pollPolicy();
        };
        channels.get(index)
                .sendRequest(
                        service -> service.probe(Identities.ADMIN),
                        0,
                        reply -> onStatus.accept(
                                reply instanceof Reply.Success<ReplicaStatus>(ReplicaStatus status)
                                        ? status
                                        : ReplicaStatus.getDefaultInstance()));
        simulation.schedule(PROBE_TIMEOUT, () -> onStatus.accept(ReplicaStatus.getDefaultInstance()));
    }

    @Override
    public void leaveReplica(int index, int targetIndex, boolean mayHedge) {
        Channel slow = channels.get(index);
        List.copyOf(slow.openCalls).forEach(call -> call.leaveChannel(slow, channels.get(targetIndex), mayHedge));
    }

    @Override
    public void abandonReplica(int index) {
        Channel abandoned = channels.get(index);
        channels.set(index, new Channel(abandoned.replica));
        List.copyOf(abandoned.openCalls).forEach(abandoned::retryCall);
    }

    private Channel getPreferredChannel() {
        return channels.get(policy.getPreferredIndex());
    }

    private void pollPolicy() {
        long pollNumber = ++pollCount;
        simulation.schedule(Duration.ofNanos(policy.poll(simulation.getElapsedNanos())), () -> {
            if (pollNumber == pollCount) {
                pollPolicy();
            }
        });
    }

    private interface Call {
        void sendAttempt(Channel channel);

        void leaveChannel(Channel slow, Channel target, boolean mayHedge);
    }

    /** One connection to one replica. */
    private final class Channel {
        final SimulatedReplica replica;
        final ClientLink outbound;
        final ClientLink inbound;
        final Set<Call> openCalls = new LinkedHashSet<>();
        long lastProgressNanos;

        Channel(SimulatedReplica replica) {
            this.replica = replica;
            this.outbound = new ClientLink(simulation, machine, replica.getMachine());
            this.inbound = new ClientLink(simulation, replica.getMachine(), machine);
        }

        /** Returns false if {@code call} has an attempt here already. */
        boolean startAttempt(Call call) {
            if (openCalls.isEmpty()) {
                recordProgress();
            }
            boolean started = openCalls.add(call);
            if (started) {
                call.sendAttempt(this);
            }
            return started;
        }

        <T> void sendRequest(
                Function<TrothService, CompletableFuture<T>> request, int replyBytes, Consumer<Reply<T>> onReply) {
            outbound.sendMessage(
                    REQUEST_BYTES,
                    () -> replica.call(request, reply -> inbound.sendMessage(replyBytes, () -> onReply.accept(reply))));
        }

        void recordProgress() {
            lastProgressNanos = simulation.getElapsedNanos();
        }

        void failCall(Call call) {
            if (openCalls.contains(call)) {
                policy.onCallFailed(channels.indexOf(this), simulation.getElapsedNanos());
                retryCall(call);
            }
        }

        void retryCall(Call call) {
            if (openCalls.remove(call)) {
                simulation.schedule(RETRY_DELAY, () -> getPreferredChannel().startAttempt(call));
            }
        }
    }

    private final class PledgeCall implements Call {
        private final SubmitPledgeRequest request;
        private final Consumer<Reply<Pledge>> onReply;
        private boolean answered;

        PledgeCall(SubmitPledgeRequest request, Consumer<Reply<Pledge>> onReply) {
            this.request = request;
            this.onReply = onReply;
        }

        @Override
        public void sendAttempt(Channel channel) {
            if (answered) {
                channel.openCalls.remove(this);
            } else {
                channel.sendRequest(
                        service -> service.submitPledge(Identities.ADMIN, request),
                        PLEDGE_REPLY_BYTES,
                        reply -> handleReply(channel, reply));
            }
        }

        @Override
        public void leaveChannel(Channel slow, Channel target, boolean mayHedge) {
            if (mayHedge && target.startAttempt(this)) {
                policy.getHedgeBudget().recordHedges(1);
            }
        }

        private void handleReply(Channel channel, Reply<Pledge> reply) {
            if (!channel.openCalls.contains(this)) {
                return;
            }
            channel.recordProgress();
            if (reply.isRetryable()) {
                channel.failCall(this);
            } else if (reply instanceof Reply.Success<Pledge>(Pledge pledge)
                    && pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_PENDING) {
                channel.retryCall(this);
            } else {
                answered = true;
                channels.forEach(other -> other.openCalls.remove(this));
                onReply.accept(reply);
            }
        }
    }

    private static final class OutcomeCall implements Call {
        private final Consumer<RoundOutcome> onOutcome;
        private long deliveredHeight;
        private @Nullable ResponseStream<?> currentStream;

        OutcomeCall(Consumer<RoundOutcome> onOutcome) {
            this.onOutcome = onOutcome;
        }

        @Override
        public void sendAttempt(Channel channel) {
            if (currentStream != null) {
                currentStream.end(ApiErrors.create(ErrorCode.ERROR_CODE_UNAVAILABLE, "the client has left"));
            }
            var stream = new RecordingStream<OutcomeBatch>(
                    batch -> channel.inbound.sendMessage(batch.getSerializedSize(), () -> handleBatch(channel, batch)));
            currentStream = stream;
            var request = WatchOutcomesRequest.newBuilder()
                    .setAfterHeight(deliveredHeight)
                    .build();
            channel.sendRequest(
                    service -> stream.open(output -> service.watchOutcomes(Identities.ADMIN, request, output)),
                    0,
                    _ -> {
                        if (stream.equals(currentStream)) {
                            channel.failCall(this);
                        }
                    });
        }

        @Override
        public void leaveChannel(Channel slow, Channel target, boolean mayHedge) {
            slow.openCalls.remove(this);
            target.startAttempt(this);
        }

        private void handleBatch(Channel channel, OutcomeBatch batch) {
            if (channel.openCalls.contains(this)) {
                channel.recordProgress();
                deliveredHeight = Math.max(deliveredHeight, batch.getHeight());
                batch.getOutcomesList().forEach(onOutcome);
            }
        }
    }
}
