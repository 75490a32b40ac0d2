package dev.troth.node.replica;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.key.CertifiedCas;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.replication.LogOptions;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Organization;
import dev.troth.proto.PeerContact;
import dev.troth.proto.RegisterToken;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * What a replica needs besides its disk.
 *
 * @param signingKeys called again whenever the current key set names a key that the replica has not loaded
 * @param adminToken recorded by the organization's first block, and ignored afterwards
 * @param maxRules the newest version that this replica lets its organization activate
 * @param pledgeMemoryGib the highest {@code pledge_memory_gib} that this replica lets its organization log
 */
public record ReplicaConfig(
        Federation federation,
        String organizationId,
        String replicaId,
        Supplier<List<SigningKey>> signingKeys,
        RegisterToken adminToken,
        Duration minBlockInterval,
        LogOptions logOptions,
        Rules maxRules,
        int pledgeMemoryGib,
        List<PeerContact> peerContacts) {

    /** Uses the default sizes for the Raft log, and allows the newest rules. */
    public ReplicaConfig(
            Federation federation,
            String organizationId,
            String replicaId,
            Supplier<List<SigningKey>> signingKeys,
            RegisterToken adminToken,
            Duration minBlockInterval) {
        this(
                federation,
                organizationId,
                replicaId,
                signingKeys,
                adminToken,
                minBlockInterval,
                LogOptions.DEFAULT,
                Rules.NEWEST,
                /* pledgeMemoryGib= */ 0,
                /* peerContacts= */ List.of());
    }

    public ReplicaConfig withMaxRules(Rules rules) {
        return new ReplicaConfig(
                federation,
                organizationId,
                replicaId,
                signingKeys,
                adminToken,
                minBlockInterval,
                logOptions,
                rules,
                pledgeMemoryGib,
                peerContacts);
    }

    public ReplicaConfig withPeerContacts(List<PeerContact> contacts) {
        return new ReplicaConfig(
                federation,
                organizationId,
                replicaId,
                signingKeys,
                adminToken,
                minBlockInterval,
                logOptions,
                maxRules,
                pledgeMemoryGib,
                contacts);
    }

    /** Throws {@link IllegalArgumentException} if {@code gib} exceeds the default, and {@code heapBytes} cannot hold it. */
    public ReplicaConfig withPledgeMemory(int gib, long heapBytes) {
        // Resources take half as much in addition.
        long maxGib = Math.max(1, new HeapBudget(heapBytes).getMaxChargedBytes() / (3L << 29));
        if (Integer.toUnsignedLong(gib) > maxGib) {
            throw new IllegalArgumentException("pledge_memory_gib=" + Integer.toUnsignedString(gib) + " exceeds the "
                    + maxGib + " GiB that this replica's heap of " + (heapBytes >> 20) + " MiB allows");
        }
        return new ReplicaConfig(
                federation,
                organizationId,
                replicaId,
                signingKeys,
                adminToken,
                minBlockInterval,
                logOptions,
                maxRules,
                gib,
                peerContacts);
    }

    public Rules getInitialRules() {
        return Rules.decode(federation.getRulesVersion(), "the federation file");
    }

    /**
     * Returns the organizations that the log has admitted, each with its CA from the federation file if that lists it.
     * The file takes precedence so that a CA can be replaced: no log or proof depends on one.
     */
    public Federation applyConfiguredCas(Federation admitted) {
        return CertifiedCas.replaceCas(admitted, federation);
    }

    KeySet getInitialKeySet() {
        return federation.getOrganizationsList().stream()
                .filter(organization -> organization.getId().equals(organizationId))
                .map(Organization::getKeySet)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "organization_id=" + organizationId + " is not in federation " + federation.getId()));
    }
}
