package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
    private final AdmissionControl admission = new AdmissionControl("requests", 1_200);

    @Test
    void oneBusyTokenGetsHalfAndOthersAreStillAdmitted() {
        int admittedCount = 0;
        while (tryAcquire("busy")) {
            admittedCount++;
        }

        assertThat(admittedCount).isEqualTo(600);
        assertThat(tryAcquire("quiet")).isTrue();
    }

    @Test
    void busyTokensConvergeToEqualShares() {
        Map<String, Integer> heldCounts = new TreeMap<>(Map.of("early", 0, "late", 0));
        while (tryAcquire("early")) {
            heldCounts.merge("early", 1, Integer::sum);
        }
        for (int step = 0; step < 1_000; step++) {
            for (String token : List.of("early", "late")) {
                if (heldCounts.get(token) > 0) {
                    admission.release(token, 1);
                    heldCounts.merge(token, -1, Integer::sum);
                }
                while (tryAcquire(token)) {
                    heldCounts.merge(token, 1, Integer::sum);
                }
            }
        }

        assertThat(heldCounts.values()).allSatisfy(count -> assertThat(count).isBetween(398, 402));
    }

    @Test
    void failedRequestReleasesItsCost() {
        CompletableFuture<String> pending = new CompletableFuture<>();
        CompletableFuture<String> failedLater = admission.run("token", 100, 0, () -> pending);
        CompletableFuture<String> failedAtOnce = admission.run("token", 100, 0, () -> {
            throw new IllegalStateException();
        });
        assertThat(admission.getUsedBytes()).isEqualTo(100);

        pending.completeExceptionally(new IllegalStateException());

        assertThat(List.of(failedLater, failedAtOnce)).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(admission.getUsedBytes()).isZero();
    }

    @Test
    void cancelledRequestHoldsItsCostUntilItsWorkEnds() {
        CompletableFuture<String> work = new CompletableFuture<>();
        admission.run("token", 100, 0, () -> work).cancel(false);
        assertThat(admission.getUsedBytes()).isEqualTo(100);

        work.complete("done");

        assertThat(admission.getUsedBytes()).isZero();
    }

    private boolean tryAcquire(String tokenName) {
        try {
            admission.acquire(tokenName, 1);
            return true;
        } catch (ApiException e) {
            assertThat(e.getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_OVERLOADED);
            return false;
        }
    }
}
