package dev.troth.node.deployment;

import java.util.List;

/** One organization of a cluster directory. */
public record ClusterOrganization(
        String id, OrganizationDirectory directory, String adminToken, List<ClusterReplica> replicas) {

    static ClusterOrganization load(OrganizationDirectory directory) {
        String id = directory.readOrganization().getId();
        List<ClusterReplica> replicas = directory.listReplicas().stream()
                .map(replica -> new ClusterReplica(id, replica))
                .toList();
        return new ClusterOrganization(id, directory, directory.readAdminToken(), replicas);
    }

    public List<String> getUrls() {
        return replicas.stream().map(ClusterReplica::getUrl).toList();
    }

    public ClusterReplica getReplica(String replicaId) {
        return replicas.stream()
                .filter(replica -> replica.getId().equals(replicaId))
                .findFirst()
                .orElseThrow(() -> new DeploymentException("replica=" + replicaId + " is not one of " + replicas));
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return id;
    }
}
