package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.api.FeedCounts;
import dev.troth.node.api.MetricsSnapshot;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReplicaStatus;
import org.junit.jupiter.api.Test;

class PeerMetricsTest {
    @Test
    void exportsUnknownValuesAsNotANumber() {
        ReplicaStatus.Builder status = ReplicaStatus.newBuilder();
        status.addPeersBuilder()
                .setOrganizationId("a")
                .setReachable(true)
                .setReachability(Reachability.REACHABILITY_REACHABLE)
                .setRoundTripMillis(0)
                .setProxyReplicaId("replica-2");
        status.addPeersBuilder().setOrganizationId("b").setReachability(Reachability.REACHABILITY_UNREACHABLE);
        status.addPeersBuilder().setOrganizationId("c").setReachability(Reachability.REACHABILITY_UNKNOWN);

        String metrics =
                new PrometheusMetrics().scrape(new MetricsSnapshot(status.build(), null, FeedCounts.NONE, 0, 0));

        assertThat(metrics)
                .contains(
                        "troth_peer_reachable{peer=\"a\"} 1.0",
                        "troth_peer_proxied{peer=\"a\"} 1.0",
                        "troth_peer_reachable{peer=\"b\"} 0.0",
                        "troth_peer_reachable{peer=\"c\"} NaN",
                        "troth_peer_round_trip_seconds{peer=\"a\"} 0.0",
                        "troth_peer_round_trip_seconds{peer=\"b\"} NaN",
                        "troth_peer_clock_skew_seconds{peer=\"c\"} NaN");
    }
}
