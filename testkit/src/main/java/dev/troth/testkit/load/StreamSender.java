package dev.troth.testkit.load;

import dev.troth.client.PledgeResponse;
import dev.troth.client.PledgeStream;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Sends pledges as a gateway does: in batches, on one gRPC stream for each connection. */
final class StreamSender implements PledgeSender {
    private final int connectionCount;
    private final List<PledgeStream> streams = new ArrayList<>();

    StreamSender(ClusterClients clients) {
        connectionCount = clients.getConnectionCount();
        for (int index = 0; index < clients.getOrganizationCount() * connectionCount; index++) {
            streams.add(clients.getClient(index / connectionCount, index).openPledgeStream());
        }
    }

    @Override
    public CompletableFuture<PledgeResponse> submit(
            int organizationIndex, int resourceIndex, SubmitPledgeRequest request) {
        return streams.get(organizationIndex * connectionCount + resourceIndex % connectionCount)
                .submit(request);
    }

    @Override
    public OptionalLong getResendCount() {
        return OptionalLong.of(
                streams.stream().mapToLong(PledgeStream::getResendCount).sum());
    }

    @Override
    public void close() {
        streams.forEach(PledgeStream::close);
    }
}
