package dev.troth.audit.history;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import dev.troth.audit.export.IndexedHeights;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.ChainVerifier;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Event;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Reads, verifies and parses the next blocks of a chain on other threads, ahead of the one that writes the index. */
final class VerifiedBlockReader implements AutoCloseable {
    private static final int MAX_PENDING_BLOCK_COUNT = 32;

    /** {@code keys} are those of {@link IndexedHeights#listKeys}. */
    record Contents(List<Event> events, Set<String> keys) {}

    record VerifiedBlock(BlockHeader header, Contents contents) {}

    private record PendingBlock(ChainVerifier.Candidate candidate, Supplier<Contents> contents) {}

    private final ChainVerifier chain;
    private final LongFunction<ArchivedBlock> readBlock;
    private final long lastHeight;
    private final ExecutorService threads =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
    private final Queue<CompletableFuture<PendingBlock>> pendingBlocks = new ArrayDeque<>();

    VerifiedBlockReader(ChainVerifier chain, LongFunction<ArchivedBlock> readBlock, long lastHeight) {
        this.chain = chain;
        this.readBlock = readBlock;
        this.lastHeight = lastHeight;
    }

    /** Appends the next block to the chain, whose height must be below {@code lastHeight}. */
    VerifiedBlock readNextBlock() throws VerificationException {
        while (pendingBlocks.size() < MAX_PENDING_BLOCK_COUNT
                && chain.getHeight() + pendingBlocks.size() < lastHeight) {
            long height = chain.getHeight() + pendingBlocks.size() + 1;
            pendingBlocks.add(CompletableFuture.supplyAsync(() -> readAhead(height), threads));
        }
        PendingBlock block;
        try {
            block = pendingBlocks.remove().join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNullElse(e.getCause(), e));
            throw e;
        }
        BlockHeader header = chain.verifyNextBlock(block.candidate());
        return new VerifiedBlock(header, block.contents().get());
    }

    /** Waits for the running reads. It interrupts none, because that would close the archive's files. */
    @Override
    public void close() {
        pendingBlocks.forEach(block -> block.cancel(false));
        threads.close();
    }

    private PendingBlock readAhead(long height) {
        ArchivedBlock block = readBlock.apply(height);
        ChainVerifier.Candidate candidate = chain.verifyAhead(block);
        if (candidate.isCertified()) {
            return new PendingBlock(candidate, Suppliers.ofInstance(parseBlock(block)));
        }
        return new PendingBlock(candidate, () -> parseBlock(block));
    }

    private static Contents parseBlock(ArchivedBlock block) {
        return new Contents(BlockEvents.fromArchive(block).list(), IndexedHeights.listKeys(block));
    }
}
