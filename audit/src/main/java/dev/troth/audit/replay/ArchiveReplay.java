package dev.troth.audit.replay;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.ChainState;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.SliceSignatures;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Re-executes an organization's blocks from genesis with the code that replicas run, as a pipeline. Every certificate
 * must verify, and every header, state digest, event and outgoing batch must equal the archived one.
 */
public final class ArchiveReplay {
    /** {@code stateDigest} is the last one that a header certifies, and empty if no block is a checkpoint. */
    public record Result(ChainState chainState, long eventCount, long checkpointCount, ByteString stateDigest) {}

    private record Outcome(SealedBlock block, @Nullable VerificationException failure) {}

    /** A serial stage keeps one thread, and so its state stays in one core's cache (journal/recovery-time.md). */
    private record Threads(
            ExecutorService prepare, ExecutorService execute, ExecutorService seal, ExecutorService shared)
            implements AutoCloseable {
        static Threads create() {
            return new Threads(
                    Executors.newSingleThreadExecutor(),
                    Executors.newSingleThreadExecutor(),
                    Executors.newSingleThreadExecutor(),
                    Executors.newFixedThreadPool(SHARED_THREAD_COUNT));
        }

        @Override
        public void close() {
            List.of(prepare, execute, seal, shared).forEach(ExecutorService::close);
        }
    }

    private static final int SHARED_THREAD_COUNT = 12;
    private static final int MAX_PENDING_BLOCKS = 64;

    private final Federation federation;
    private final LongFunction<ArchivedBlock> readBlock;
    private final StateStore store;
    private final BlockExecutor executor;
    private final Threads threads;

    // The latest task of each stage. Each task depends on its predecessor, which makes the stage serial.
    private CompletableFuture<?> lastPrepare = CompletableFuture.completedFuture(true);
    private CompletableFuture<?> lastExecute = lastPrepare;
    private CompletableFuture<?> lastSeal = lastPrepare;
    private CompletableFuture<?> lastStore = lastPrepare;

    private volatile long storedHeight;
    /** As of the last block that passed. */
    private volatile @Nullable InboxState recentInboxState;

    private ArchiveReplay(
            Federation federation, LongFunction<ArchivedBlock> readBlock, StateStore store, Threads threads) {
        this.federation = federation;
        this.readBlock = readBlock;
        this.store = store;
        this.executor = BlockExecutor.load(store);
        this.threads = threads;
    }

    /**
     * Replays the blocks from height 1 to {@code lastHeight}.
     *
     * @param readBlock is called from several threads
     * @param store must be empty; it receives the checkpoints
     * @param listener receives each block that passed, in height order, on the calling thread
     */
    public static Result replay(
            Federation federation,
            LongFunction<ArchivedBlock> readBlock,
            long lastHeight,
            StateStore store,
            Consumer<SealedBlock> listener)
            throws VerificationException {
        try (Threads threads = Threads.create()) {
            return new ArchiveReplay(federation, readBlock, store, threads).replayThrough(lastHeight, listener);
        }
    }

    private Result replayThrough(long lastHeight, Consumer<SealedBlock> listener) throws VerificationException {
        Queue<CompletableFuture<Outcome>> pending = new ArrayDeque<>();
        Result result = null;
        for (long height = 1; height <= lastHeight; height++) {
            while (pending.size() < MAX_PENDING_BLOCKS && height + pending.size() <= lastHeight) {
                pending.add(submitBlock(height + pending.size()));
            }
            Outcome outcome = await(pending.remove(), height);
            if (outcome.failure() != null) {
                throw outcome.failure();
            }
            SealedBlock block = outcome.block();
            checkOrganizations(
                    block,
                    result == null ? 0 : getKnownFederation(result.chainState()).getOrganizationsCount());
            recentInboxState = block.getChainState().getInboxState();
            storeCheckpoint(block);
            listener.accept(block);
            result = addBlock(
                    result == null ? new Result(block.getChainState(), 0, 0, ByteString.EMPTY) : result, block);
        }
        if (result == null) {
            throw new VerificationException("the archive has no blocks");
        }
        await(lastStore, lastHeight);
        return result;
    }

    private CompletableFuture<Outcome> submitBlock(long height) {
        var archived = CompletableFuture.supplyAsync(() -> readAndVerifyAhead(height), threads.shared());
        var prepared = archived.thenCombineAsync(
                lastPrepare, (block, _) -> executor.prepare(height, block.getBlock(), storedHeight), threads.prepare());
        var executed = prepared.thenCombineAsync(lastExecute, (block, _) -> executor.execute(block), threads.execute());
        var sealed = executed.thenCombineAsync(lastSeal, (block, _) -> executor.seal(block), threads.seal());
        lastPrepare = prepared;
        lastExecute = executed;
        lastSeal = sealed;
        return sealed.thenCombineAsync(archived, this::checkBlock, threads.shared());
    }

    /** In an archive of small blocks, the peers' signatures would otherwise make the serial prepare stage the slowest. */
    private ArchivedBlock readAndVerifyAhead(long height) {
        ArchivedBlock block = readBlock.apply(height);
        InboxState inbox = recentInboxState;
        if (inbox != null) {
            SliceSignatures.findSlices(block.getBlock()).forEach(slice -> SliceSignatures.verifyAhead(slice, inbox));
        }
        return block;
    }

    private Outcome checkBlock(SealedBlock sealed, ArchivedBlock archived) {
        try {
            Certificate certificate = archived.getCertificate();
            BlockHeader certified = Certificates.verify(
                    federation.getId(), sealed.getHeader().getOrganizationId(), sealed.getSigningKeySet(), certificate);
            if (!certificate.getHeader().equals(sealed.getHeaderBytes())) {
                throw createMismatch(sealed.getHeight(), "certified header", sealed.getHeader(), certified);
            }
            ArchivedBlock recomputed = sealed.toArchived(certificate);
            if (!recomputed.equals(archived)) {
                throw createMismatch(sealed.getHeight(), "archived block", recomputed, archived);
            }
            return new Outcome(sealed, null);
        } catch (VerificationException e) {
            return new Outcome(sealed, e);
        }
    }

    /** The log names its own and its peers' initial keys. Only the federation file makes them trustworthy. */
    private void checkOrganizations(SealedBlock block, int checkedCount) throws VerificationException {
        List<Organization> organizations =
                getKnownFederation(block.getChainState()).getOrganizationsList();
        for (Organization logged : organizations.subList(checkedCount, organizations.size())) {
            KeySet trusted = KeySets.findInitialKeySet(federation, logged.getId());
            if (trusted == null || !listPublicKeys(trusted).equals(listPublicKeys(logged.getKeySet()))) {
                throw new VerificationException("the block at height " + block.getHeight() + " introduces organization "
                        + logged.getId() + " with keys that the federation file does not list");
            }
        }
    }

    private void storeCheckpoint(SealedBlock block) throws VerificationException {
        Checkpoint checkpoint = block.getCheckpoint();
        if (checkpoint != null) {
            await(lastStore, block.getHeight());
            lastStore = CompletableFuture.runAsync(
                    () -> {
                        store.write(checkpoint.getRows());
                        storedHeight = checkpoint.getHeight();
                    },
                    threads.shared());
        }
    }

    private static Result addBlock(Result result, SealedBlock block) {
        boolean isCheckpoint = block.getCheckpoint() != null;
        return new Result(
                block.getChainState(),
                result.eventCount() + block.getOutput().events().getCount(),
                result.checkpointCount() + (isCheckpoint ? 1 : 0),
                isCheckpoint ? block.getHeader().getStateDigest() : result.stateDigest());
    }

    private static <T> T await(CompletableFuture<T> task, long height) throws VerificationException {
        try {
            return task.join();
        } catch (CompletionException e) {
            // A block executes before its certificate is checked, so a forged one can break the executor's invariants.
            if (e.getCause() instanceof InvariantViolation || e.getCause() instanceof CorruptBlockException) {
                throw new VerificationException(
                        "cannot replay height " + height + ": " + e.getCause().getMessage(), e.getCause());
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static VerificationException createMismatch(
            long height, String subject, Message replayed, Message archived) {
        String fields = replayed.getDescriptorForType().getFields().stream()
                .filter(field -> !replayed.getField(field).equals(archived.getField(field)))
                .map(field -> field.getName())
                .collect(Collectors.joining(", "));
        return new VerificationException("the replay differs from the " + subject + " at height " + height + " in: "
                + (fields.isEmpty() ? "the encoding" : fields));
    }

    private static Federation getKnownFederation(ChainState state) {
        return state.getInboxState().getFederation();
    }

    private static List<ByteString> listPublicKeys(KeySet keySet) {
        return keySet.getMembersList().stream().map(Member::getPublicKey).toList();
    }
}
