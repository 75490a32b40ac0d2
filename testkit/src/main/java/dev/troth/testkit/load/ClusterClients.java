package dev.troth.testkit.load;

import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Admin clients for every organization of a cluster. An organization's clients prefer different replicas. */
final class ClusterClients implements AutoCloseable {
    /** Outlasts any fault that a benchmark injects, so that every request gets a definite answer. */
    static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

    private final Cluster cluster;
    private final int connectionCount;
    private final List<List<TrothClient>> clientsByOrganization;

    ClusterClients(Cluster cluster, int connectionCount) {
        this.cluster = cluster;
        this.connectionCount = connectionCount;
        this.clientsByOrganization = cluster.getOrganizations().stream()
                .map(organization -> IntStream.range(0, connectionCount)
                        .mapToObj(index -> {
                            List<String> urls = new ArrayList<>(organization.getUrls());
                            Collections.rotate(urls, -index);
                            return createClient(organization, urls, REQUEST_TIMEOUT);
                        })
                        .toList())
                .toList();
    }

    Cluster getCluster() {
        return cluster;
    }

    int getConnectionCount() {
        return connectionCount;
    }

    int getOrganizationCount() {
        return clientsByOrganization.size();
    }

    String getOrganizationId(int organizationIndex) {
        return cluster.getOrganizations().get(organizationIndex).id();
    }

    /** {@code key} is any non-negative number; equal keys give the same client. */
    TrothClient getClient(int organizationIndex, int key) {
        return clientsByOrganization.get(organizationIndex).get(key % connectionCount);
    }

    /** The caller closes the new client. */
    TrothClient createClient(ClusterOrganization organization, List<String> urls, Duration timeout) {
        return TrothClient.newBuilder()
                .setUrls(urls)
                .setFederation(cluster.getFederation())
                .setOrganization(organization.id())
                .setToken(organization.adminToken())
                // The history checker compares every answer with the certified logs after the run.
                .disableReceiptVerification()
                .setTimeout(timeout)
                .build();
    }

    @Override
    public void close() {
        clientsByOrganization.forEach(clients -> clients.forEach(TrothClient::close));
    }
}
