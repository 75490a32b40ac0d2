package dev.troth.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.node.replication.LogOptions;
import dev.troth.node.store.RocksStateStore;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A state transfer between real processes, with RocksDB's files and the restart inside the process. */
@Timeout(300)
class EmptyDiskTest {
    @Test
    void aReplicaInstallsACopyOfTheStateAndThenFetchesTheArchive() throws IOException, InterruptedException {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(1, List.of(3)))) {
            Cluster cluster = temporary.getCluster();
            cluster.start();
            try (var clients = new ClusterClients(cluster, 1);
                    var benchmark = new RecoveryBenchmark(cluster)) {
                var request = PutResourceRequest.newBuilder()
                        .setTerms(ResourceTerms.newBuilder().setCapacityKw(1));
                for (int height = 0; height < 2 * LogOptions.DEFAULT.snapshotInterval() + 100; height++) {
                    clients.getClient(0, 0)
                            .putResource(request.setName("resource-" + height).build())
                            .join();
                }
                // A source offers only its stored checkpoint, and the next block is one.
                Thread.sleep(Duration.ofSeconds(2));

                benchmark.measureEmptyDiskRestart();
                benchmark.measureReadiness();
            }

            ClusterReplica replica = cluster.getReplicas().getLast();
            cluster.getReplicas().forEach(ClusterReplica::kill);
            assertThat(cluster.getReplicas().subList(0, 2))
                    .as("a copy has the random seed of its source")
                    .map(EmptyDiskTest::hashWithStoreSeed)
                    .contains(hashWithStoreSeed(replica));
            try (var archive = BlockArchive.openReadOnly(
                    LocalDisk.openReadOnly(replica.getDataDirectory().resolve(BlockArchive.DIRECTORY_NAME)))) {
                assertThat(archive.getMissingCount()).isZero();
                assertThat(archive.read(1).hasCertificate()).isTrue();
            }
        }
    }

    private static long hashWithStoreSeed(ClusterReplica replica) {
        try (var store = new RocksStateStore(replica.getDataDirectory().resolve("state"))) {
            return store.getKeyHasher().hashKey(new byte[0]);
        }
    }
}
