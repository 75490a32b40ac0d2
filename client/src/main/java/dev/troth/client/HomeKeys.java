package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Supplies the keys against which receipts are verified. Thread-safe. */
final class HomeKeys {
    enum Source {
        /** The caller's federation file, and nothing else. */
        FILE,
        /** The client's own organization, which is asked again when a receipt comes from a new home. */
        ORGANIZATION,
        /** Receipts are not verified. */
        NONE
    }

    private static final CompletableFuture<Boolean> VERIFIED = CompletableFuture.completedFuture(true);

    private final Source source;
    private final Function<Federation, ReceiptChecker> checkerFactory;
    private volatile ReceiptChecker checker;
    /** Has keys that only one of two URLs has reported. They never replace those of {@link #checker}. */
    private volatile @Nullable ReceiptChecker provisionalChecker;

    private @Nullable CompletableFuture<ReceiptChecker> lastFetch;

    /** {@code checker} has no keys unless {@code source} is FILE. {@code checkerFactory} takes fetched ones. */
    HomeKeys(Source source, ReceiptChecker checker, Function<Federation, ReceiptChecker> checkerFactory) {
        this.checkerFactory = checkerFactory;
        this.source = source;
        this.checker = checker;
    }

    HomeKeys withSource(Source otherSource) {
        return new HomeKeys(otherSource, checker, checkerFactory);
    }

    /** Returns the reason not to send a pledge to {@code roundId}, or null. The server explains a malformed id. */
    @Nullable
    ApiError checkVerifiable(String roundId) {
        return source != Source.FILE || checker.hasKeysForRound(roundId) || !Identifiers.isValidId(roundId)
                ? null
                : ApiErrors.create(
                        ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                        "the federation file does not list the home of round_id=" + roundId
                                + ", so no receipt could be verified; the request was not sent");
    }

    boolean isEnabled() {
        return source != Source.NONE;
    }

    boolean canVerify(String roundId) {
        return isEnabled() && checkVerifiable(roundId) == null;
    }

    /** Runs {@code check}, at once if the keys of the round's home are known. The future fails if it throws. */
    CompletableFuture<Boolean> verify(
            String roundId,
            Supplier<CompletableFuture<FederationFetch.Result>> fetchFederation,
            Consumer<ReceiptChecker> check) {
        if (source == Source.NONE) {
            return VERIFIED;
        }
        return selectChecker(roundId, fetchFederation).thenApply(available -> {
            check.accept(available);
            return true;
        });
    }

    private CompletableFuture<ReceiptChecker> selectChecker(
            String roundId, Supplier<CompletableFuture<FederationFetch.Result>> fetchFederation) {
        ReceiptChecker current = checker;
        if (source == Source.FILE || current.hasKeysForRound(roundId)) {
            return CompletableFuture.completedFuture(current);
        }
        ReceiptChecker provisional = provisionalChecker;
        CompletableFuture<ReceiptChecker> fetch = fetchKeys(fetchFederation);
        return provisional != null && provisional.hasKeysForRound(roundId)
                ? CompletableFuture.completedFuture(provisional)
                : fetch;
    }

    private synchronized CompletableFuture<ReceiptChecker> fetchKeys(
            Supplier<CompletableFuture<FederationFetch.Result>> fetchFederation) {
        if (lastFetch == null || lastFetch.isDone()) {
            lastFetch = fetchFederation.get().thenApply(this::storeKeys).whenComplete((_, failure) -> {
                if (failure != null) {
                    provisionalChecker = null;
                }
            });
        }
        return lastFetch;
    }

    private ReceiptChecker storeKeys(FederationFetch.Result result) {
        ReceiptChecker fetched = checkerFactory.apply(result.federation());
        if (!result.isProvisional()) {
            checker = fetched;
        }
        provisionalChecker = result.isProvisional() ? fetched : null;
        return fetched;
    }
}
