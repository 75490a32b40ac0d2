package dev.troth.client;

import static dev.troth.client.TrothClient.await;

import dev.troth.proto.ApiError;
import dev.troth.proto.DeliveryReportResult;
import dev.troth.proto.EffectResponseResult;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetPledgeResult;
import dev.troth.proto.GetPledgesRequest;
import dev.troth.proto.GetPledgesResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReportDeliveriesRequest;
import dev.troth.proto.ReportDeliveriesResponse;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.ReportDeliveryResponse;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RespondToEffectsRequest;
import dev.troth.proto.RespondToEffectsResponse;
import dev.troth.proto.TrothGrpc;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.BatchResults;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** The batches of a {@link TrothClient}. Pledges are submitted on a {@link PledgeStream} instead. */
final class BatchMethods {
    private BatchMethods() {}

    static BatchMethod<RespondToEffectRequest, EffectResponseResult, RespondToEffectsRequest, RespondToEffectsResponse>
            createResponseMethod(TrothClient client) {
        BiFunction<RespondToEffectRequest, EffectResponseResult, EffectResponseResult> checkResult =
                (request, result) -> {
                    requireSuccess(result.hasError(), result.getError());
                    requireSameEffect(request.getEffectId(), result.getEffectId());
                    return result;
                };
        return new BatchMethod<>(
                TrothGrpc.getRespondToEffectsMethod(),
                /* isWrite= */ true,
                requests -> RespondToEffectsRequest.newBuilder()
                        .addAllResponses(requests)
                        .build(),
                (requests, response) -> convertResults(requests, response.getResultsList(), checkResult),
                request -> checkResult.apply(
                        request,
                        BatchResults.createResponseResult(await(
                                client.write(TrothGrpc.getRespondToEffectMethod(), request, FinalRefusals.NONE)))));
    }

    static BatchMethod<ReportDeliveryRequest, DeliveryReportResult, ReportDeliveriesRequest, ReportDeliveriesResponse>
            createDeliveryMethod(TrothClient client) {
        return new BatchMethod<>(
                TrothGrpc.getReportDeliveriesMethod(),
                /* isWrite= */ true,
                requests -> ReportDeliveriesRequest.newBuilder()
                        .addAllReports(requests)
                        .build(),
                (requests, response) -> convertResults(requests, response.getResultsList(), (request, result) -> {
                    requireSuccess(result.hasError(), result.getError());
                    requireSameEffect(request.getEffectId(), result.getEffectId());
                    return result;
                }),
                request -> {
                    ReportDeliveryResponse response = await(client.reportDelivery(request));
                    return BatchResults.createDeliveryResult(
                            response.getEffectId(), response.getDeliveredKwh(), response.getDeliveryVersion());
                });
    }

    static BatchMethod<GetPledgeRequest, Pledge, GetPledgesRequest, GetPledgesResponse> createLookupMethod(
            TrothClient client) {
        return new BatchMethod<>(
                TrothGrpc.getGetPledgesMethod(),
                /* isWrite= */ false,
                requests ->
                        GetPledgesRequest.newBuilder().addAllPledges(requests).build(),
                (requests, response) -> convertResults(requests, response.getResultsList(), (request, result) -> {
                    requireSuccess(result.hasError(), result.getError());
                    return await(client.verifyReportedTerms(
                            request.getRoundId(), request.getName(), addReceipt(result, response)));
                }),
                request -> await(client.getPledge(request)));
    }

    /** An index without a proof leaves the pledge without a receipt, which its verification reports. */
    private static Pledge addReceipt(GetPledgeResult result, GetPledgesResponse response) {
        if (!result.hasMessageProof()
                || Integer.compareUnsigned(result.getBatchProofIndex(), response.getBatchProofsCount()) >= 0) {
            return result.getPledge();
        }
        Pledge.Builder pledge = result.getPledge().toBuilder();
        pledge.getReceiptBuilder()
                .setMessage(result.getMessageProof())
                .setBatch(response.getBatchProofs(result.getBatchProofIndex()));
        return pledge.build();
    }

    private static <I, E, T> List<BatchResult<T>> convertResults(
            List<I> items, List<E> elements, BiFunction<I, E, T> convert) {
        if (elements.size() != items.size()) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "the response has " + elements.size() + " results; expected " + items.size());
        }
        List<BatchResult<T>> results = new ArrayList<>(items.size());
        for (int index = 0; index < items.size(); index++) {
            try {
                results.add(BatchResult.ofValue(convert.apply(items.get(index), elements.get(index))));
            } catch (ApiException e) {
                results.add(BatchResult.ofFailure(e));
            }
        }
        return results;
    }

    private static void requireSuccess(boolean hasError, ApiError error) {
        if (hasError) {
            throw new ApiException(error);
        }
    }

    private static void requireSameEffect(String expectedId, String actualId) {
        if (!actualId.equals(expectedId)) {
            throw new UnknownResultException(ApiErrors.create(
                    ErrorCode.ERROR_CODE_INTERNAL, "the result for effect_id=" + expectedId + " is about " + actualId));
        }
    }
}
