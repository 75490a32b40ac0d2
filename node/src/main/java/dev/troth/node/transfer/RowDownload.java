package dev.troth.node.transfer;

import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyRange;
import dev.troth.core.store.Packs;
import dev.troth.proto.StateQuery;
import dev.troth.proto.StateResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Downloads key ranges of a checkpoint in ascending order, and then optionally its packs, a page at a time. It continues
 * at another source if one fails. Each store numbers its packs differently, so those then start again. Confined to one executor.
 */
final class RowDownload {
    private final Executor executor;
    private final SourceSet sources;
    private final List<StateQuery.Range> remainingRanges = new ArrayList<>();
    private final Consumer<List<EncodedRow>> pageListener;
    private final Runnable endListener;

    private boolean needsPacks;

    /** The same source may return with a store that it has rebuilt. */
    private boolean hasLostSource;

    private long nextPackNumber;
    private long callCount;
    private String sourceId = "";
    private CompletableFuture<StateResult> call = new CompletableFuture<>();

    RowDownload(
            Executor executor,
            SourceSet sources,
            List<KeyRange> ranges,
            boolean needsPacks,
            Consumer<List<EncodedRow>> pageListener,
            Runnable endListener) {
        this.executor = executor;
        this.sources = sources;
        ranges.forEach(range -> remainingRanges.add(createRange(range.getStart(), range.getEnd())));
        this.needsPacks = needsPacks;
        this.pageListener = pageListener;
        this.endListener = endListener;
    }

    static StateQuery.Builder createScan(List<StateQuery.Range> ranges, int limit) {
        return StateQuery.newBuilder()
                .setScan(StateQuery.Scan.newBuilder().addAllRanges(ranges).setLimit(limit));
    }

    static StateQuery.Range createRange(byte[] start, byte[] end) {
        return StateQuery.Range.newBuilder()
                .setStart(ByteString.copyFrom(start))
                .setEnd(ByteString.copyFrom(end))
                .build();
    }

    static List<EncodedRow> decodeRows(StateResult page) {
        return page.getRowsList().stream()
                .map(row -> row.getKey().isEmpty()
                        ? Packs.toRow(row.getValue().toByteArray())
                        : new EncodedRow(
                                row.getKey().toByteArray(), row.getValue().toByteArray()))
                .toList();
    }

    String getSourceId() {
        return sourceId;
    }

    /** Starts the download, or leaves a source that has failed. Call it periodically. Returns false if no source can continue it. */
    boolean selectSource() {
        String selectedId = sources.selectSource(sourceId, TransferRanges.needsLiveState(createPageQuery()));
        if (selectedId == null) {
            hasLostSource = true;
        } else if ((hasLostSource || !selectedId.equals(sourceId)) && !hasEnded()) {
            hasLostSource = false;
            sourceId = selectedId;
            nextPackNumber = 0;
            call.cancel(false);
            requestPage();
        }
        return selectedId != null;
    }

    /** No listener is called after this. */
    void cancel() {
        call.cancel(false);
        remainingRanges.clear();
        needsPacks = false;
    }

    private boolean hasEnded() {
        return remainingRanges.isEmpty() && !needsPacks;
    }

    private StateQuery.Builder createPageQuery() {
        return remainingRanges.isEmpty()
                ? StateQuery.newBuilder().setFirstPackNumber(nextPackNumber)
                : createScan(remainingRanges, Integer.MAX_VALUE);
    }

    private void requestPage() {
        long number = ++callCount;
        call = sources.sendQuery(sourceId, createPageQuery());
        var _ = call.thenAccept(page -> executor.execute(() -> {
            if (number == callCount && !hasEnded() && !page.getUnavailable()) {
                receivePage(decodeRows(page), page.getTruncated());
            }
        }));
    }

    private void receivePage(List<EncodedRow> rows, boolean isTruncated) {
        if (remainingRanges.isEmpty()) {
            nextPackNumber += rows.size();
            needsPacks = isTruncated;
        } else if (isTruncated) {
            byte[] lastKey = rows.getLast().key();
            remainingRanges.removeIf(
                    range -> Arrays.compareUnsigned(range.getEnd().toByteArray(), lastKey) <= 0);
            remainingRanges.set(
                    0,
                    createRange(
                            KeyRange.getSuccessor(lastKey),
                            remainingRanges.getFirst().getEnd().toByteArray()));
        } else {
            remainingRanges.clear();
        }
        if (!hasEnded()) {
            requestPage();
        }
        pageListener.accept(rows);
        if (hasEnded()) {
            endListener.run();
        }
    }
}
