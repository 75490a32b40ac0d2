package dev.troth.node.replica.admin;

import com.google.protobuf.ByteString;
import dev.troth.core.view.CommandResult;
import dev.troth.ledger.disk.Disk;
import dev.troth.node.replica.request.CommandRouter;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.store.RecordFile;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.OperatorAction;
import dev.troth.proto.PendingDeclarations;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.json.InputErrors;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies an operator's declarations, and logs them for auditors. One can take effect long before there is a leader, so it is
 * stored first, and submitted until a certified block records it.
 */
public final class RecoveryOverrides {
    public static final String DIRECTORY_NAME = "declarations";

    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryOverrides.class);

    private final String replicaId;
    private final ByteString startId;
    private final ReplicatedLog log;
    private final SiteRecovery siteRecovery;
    private final CommandRouter router;
    private final Executor executor;

    // Guarded by this.
    private final RecordFile<PendingDeclarations> file;
    private final Set<CommandBatch> pendingBatches = new LinkedHashSet<>();

    // Confined to the executor.
    private final Map<CommandBatch, CompletableFuture<Void>> submissions = new HashMap<>();

    public RecoveryOverrides(
            Disk disk,
            RandomGenerator random,
            String replicaId,
            ReplicatedLog log,
            SiteRecovery siteRecovery,
            CommandRouter router,
            Executor executor) {
        this.replicaId = replicaId;
        this.log = log;
        this.siteRecovery = siteRecovery;
        this.router = router;
        this.executor = executor;
        startId = StartIdFile.createId(disk, random);
        file = new RecordFile<>(disk, "pending", PendingDeclarations.parser());
        PendingDeclarations stored = file.getRecord();
        if (stored != null) {
            pendingBatches.addAll(stored.getBatchesList());
        } else if (file.isCorrupt()) {
            LOGGER.warn("The file {}/pending is corrupt, so the log may lack a disk declaration", DIRECTORY_NAME);
        }
    }

    /** The future completes when a certified block records the declaration. */
    public CompletableFuture<Void> applyDeclaration(Caller caller, DeclareDiskIntactRequest request) {
        if (!request.getStartId().equals(startId)) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED,
                    "start_id is not that of the running process of replica " + replicaId
                            + "; run the command again on its host, as a user who can read its data directory");
        }
        if (request.getRecoverSite() && !request.getAcceptDataLoss()) {
            throw InputErrors.create(
                    "recover_site requires accept_data_loss (--accept-data-loss): the lost replicas may have"
                            + " certified blocks that no other replica or peer has, and what those acknowledged to clients is lost");
        }
        if (request.getBootstrap()
                && (request.getRecoverSite() || request.getWholeGroup() || request.getLostPeerIdsCount() > 0)) {
            throw InputErrors.create("bootstrap excludes recover_site, whole_group and lost_peer_ids");
        }
        var batch = new AtomicReference<CommandBatch>();
        return applyToLog(request, retiredIds -> {
                    batch.set(createBatch(caller, request, retiredIds));
                    addBatch(Objects.requireNonNull(batch.get()));
                })
                .thenComposeAsync(_ -> submitBatch(Objects.requireNonNull(batch.get())), executor);
    }

    private CommandBatch createBatch(Caller caller, DeclareDiskIntactRequest request, List<String> retiredIds) {
        OperatorAction action = OperatorAction.newBuilder()
                .setReplicaId(replicaId)
                .setAction(describeAction(request))
                .setReason(request.getReason())
                .build();
        CommandBatch.Builder batch = CommandBatch.newBuilder()
                .setCaller(caller)
                .addCommands(Command.newBuilder().setRecordOperatorAction(action));
        for (String peerId : retiredIds) {
            batch.addCommandsBuilder()
                    .getRetireOrganizationBuilder()
                    .setId(peerId)
                    .setReason(request.getReason());
        }
        return batch.build();
    }

    private static String describeAction(DeclareDiskIntactRequest request) {
        if (request.getBootstrap()) {
            return "bootstrap";
        }
        return (request.getRecoverSite() ? "recover-site" : "declare-disk-intact")
                + (request.getWholeGroup() ? " --whole-group" : "")
                + (request.getAcceptDataLoss() ? " --accept-data-loss" : "");
    }

    /** {@code beforeEffect} gets the peers that the declaration retires. */
    private CompletableFuture<Void> applyToLog(DeclareDiskIntactRequest request, Consumer<List<String>> beforeEffect) {
        if (request.getBootstrap()) {
            return log.authorizeFirstStart(() -> beforeEffect.accept(List.of()));
        }
        if (request.getRecoverSite()) {
            return siteRecovery.recoverSite(request.getLostPeerIdsList(), beforeEffect);
        }
        boolean acceptsDataLoss = request.getAcceptDataLoss();
        return siteRecovery
                .checkDiskDeclaration(acceptsDataLoss, request.getLostPeerIdsList())
                .thenCompose(retiredIds -> request.getWholeGroup()
                        ? log.declareGroupIntact(acceptsDataLoss, () -> beforeEffect.accept(retiredIds))
                        : log.declareDiskIntact(acceptsDataLoss, () -> beforeEffect.accept(retiredIds)));
    }

    /** Call it periodically on the executor, while the replica is caught up. */
    public void submitPendingBatches() {
        for (CommandBatch batch : listPendingBatches()) {
            var _ = submitBatch(batch);
        }
    }

    private CompletableFuture<Void> submitBatch(CommandBatch batch) {
        return submissions.computeIfAbsent(batch, _ -> {
            CompletableFuture<List<CommandResult>> result = new CompletableFuture<>();
            router.submit(batch.getCaller(), batch.getCommandsList(), result);
            CompletableFuture<Void> submission = new CompletableFuture<>();
            // A plain task halts the replica on a disk error, which a future's stage would capture.
            var _ = result.whenComplete(
                    (results, _) -> executor.execute(() -> completeSubmission(batch, submission, results)));
            return submission;
        });
    }

    private void completeSubmission(
            CommandBatch batch, CompletableFuture<Void> submission, @Nullable List<CommandResult> results) {
        submissions.remove(batch);
        if (results != null) {
            removeBatch(batch);
            if (batch.getCommandsCount() > 1 && results.getLast() instanceof CommandResult.Refused(ApiError error)) {
                String message = "the declaration has taken effect, but the retirement of its lost peers was refused ("
                        + error.getMessage() + "); run `troth organization retire` for each";
                LOGGER.error(message);
                submission.completeExceptionally(
                        ApiErrors.createException(ErrorCode.ERROR_CODE_INVALID_STATE, message));
            } else {
                submission.complete(null);
            }
        } else {
            submission.completeExceptionally(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    ApiErrors.UNLOGGED_DECLARATION + replicaId + ", which logs it once the organization has a leader"));
        }
    }

    private synchronized List<CommandBatch> listPendingBatches() {
        return List.copyOf(pendingBatches);
    }

    private synchronized void addBatch(CommandBatch batch) {
        if (pendingBatches.add(batch)) {
            saveBatches();
        }
    }

    private synchronized void removeBatch(CommandBatch batch) {
        if (pendingBatches.remove(batch)) {
            saveBatches();
        }
    }

    private void saveBatches() {
        file.write(
                PendingDeclarations.newBuilder().addAllBatches(pendingBatches).build());
    }
}
