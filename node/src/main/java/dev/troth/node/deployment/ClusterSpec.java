package dev.troth.node.deployment;

import dev.troth.core.rules.Rules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The shape of a new cluster.
 *
 * @param replicaCounts the organizations' sizes, repeated as needed: [3, 5] gives 3, 5, 3, 5 and so on
 * @param basePort the first of {@link #getPortCount} consecutive ports
 * @param hosts the replicas are assigned to these in rotation, so that no two of one organization share a host
 * @param rules the version in the federation file
 */
public record ClusterSpec(
        int organizationCount, List<Integer> replicaCounts, int basePort, List<String> hosts, Rules rules) {
    public static final int DEFAULT_BASE_PORT = 7400;
    public static final String LOOPBACK_HOST = "127.0.0.1";
    private static final int MAX_ORGANIZATION_COUNT = 1000;

    public ClusterSpec {
        replicaCounts = List.copyOf(replicaCounts);
        hosts = List.copyOf(hosts);
        if (organizationCount < 1 || organizationCount > MAX_ORGANIZATION_COUNT) {
            throw new DeploymentException(
                    "organizations=" + organizationCount + " must be from 1 to " + MAX_ORGANIZATION_COUNT);
        }
        if (replicaCounts.isEmpty() || hosts.isEmpty()) {
            throw new DeploymentException("replicas=" + replicaCounts + " and hosts=" + hosts + " must not be empty");
        }
        replicaCounts.forEach(OrganizationDirectory::requireValidReplicaCount);
        int requiredHostCount = Collections.max(replicaCounts);
        if (hosts.size() > 1
                && (hosts.size() < requiredHostCount || Set.copyOf(hosts).size() < hosts.size())) {
            throw new DeploymentException("hosts=%s must be at least %d distinct hosts, one for each replica"
                    .formatted(hosts, requiredHostCount));
        }
    }

    /** Describes a cluster on loopback at the default base port. */
    public ClusterSpec(int organizationCount, List<Integer> replicaCounts) {
        this(organizationCount, replicaCounts, DEFAULT_BASE_PORT, List.of(LOOPBACK_HOST), Rules.DEFAULT);
    }

    public ClusterSpec withBasePort(int port) {
        return new ClusterSpec(organizationCount, replicaCounts, port, hosts, rules);
    }

    public ClusterSpec withRules(Rules initialRules) {
        return new ClusterSpec(organizationCount, replicaCounts, basePort, hosts, initialRules);
    }

    public static String formatOrganizationId(int index) {
        return String.format(Locale.ROOT, "org-%02d", index + 1);
    }

    public int getReplicaCount(int organizationIndex) {
        return replicaCounts.get(organizationIndex % replicaCounts.size());
    }

    public int getPortCount() {
        return ReplicaAddress.PORT_COUNT
                * IntStream.range(0, organizationCount)
                        .map(this::getReplicaCount)
                        .sum();
    }

    /** Returns the addresses of each organization's replicas. */
    List<List<ReplicaAddress>> assignAddresses() {
        List<List<ReplicaAddress>> organizations = new ArrayList<>();
        int slot = 0;
        for (int index = 0; index < organizationCount; index++) {
            List<ReplicaAddress> addresses = new ArrayList<>();
            for (; addresses.size() < getReplicaCount(index); slot++) {
                addresses.add(new ReplicaAddress(
                        hosts.get(slot % hosts.size()), basePort + slot * ReplicaAddress.PORT_COUNT));
            }
            organizations.add(addresses);
        }
        return organizations;
    }
}
