package dev.troth.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.grpc.netty.GrpcSslContexts;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientCloseTest extends TwoReplicaFixture {
    /** A silence check notices only at its next poll that its client is closed. */
    @Test
    void closesProbesAndTheirConnectionsAfterTheEventLoopHasStopped() throws Exception {
        var sslContext = GrpcSslContexts.forClient()
                .trustManager(authority.getCertificate())
                .build();
        var factory = new ChannelFactory(
                (url, eventLoop) -> ReplicaChannel.createConnection(url, sslContext, eventLoop), Scheduler.SYSTEM);
        ReplicaChannel channel = factory.createChannel(URI.create(first.getUrl()), ReplicaChannel.Guard.NONE);
        ReplicaChannel copy = channel.createCopy();
        List<ReplicaProbe> probes = List.of(new ReplicaProbe(channel, "secret"), new ReplicaProbe(copy, "secret"));
        probes.forEach(ReplicaProbe::sendRequestIfDue);
        while (!probes.stream().allMatch(ReplicaProbe::isReady)) {
            Thread.sleep(5);
        }

        factory.close();

        assertThatCode(() -> probes.forEach(ReplicaProbe::close)).doesNotThrowAnyException();
        copy.awaitTermination();
        var lateProbe = new ReplicaProbe(channel.createCopy(), "secret");
        lateProbe.sendRequestIfDue();
        while (!lateProbe.hasFailed()) {
            Thread.sleep(5);
        }
        assertThat(first.receivedAuthorizations).hasSize(2);
    }
}
