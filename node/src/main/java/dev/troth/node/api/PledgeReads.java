package dev.troth.node.api;

import static java.util.Objects.requireNonNull;

import dev.troth.core.view.PledgeView;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetPledgeResult;
import dev.troth.proto.GetPledgesRequest;
import dev.troth.proto.GetPledgesResponse;
import dev.troth.proto.ListPledgesRequest;
import dev.troth.proto.ListPledgesResponse;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Offer;
import dev.troth.proto.Pledge;
import dev.troth.proto.Receipt;
import dev.troth.proto.StoredFormerAgent;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads this organization's pledges, filtered to what the caller may see. */
final class PledgeReads {
    /** Each lookup may read the disk, so the fold executes blocks between two reads of this many. */
    private static final int MAX_LOOKUPS_PER_READ = 100;

    /** Each pledge's receipt repeats its terms. */
    private static final int MAX_TERMS_BYTES = ApiLimits.MAX_PAGE_BYTES / 2;

    /** One request and its result so far. The stages of a call fill it in, one after another. */
    private static final class Lookup {
        final GetPledgeRequest request;

        @Nullable
        PledgeView view;

        Pledge pledge = Pledge.getDefaultInstance();

        @Nullable
        Receipt receipt;

        @Nullable
        ApiError error;

        Lookup(GetPledgeRequest request) {
            this.request = request;
        }

        /** Requires a pledge that the home has answered. */
        MessageLocation getAnswerLocation() {
            return requireNonNull(requireNonNull(view).getAnswerLocation());
        }

        void runCheck(Runnable check) {
            try {
                check.run();
            } catch (ApiException e) {
                error = e.getError();
            }
        }
    }

    private final ReplicaService replica;
    private final Executor queryExecutor;
    private final Executor batchExecutor;
    private final Executor bulkExecutor;
    private final ReceiptReader receipts;
    private final ArchivedOffers offers;
    private final FormerAgentReads formerReads;

    /** One pledge is decoded on {@code queryExecutor}, several on {@code batchExecutor}, and stored terms on {@code bulkExecutor}. */
    PledgeReads(
            ReplicaService replica,
            Executor queryExecutor,
            Executor batchExecutor,
            Executor bulkExecutor,
            ReceiptReader receipts,
            FormerAgentReads formerReads) {
        this.replica = replica;
        this.queryExecutor = queryExecutor;
        this.batchExecutor = batchExecutor;
        this.bulkExecutor = bulkExecutor;
        this.receipts = receipts;
        this.offers = new ArchivedOffers(replica, bulkExecutor);
        this.formerReads = formerReads;
    }

    CompletableFuture<Pledge> getPledge(Caller caller, GetPledgeRequest request) {
        requireValid(request);
        var lookup = new Lookup(request);
        return runLookups(caller, List.of(lookup), queryExecutor).thenApply(_ -> {
            if (lookup.error != null) {
                throw new ApiException(lookup.error);
            }
            return lookup.receipt == null
                    ? lookup.pledge
                    : lookup.pledge.toBuilder().setReceipt(lookup.receipt).build();
        });
    }

    CompletableFuture<GetPledgesResponse> getPledges(Caller caller, GetPledgesRequest request) {
        List<Lookup> lookups =
                request.getPledgesList().stream().map(Lookup::new).toList();
        lookups.forEach(lookup -> lookup.runCheck(() -> requireValid(lookup.request)));
        List<Lookup> valid =
                lookups.stream().filter(lookup -> lookup.error == null).toList();
        return runLookups(caller, valid, batchExecutor).thenApplyAsync(_ -> createResponse(lookups), batchExecutor);
    }

    CompletableFuture<ListPledgesResponse> listPledges(Caller caller, ListPledgesRequest request) {
        return new PledgeListPage(replica, batchExecutor, caller, request).fillPage();
    }

    private static void requireValid(GetPledgeRequest request) {
        Parameters.requireId("round_id", request.getRoundId());
        Parameters.requireName("name", request.getName());
    }

    private CompletableFuture<Void> runLookups(Caller caller, List<Lookup> lookups, Executor executor) {
        boolean stale = lookups.stream().allMatch(lookup -> lookup.request.getStale());
        return findViews(caller, lookups, stale, executor)
                .thenCompose(scope -> {
                    boolean readsStore =
                            lookups.stream().anyMatch(lookup -> lookup.view != null && lookup.view.hasStoredTerms());
                    return CompletableFuture.supplyAsync(
                            () -> decodePledges(caller, scope, lookups), readsStore ? bulkExecutor : executor);
                })
                .thenCompose(answered -> addProducts(answered, executor).thenCompose(_ -> addReceipts(answered)));
    }

    /** Returns the caller's scope as of the last lookup. A stale read cannot observe an earlier state than the first read did. */
    private CompletableFuture<ResourceScope> findViews(
            Caller caller, List<Lookup> lookups, boolean stale, Executor executor) {
        int count = Math.min(lookups.size(), MAX_LOOKUPS_PER_READ);
        CompletableFuture<ResourceScope> scope = replica.read(stale, queries -> {
            lookups.subList(0, count).forEach(lookup -> lookup.view = queries.getPledge(lookup.request.getName()));
            return ResourceScope.read(queries, caller);
        });
        return count == lookups.size()
                ? scope
                : scope.thenComposeAsync(
                        _ -> findViews(caller, lookups.subList(count, lookups.size()), /* stale= */ true, executor),
                        executor);
    }

    /** Returns the lookups whose pledge the caller may see and the home has answered. */
    private List<Lookup> decodePledges(Caller caller, ResourceScope scope, List<Lookup> lookups) {
        Map<String, StoredFormerAgent> removals = formerReads.getRemovals(caller);
        List<Lookup> answered = new ArrayList<>();
        long termsBytes = 0;
        for (Lookup lookup : lookups) {
            if (termsBytes >= MAX_TERMS_BYTES) {
                lookup.error = ApiErrors.create(
                        ErrorCode.ERROR_CODE_OVERLOADED,
                        "the terms of the earlier pledges exceed " + MAX_TERMS_BYTES
                                + " bytes; request this one again");
                continue;
            }
            Pledge pledge = lookup.view == null ? Pledge.getDefaultInstance() : lookup.view.toProto();
            lookup.runCheck(() -> requireVisible(lookup, pledge, scope, removals));
            if (lookup.error == null) {
                lookup.pledge = pledge;
                termsBytes += pledge.getTerms().getSerializedSize();
                if (requireNonNull(lookup.view).getAnswerLocation() != null) {
                    answered.add(lookup);
                }
            }
        }
        return answered;
    }

    private void requireVisible(
            Lookup lookup, Pledge pledge, ResourceScope scope, Map<String, StoredFormerAgent> removals) {
        String id = Identifiers.join(replica.getOrganizationId(), lookup.request.getName());
        String resourceId = pledge.getTerms().getResource();
        if (lookup.view != null && !FormerAgentReads.isVisible(lookup.view, removals.get(resourceId))) {
            scope.require(resourceId, "the resource of pledge " + id);
        }
        if (!pledge.getRoundId().equals(lookup.request.getRoundId())) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_NOT_FOUND, "round " + lookup.request.getRoundId() + " has no pledge " + id);
        }
    }

    private CompletableFuture<Void> addProducts(List<Lookup> answered, Executor executor) {
        Map<String, CompletableFuture<String>> productsByRound = new HashMap<>();
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (Lookup lookup : answered) {
            if (lookup.request.getWithProduct()) {
                CompletableFuture<String> product = lookup.pledge.getOtherProduct()
                        ? offers.readOffer(
                                        lookup.pledge,
                                        lookup.getAnswerLocation().getHeight())
                                .thenApply(Offer::getProduct)
                        : productsByRound.computeIfAbsent(
                                lookup.pledge.getRoundId(), roundId -> readRoundProduct(roundId, executor));
                reads.add(recordFailure(
                        List.of(lookup),
                        product.thenAccept(name -> lookup.pledge =
                                lookup.pledge.toBuilder().setProduct(name).build())));
            }
        }
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<String> readRoundProduct(String roundId, Executor executor) {
        return replica.read(true, queries -> requireNonNull(queries.getRoundSummary(roundId)))
                .thenApplyAsync(round -> round.toProto().getTerms().getProduct(), executor);
    }

    /** An unavailable history store fails only the lookups of offloaded receipts. */
    private CompletableFuture<Void> addReceipts(List<Lookup> answered) {
        return CompletableFuture.allOf(answered.stream()
                .collect(Collectors.partitioningBy(lookup -> receipts.isOffloaded(lookup.getAnswerLocation())))
                .values()
                .stream()
                .filter(group -> !group.isEmpty())
                .map(group -> recordFailure(group, readReceipts(group)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> readReceipts(List<Lookup> lookups) {
        return receipts.readAll(lookups.stream().map(Lookup::getAnswerLocation).toList())
                .thenAccept(found -> {
                    for (int index = 0; index < found.size(); index++) {
                        lookups.get(index).receipt = found.get(index);
                    }
                });
    }

    private static CompletableFuture<Boolean> recordFailure(List<Lookup> lookups, CompletableFuture<Void> read) {
        return read.handle((_, failure) -> {
            if (failure != null) {
                ApiError error = Futures.toApiError(failure);
                lookups.forEach(lookup -> lookup.error = error);
            }
            return true;
        });
    }

    private static GetPledgesResponse createResponse(List<Lookup> lookups) {
        var response = GetPledgesResponse.newBuilder();
        var proofs = new BatchProofTable();
        for (Lookup lookup : lookups) {
            var result = GetPledgeResult.newBuilder();
            if (lookup.error != null) {
                result.setError(lookup.error);
            } else {
                result.setPledge(lookup.pledge);
                if (lookup.receipt != null) {
                    result.setMessageProof(lookup.receipt.getMessage())
                            .setBatchProofIndex(proofs.addProof(lookup.receipt.getBatch()));
                }
            }
            response.addResults(result);
        }
        return response.addAllBatchProofs(proofs.getProofs()).build();
    }
}
