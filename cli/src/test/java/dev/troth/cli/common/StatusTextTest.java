package dev.troth.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.KeySet;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReplicaStatus;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusTextTest {
    @Test
    void separatesUnknownPeersFromUnreachableOnes() {
        ReplicaStatus.Builder status = ReplicaStatus.newBuilder().setKeySet(KeySet.getDefaultInstance());
        status.addPeersBuilder()
                .setOrganizationId("a")
                .setReachable(true)
                .setProxyReplicaId("replica-2")
                .setReachability(Reachability.REACHABILITY_REACHABLE);
        status.addPeersBuilder().setOrganizationId("b").setReachability(Reachability.REACHABILITY_UNREACHABLE);
        status.addPeersBuilder().setOrganizationId("c").setReachability(Reachability.REACHABILITY_UNKNOWN);
        var output = new StringWriter();

        StatusText.print(List.of(status.build()), false, new PrintWriter(output));

        assertThat(output.toString())
                .contains("1/3", "cannot reach b; link state unknown for c; the leader reaches a through a follower");
    }
}
