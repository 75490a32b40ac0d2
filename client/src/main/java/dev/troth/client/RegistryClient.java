package dev.troth.client;

import dev.troth.proto.ChangeCaRequest;
import dev.troth.proto.GetMeterRequest;
import dev.troth.proto.GetRegistryRequest;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.ListMetersRequest;
import dev.troth.proto.ListMetersResponse;
import dev.troth.proto.Meter;
import dev.troth.proto.MeterChange;
import dev.troth.proto.Registrar;
import dev.troth.proto.Registry;
import dev.troth.proto.ReleaseMetersRequest;
import dev.troth.proto.SignedChange;
import dev.troth.proto.TrothGrpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;

/** The calls of a {@link TrothClient} that concern the registry and the meters. Each write needs an admin token. */
public final class RegistryClient {
    /** The API's limit. */
    private static final int MAX_METERS_PER_REQUEST = 1_000;
    /** An organization lets about so many full requests await its registrar. */
    private static final int CONCURRENT_REQUEST_COUNT = 2;

    private final TrothClient client;

    RegistryClient(TrothClient client) {
        this.client = client;
    }

    /** At the registrar, the result shows which version each member has applied. */
    public CompletableFuture<Registry> getRegistry() {
        return client.read(TrothGrpc.getGetRegistryMethod(), GetRegistryRequest.getDefaultInstance());
    }

    /** An adoption is permanent. */
    public CompletableFuture<Registry> adoptRegistrar(Registrar registrar) {
        return client.write(TrothGrpc.getAdoptRegistrarMethod(), registrar, FinalRefusals.CREATION);
    }

    /**
     * Sends a change to the registrar. A repetition is refused as a replay, so after an unknown result compare the
     * registry's {@code head_hash} with the SHA-256 of the serialized change.
     */
    public CompletableFuture<Registry> submitChange(SignedChange change) {
        return client.write(TrothGrpc.getSubmitRegistryChangeMethod(), change, FinalRefusals.NONE);
    }

    /** Certifies this organization's TLS CAs to every peer and client. */
    public CompletableFuture<Registry> changeCa(ChangeCaRequest request) {
        return client.write(TrothGrpc.getChangeCaMethod(), request, FinalRefusals.NONE);
    }

    /**
     * Leases any number of meters to a resource, in requests of 1,000. ID_CONFLICT names the resource that holds one. After
     * a failure, the meters of the earlier requests stay leased, and repeating the call is safe.
     */
    public CompletableFuture<MeterChange> leaseMeters(LeaseMetersRequest request) {
        LeaseMetersRequest template = request.toBuilder().clearMeterIds().build();
        return sendPages(
                request.getMeterIdsList(),
                (meterIds, startMillis) -> client.write(
                        TrothGrpc.getLeaseMetersMethod(),
                        template.toBuilder()
                                .addAllMeterIds(meterIds)
                                .setStartMillis(startMillis == 0 ? request.getStartMillis() : startMillis)
                                .build(),
                        FinalRefusals.NONE));
    }

    /**
     * Ends a resource's leases of any number of meters, in requests of 1,000. CAPACITY_IN_USE names the earliest time at
     * which they can end. Each request that leaves other meters needs {@code remaining_kw}.
     */
    public CompletableFuture<MeterChange> releaseMeters(ReleaseMetersRequest request) {
        ReleaseMetersRequest template = request.toBuilder().clearMeterIds().build();
        return sendPages(
                request.getMeterIdsList(),
                (meterIds, ignored) -> client.write(
                        TrothGrpc.getReleaseMetersMethod(),
                        template.toBuilder().addAllMeterIds(meterIds).build(),
                        FinalRefusals.NONE));
    }

    /** Returns one page of a resource's meters. */
    public CompletableFuture<ListMetersResponse> listMeters(ListMetersRequest request) {
        return client.read(TrothGrpc.getListMetersMethod(), request);
    }

    /** Returns the leases of any meter. Only the registrar answers. */
    public CompletableFuture<Meter> getMeter(String meterId) {
        return client.read(
                TrothGrpc.getGetMeterMethod(),
                GetMeterRequest.newBuilder().setId(meterId).build());
    }

    /** {@code sender} gets a page and the start of the first page's period, which is 0 for that page. */
    private static CompletableFuture<MeterChange> sendPages(
            List<String> meterIds, BiFunction<List<String>, Long, CompletableFuture<MeterChange>> sender) {
        IntFunction<List<String>> getPage =
                start -> meterIds.subList(start, Math.min(meterIds.size(), start + MAX_METERS_PER_REQUEST));
        CompletableFuture<MeterChange> first = sender.apply(getPage.apply(0), 0L);
        List<CompletableFuture<MeterChange>> pages = new ArrayList<>(List.of(first));
        CompletableFuture<MeterChange> result = first;
        for (int start = MAX_METERS_PER_REQUEST; start < meterIds.size(); start += MAX_METERS_PER_REQUEST) {
            List<String> page = getPage.apply(start);
            // A page follows the one before the previous, and a failure of any earlier page ends the call.
            CompletableFuture<MeterChange> predecessor =
                    pages.get(Math.max(0, pages.size() - CONCURRENT_REQUEST_COUNT));
            CompletableFuture<MeterChange> sent = predecessor.thenCompose(
                    change -> sender.apply(page, change.getPeriod().getStartMillis()));
            result = result.thenCombine(sent, (earlier, last) -> last);
            pages.add(result);
        }
        return result;
    }
}
