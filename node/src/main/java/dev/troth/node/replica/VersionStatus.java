package dev.troth.node.replica;

import dev.troth.core.block.ChainState;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.Protobufs;
import dev.troth.node.runtime.Release;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/** The release and the rules versions in a replica's status. */
final class VersionStatus {
    private VersionStatus() {}

    /** {@code state} is that of the last certified block, or null before the first. */
    static ReplicaStatus.Builder addVersions(
            ReplicaStatus.Builder status, ReplicaConfig config, @Nullable ChainState state) {
        Rules initialRules = config.getInitialRules();
        status.setRelease(Release.VERSION)
                .setMaxRulesVersion(config.maxRules().getVersion())
                .setRulesVersion((state == null ? initialRules : state.getRules()).getVersion());
        for (PeerStatus.Builder peer : status.getPeersBuilderList()) {
            Certificate last = state == null || !state.getInboxState().hasPeer(peer.getOrganizationId())
                    ? null
                    : state.getInboxState().getLastCertificate(peer.getOrganizationId());
            peer.setRulesVersion(
                    last == null
                            ? initialRules.getVersion()
                            : Protobufs.parseTrusted(BlockHeader.parser(), last.getHeader(), "header")
                                    .getRulesVersion());
        }
        return status;
    }
}
