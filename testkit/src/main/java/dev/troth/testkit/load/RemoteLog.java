package dev.troth.testkit.load;

import dev.troth.client.TrothClient;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListBlocksResponse;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Iterates over an organization's blocks through ListBlocks, and fetches one page ahead. */
final class RemoteLog implements Iterator<ArchivedBlock> {
    private static final int PAGE_SIZE = 1_000;

    private final TrothClient client;
    private final Consumer<ArchivedBlock> onBlock;
    private Iterator<ArchivedBlock> page = Collections.emptyIterator();
    private CompletableFuture<ListBlocksResponse> nextPage;
    private long nextPageHeight;

    RemoteLog(TrothClient client, long firstHeight, Consumer<ArchivedBlock> onBlock) {
        this.nextPageHeight = firstHeight;
        this.onBlock = onBlock;
        this.client = client;
        this.nextPage = fetchPage();
    }

    @Override
    public boolean hasNext() {
        if (!page.hasNext()) {
            ListBlocksResponse response = TrothClient.await(nextPage);
            if (response.getBlocksCount() > 0) {
                page = response.getBlocksList().iterator();
                nextPageHeight += response.getBlocksCount();
                nextPage = fetchPage();
            }
        }
        return page.hasNext();
    }

    @Override
    public ArchivedBlock next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        ArchivedBlock block = page.next();
        onBlock.accept(block);
        return block;
    }

    private CompletableFuture<ListBlocksResponse> fetchPage() {
        return client.listBlocks(ListBlocksRequest.newBuilder()
                .setFirstHeight(nextPageHeight)
                .setLimit(PAGE_SIZE)
                .build());
    }
}
