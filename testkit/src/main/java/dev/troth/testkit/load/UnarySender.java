package dev.troth.testkit.load;

import dev.troth.client.PledgeResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Sends each pledge in its own gRPC call, with its resource's token. */
record UnarySender(ClusterClients clients, List<String> tokensByResource) implements PledgeSender {
    @Override
    public CompletableFuture<PledgeResponse> submit(
            int organizationIndex, int resourceIndex, SubmitPledgeRequest request) {
        return clients.getClient(organizationIndex, resourceIndex)
                .withToken(tokensByResource.get(resourceIndex))
                .submitPledge(request)
                .thenApply(PledgeSender::toResponse)
                .exceptionally(failure -> PledgeSender.toResponse(
                        failure.getCause() instanceof ApiException exception
                                ? exception.getError()
                                : ApiErrors.create(ErrorCode.ERROR_CODE_INTERNAL, failure.toString())));
    }

    @Override
    public OptionalLong getResendCount() {
        return OptionalLong.empty();
    }

    @Override
    public void close() {}
}
