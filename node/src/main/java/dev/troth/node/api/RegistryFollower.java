package dev.troth.node.api;

import dev.troth.core.block.ChainState;
import dev.troth.core.state.Table;
import dev.troth.core.store.StateReader;
import dev.troth.node.history.BlockListener;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Event;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.MeterAnswer;
import dev.troth.proto.Organization;
import dev.troth.proto.Receipt;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.RegistryRow;
import dev.troth.proto.Role;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Does what the registry's events ask of a replica: it submits a pending admission, passes on the certified CAs, and
 * wakes the calls that wait for the registrar. Without such an event it does nothing. Thread-safe.
 */
public final class RegistryFollower implements BlockListener {
    private static final Caller CALLER =
            Caller.newBuilder().setRole(Role.ROLE_ADMIN).setSubject("registry").build();
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    /** Far above the requests that can be pending at once. */
    private static final int MAX_ANSWER_COUNT = 4_096;

    private record Snapshot(
            Registry registry,
            @Nullable Organization admission,
            @Nullable MessageLocation caLocation) {}

    private final ReplicaService replica;
    private final StateReader store;
    private final SerialExecutor executor;
    private final ReceiptReader receipts;
    private final WaitRegistry waiters;
    private volatile Consumer<Registry> listener = _ -> {};
    private volatile boolean hasRegistrar;
    private volatile @Nullable Receipt caReceipt;

    // These are used on the executor.
    private final SequencedMap<Long, MeterAnswer> answersByNumber = new LinkedHashMap<>();
    private @Nullable MessageLocation caLocation;
    private boolean isOutdated;
    private boolean isRefreshing;

    RegistryFollower(
            Environment environment,
            SerialExecutor executor,
            ReplicaService replica,
            StateReader store,
            ReceiptReader receipts) {
        this.replica = replica;
        this.store = store;
        this.executor = executor;
        this.receipts = receipts;
        waiters = new WaitRegistry(environment, executor);
    }

    /** Call it once the replica has started. {@code registryListener} must not block. */
    public void setListener(Consumer<Registry> registryListener) {
        listener = registryListener;
        refreshIfStored();
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        for (Event event : block.output().events().list(Event.KindCase.ORGANIZATION)) {
            RegistryEvent change = event.getOrganization().getRegistry();
            switch (change.getKindCase()) {
                case ADOPTED, CHANGE_ACCEPTED, CHANGE_REPORTED, RECORD_CHANGED -> {
                    hasRegistrar |= change.hasAdopted();
                    executor.execute(this::requestRefresh);
                }
                case METERS_ANSWERED -> executor.execute(() -> addAnswer(change.getMetersAnswered()));
                default -> {}
            }
        }
    }

    @Override
    public void onStateInstalled(ChainState state) {
        refreshIfStored();
    }

    /** The first read is delayed, because the replica may not have started. */
    void refreshIfStored() {
        RegistryRow row = Table.REGISTRY.findRow(store, RegistryRow.parser(), "");
        if (row != null) {
            hasRegistrar |= row.hasRegistrar();
            executor.execute(() -> executor.schedule(RETRY_DELAY, this::requestRefresh));
        }
    }

    boolean hasRegistrar() {
        return hasRegistrar;
    }

    /** Returns the receipt of the organization's own record, if it has changed its CAs. */
    @Nullable
    Receipt findCaReceipt() {
        return caReceipt;
    }

    /** The result is empty if the registrar's answer to the request {@code number} has not arrived in time. */
    CompletableFuture<Optional<MeterAnswer>> waitForAnswer(long number) {
        return waiters.waitForSignal(
                        List.of(Long.toString(number)),
                        ApiLimits.ANSWER_TIMEOUT,
                        new CompletableFuture<>(),
                        () -> CompletableFuture.completedFuture(answersByNumber.containsKey(number)))
                .thenApplyAsync(_ -> Optional.ofNullable(answersByNumber.get(number)), executor);
    }

    private void addAnswer(MeterAnswer answer) {
        answersByNumber.put(answer.getNumber(), answer);
        if (answersByNumber.size() > MAX_ANSWER_COUNT) {
            answersByNumber.pollFirstEntry();
        }
        waiters.signal(Long.toString(answer.getNumber()));
    }

    private void requestRefresh() {
        isOutdated = true;
        if (isRefreshing) {
            return;
        }
        isOutdated = false;
        isRefreshing = true;
        Futures.onCompletion(
                replica.read(
                                /* stale= */ true,
                                queries -> new Snapshot(
                                        queries.getRegistry().describeRegistry(),
                                        queries.getRegistry().findPendingAdmission(),
                                        queries.getRegistry().findCaLocation()))
                        .thenComposeAsync(this::applySnapshot, executor),
                _ -> executor.execute(() -> endRefresh(/* hasFailed= */ false)),
                _ -> executor.execute(() -> executor.schedule(RETRY_DELAY, () -> endRefresh(/* hasFailed= */ true))));
    }

    private void endRefresh(boolean hasFailed) {
        isRefreshing = false;
        if (hasFailed || isOutdated) {
            requestRefresh();
        }
    }

    /** Every replica submits the admission, so none depends on another. A repeated one changes nothing. */
    private CompletableFuture<Void> applySnapshot(Snapshot snapshot) {
        listener.accept(snapshot.registry());
        Organization admission = snapshot.admission();
        MessageLocation location = snapshot.caLocation();
        return CompletableFuture.allOf(
                admission == null
                        ? CompletableFuture.completedFuture(true)
                        : replica.submit(
                                CALLER,
                                List.of(Command.newBuilder()
                                        .setAddOrganization(admission)
                                        .build())),
                location == null || location.equals(caLocation)
                        ? CompletableFuture.completedFuture(true)
                        : receipts.readAll(List.of(location))
                                .thenAcceptAsync(
                                        found -> {
                                            caReceipt = found.getFirst();
                                            caLocation = location;
                                        },
                                        executor));
    }
}
