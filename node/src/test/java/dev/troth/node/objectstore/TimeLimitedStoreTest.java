package dev.troth.node.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.store.ObjectStore;
import dev.troth.ledger.store.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TimeLimitedStoreTest {
    private static final ByteString CONTENT = ByteString.copyFromUtf8("content");

    private final CompletableFuture<ByteString> response = new CompletableFuture<>();
    private long nowNanos;
    private int waitCount;
    private final ObjectStore store = new TimeLimitedStore(new BlockingStore(), this::waitForCall, () -> nowNanos);

    @AfterEach
    void releaseThreads() {
        response.complete(CONTENT);
    }

    @Test
    void failsAtOnceAfterATimeoutAndThenRecovers() {
        assertReadFails();
        assertReadFails();
        assertThat(waitCount).isEqualTo(1);

        response.complete(CONTENT);
        nowNanos += TimeLimitedStore.TIMEOUT.toNanos();

        assertThat(store.getObject("key", 100)).isEqualTo(CONTENT);
    }

    @Test
    void boundsTheBlockedThreads() {
        for (int index = 0; index < 2 * TimeLimitedStore.MAX_CALL_COUNT; index++) {
            assertReadFails();
            nowNanos += TimeLimitedStore.TIMEOUT.toNanos();
        }

        assertThat(waitCount).isEqualTo(TimeLimitedStore.MAX_CALL_COUNT);
    }

    private void assertReadFails() {
        assertThatThrownBy(() -> store.getObject("key", 100))
                .isInstanceOf(StoreException.class)
                .hasMessage("a call did not finish within 10 s");
    }

    /** Times out without waiting while the store blocks. */
    private boolean waitForCall(CompletableFuture<?> call, Duration timeout) {
        waitCount++;
        return response.isDone() && call.join() != null;
    }

    private final class BlockingStore implements ObjectStore {
        @Override
        public void putObject(String key, ByteString content) {
            response.join();
        }

        @Override
        public ByteString getObject(String key, int maxBytes) {
            return response.join();
        }

        @Override
        public String getLocation() {
            return "blocking";
        }
    }
}
