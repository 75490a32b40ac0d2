package dev.troth.node.replication;

import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.MemberDirectory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Revokes former members once the group needs nothing more from them. Only a leader may run it: a follower cannot rule
 * out an entry, still in flight, that makes a member of the previous epoch a voter.
 */
final class Revoker {
    private static final Logger LOGGER = LoggerFactory.getLogger(Revoker.class);

    /** Until a majority has archived the blocks up to {@code height}, a fault could require these replicas' copies or signatures. */
    private record Revocation(List<String> replicaIds, long epoch, long height) {}

    private final GroupMesh mesh;
    private final CommittedBlocks blocks;
    private @Nullable Revocation pending;

    Revoker(GroupMesh mesh, CommittedBlocks blocks) {
        this.mesh = mesh;
        this.blocks = blocks;
    }

    /**
     * @param loggedEpoch the epoch of the last committed key set
     * @param voterIds the committed voters, and those of an uncommitted change
     */
    void revokeFormerMembers(long loggedEpoch, Collection<String> voterIds) {
        MemberDirectory memberDirectory = mesh.getMemberDirectory();
        if (pending == null && memberDirectory.keySet().getEpoch() == loggedEpoch) {
            List<String> replicaIds = new ArrayList<>(memberDirectory.getUnrevokedFormerIds());
            replicaIds.removeAll(voterIds);
            pending = replicaIds.isEmpty() ? null : new Revocation(replicaIds, loggedEpoch, blocks.getHeight());
        }
        if (pending != null
                && Math.min(blocks.getArchivedHeight(), blocks.getMajorityArchivedHeight()) >= pending.height()) {
            LOGGER.info("Revoking former members: replicas={} key_epoch={}", pending.replicaIds(), pending.epoch());
            mesh.revoke(pending.replicaIds(), pending.epoch());
            pending = null;
        }
    }
}
