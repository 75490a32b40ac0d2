package dev.troth.testkit.simulation.federation;

import dev.troth.core.block.ChainState;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.StateReader;
import dev.troth.node.api.TrothService;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.history.BlockListener;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replica.Replica;
import dev.troth.node.replica.ReplicaConfig;
import dev.troth.node.replica.admin.StartIdFile;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.RecoverableCorruptionException;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A machine that runs the production replica and its API, wired as a real process wires them. */
final class SimulatedReplica {
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

    private final RunContext context;
    private final SimulatedMachine machine;
    private final BlockMonitor monitor;
    private final Map<Long, Runnable> connectionResets = new LinkedHashMap<>();
    private ReplicaConfig config;
    private @Nullable Program program;
    private Runnable installationListener = () -> {};

    private long requestCount;
    private int outageCount;
    private boolean decommissioned;
    private boolean logDamaged;

    /** {@code requiredHeight} is the last height that the organization had certified when the process started. */
    private record Program(Environment environment, Replica replica, TrothService service, long requiredHeight) {}

    SimulatedReplica(RunContext context, SimulatedMachine machine, ReplicaConfig config, BlockMonitor monitor) {
        this.context = context;
        this.machine = machine;
        this.config = config;
        this.monitor = monitor;
        machine.setHaltHandler(this::onHalted);
    }

    String getId() {
        return config.replicaId();
    }

    SimulatedMachine getMachine() {
        return machine;
    }

    Rules getMaxRules() {
        return config.maxRules();
    }

    /** Applies from the next start. */
    void setMaxRules(Rules maxRules) {
        config = config.withMaxRules(maxRules);
    }

    /** Starts the process, unless it is running or an outage keeps it down. */
    void start() {
        if (machine.isRunning() || outageCount > 0 || decommissioned) {
            return;
        }
        startProcess();
    }

    /** Boots the machine of a decommissioned replica by mistake. It runs until the returned action does. */
    Runnable bootAfterDecommissioning() {
        startProcess();
        return machine::losePower;
    }

    private void startProcess() {
        resetClientConnections();
        logDamaged = false;
        context.recordStep("replica.start", this);
        program = machine.startProgram(environment -> {
            var replica = new Replica(environment, config);
            replica.addListener(monitor);
            replica.addListener(new BlockListener() {
                @Override
                public void onCertified(CertifiedBlock block) {}

                @Override
                public void onStateInstalled(ChainState state) {
                    Runnable listener = installationListener;
                    installationListener = () -> {};
                    listener.run();
                }
            });
            var service = new TrothService(environment, replica);
            replica.start();
            // The operator repeats the bootstrap until the organization has a block.
            if (monitor.getHeaders(config.organizationId()).isEmpty()) {
                replica.authorizeFirstStart();
            }
            return new Program(
                    environment,
                    replica,
                    service,
                    monitor.getHeaders(config.organizationId()).size());
        });
    }

    /** Stops the process with {@code fault}, and keeps it down until the returned action runs. */
    Runnable beginOutage(Consumer<SimulatedMachine> fault) {
        outageCount++;
        fault.accept(machine);
        resetClientConnections();
        return this::endOutage;
    }

    /** Stops the running process as SIGTERM does, and keeps it down until the returned action runs. */
    Runnable terminate() {
        Program stopping = Objects.requireNonNull(program);
        machine.execute(() -> {
            var _ = stopping.replica()
                    .drain()
                    .thenRun(() -> context.schedule(
                            Duration.ZERO,
                            () -> beginOutage(SimulatedMachine::crash).run()));
        });
        outageCount++;
        return this::endOutage;
    }

    private void endOutage() {
        outageCount--;
        start();
    }

    void decommission() {
        context.recordStep("replica.decommission", this);
        decommissioned = true;
        machine.losePower();
        resetClientConnections();
    }

    /** {@code listener} runs once, inside the process, when it has next installed the state of another replica. */
    void setInstallationListener(Runnable listener) {
        installationListener = listener;
    }

    /** Allows the running process to halt on a corrupt Raft log. */
    void markLogDamaged() {
        logDamaged = true;
    }

    boolean isDecommissioned() {
        return decommissioned;
    }

    /** Inspects the process from outside. Returns a status that is not ready if there is none. */
    ReplicaStatus getStatus() {
        return program != null && machine.isRunning()
                ? program.replica().getStatus()
                : ReplicaStatus.newBuilder().setWaitReason("it is not running").build();
    }

    /** Requires a running process. */
    BlockHistory getHistory() {
        return Objects.requireNonNull(program).replica().getHistory();
    }

    /** Requires a running process. */
    StateReader getStateReader() {
        return Objects.requireNonNull(program).replica().getStateReader();
    }

    /** Does what an operator on this replica's host can do. */
    DeclareDiskIntactRequest signDiskIntact(String reason) {
        return signDeclaration(DeclareDiskIntactRequest.newBuilder()
                .setReason(reason)
                .setSignedAtMillis(Objects.requireNonNull(program).environment().getWallMillis()));
    }

    DeclareDiskIntactRequest signDeclaration(DeclareDiskIntactRequest.Builder request) {
        request.setStartId(StartIdFile.readId(machine.getStorage().openDisk(StartIdFile.DIRECTORY_NAME)));
        return config.signingKeys().get().getFirst().signDeclaration(request.build());
    }

    /** Runs {@code task} in the process, if there is one. */
    void execute(Consumer<TrothService> task) {
        Program current = program;
        if (current != null) {
            machine.execute(() -> task.accept(current.service()));
        }
    }

    /** Requires a running process. Unlike {@link #call}, this does not check that the replica has caught up. */
    TrothService getService() {
        return Objects.requireNonNull(program).service();
    }

    /** Sends one request. {@code onReply} runs exactly once, outside the process. */
    <T> void call(Function<TrothService, CompletableFuture<T>> request, Consumer<Reply<T>> onReply) {
        long requestId = requestCount++;
        Consumer<Reply<T>> deliver = reply -> context.schedule(Duration.ofMillis(1), () -> {
            if (connectionResets.remove(requestId) != null) {
                onReply.accept(reply);
            }
        });
        Runnable reset = () -> deliver.accept(
                new Reply.Failure<>(ApiErrors.create(ErrorCode.ERROR_CODE_UNAVAILABLE, "the connection was lost")));
        connectionResets.put(requestId, reset);
        Program current = program;
        if (current == null || !machine.isRunning()) {
            reset.run();
            return;
        }
        machine.execute(() -> {
            var _ = request.apply(current.service()).whenComplete((value, failure) -> {
                if (failure == null) {
                    long height = current.replica().getHistory().getCertifiedHeight();
                    context.schedule(Duration.ZERO, () -> requireCaughtUp(height, current.requiredHeight()));
                    deliver.accept(new Reply.Success<>(value));
                } else if (!current.equals(program) || !machine.isRunning()) {
                    reset.run();
                } else {
                    context.schedule(Duration.ZERO, () -> deliver.accept(toReply(failure)));
                }
            });
        });
    }

    /** Requests have no client timeout, so that one that the replica loses stays visible here. */
    boolean hasPendingRequests() {
        return !connectionResets.isEmpty();
    }

    private void requireCaughtUp(long height, long requiredHeight) {
        if (height < requiredHeight) {
            throw context.createFailure(this + " answered at height=" + height + ", but height=" + requiredHeight
                    + " was certified before it started");
        }
    }

    private <T> Reply<T> toReply(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof ApiException refusal && refusal.getError().getCode() != ErrorCode.ERROR_CODE_INTERNAL) {
            return new Reply.Failure<>(refusal.getError());
        }
        throw context.createFailure(this + " failed a request with an internal error", cause);
    }

    private void resetClientConnections() {
        connectionResets.values().forEach(Runnable::run);
    }

    /** A full disk and a damaged Raft log are the only faults within the model that may halt a replica. A supervisor then restarts it. */
    private void onHalted(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof SimulatedStorage.DiskFullException) {
                context.recordStep("replica.halt_on_full_disk", this);
                context.schedule(RESTART_DELAY, this::start);
                return;
            }
            if (logDamaged && cause instanceof RecoverableCorruptionException) {
                context.recordStep("replica.halt_on_corrupt_log", this);
                context.schedule(RESTART_DELAY, this::start);
                return;
            }
        }
        throw context.createFailure(this + " halted", failure);
    }

    @Override
    public String toString() {
        return machine.toString();
    }
}
