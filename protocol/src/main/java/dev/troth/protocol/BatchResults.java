package dev.troth.protocol;

import dev.troth.proto.ApiError;
import dev.troth.proto.DeliveryReportResult;
import dev.troth.proto.EffectResponseResult;
import dev.troth.proto.Pledge;

/** Builds the results of a batch's items. A client that falls back to single calls builds the same ones as a replica. */
public final class BatchResults {
    private BatchResults() {}

    public static EffectResponseResult createResponseResult(Pledge pledge) {
        return EffectResponseResult.newBuilder()
                .setEffectId(pledge.getId())
                .setEffectResponse(pledge.getEffectResponse())
                .setConditionLost(pledge.getConditionLost())
                .setInstance(pledge.getInstance())
                .build();
    }

    public static EffectResponseResult createResponseError(String effectId, ApiError error) {
        return EffectResponseResult.newBuilder()
                .setEffectId(effectId)
                .setError(error)
                .build();
    }

    public static DeliveryReportResult createDeliveryResult(String effectId, long deliveredKwh, int deliveryVersion) {
        return DeliveryReportResult.newBuilder()
                .setEffectId(effectId)
                .setDeliveredKwh(deliveredKwh)
                .setDeliveryVersion(deliveryVersion)
                .build();
    }

    public static DeliveryReportResult createDeliveryError(String effectId, ApiError error) {
        return DeliveryReportResult.newBuilder()
                .setEffectId(effectId)
                .setError(error)
                .build();
    }
}
