package dev.troth.node.replica;

import dev.troth.core.block.ChainState;
import dev.troth.core.block.SealedBlock;
import dev.troth.ledger.key.KeySets;
import dev.troth.node.clock.GroupClock;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes the certified key set and federation on to the parts that connect to replicas and count them. */
record MembershipTracker(
        ReplicaConfig config,
        Network network,
        GroupMesh links,
        ReplicatedLog log,
        GroupClock clock,
        BlockHistory history) {
    /** Call it before the first connection. */
    void applyLoadedState() {
        ChainState state = history.getChainState();
        trustOrganizations(state == null ? config.federation() : getFederation(state));
        if (state != null) {
            applyKeySet(state.getKeySet());
        }
    }

    void onPublished(@Nullable ChainState previousState, SealedBlock block) {
        ChainState state = block.getChainState();
        if (block.getHeader().hasNextKeySet()) {
            applyKeySet(state.getKeySet());
        }
        if (previousState == null
                || getFederation(previousState).getOrganizationsCount()
                        != getFederation(state).getOrganizationsCount()) {
            trustOrganizations(getFederation(state));
        }
    }

    List<KeySet> listKeyEpochs() {
        return KeySets.listEpochs(config.getInitialKeySet(), history.getKeyHistory(config.organizationId()));
    }

    /** A learner is in the key set before it votes, and a former member votes for a while after it has left. */
    Collection<String> listMemberIds() {
        ChainState state = history.getChainState();
        Set<String> ids = new HashSet<>(log.getStatus().voterIds());
        ids.addAll(GroupMesh.getMemberIds(state == null ? config.getInitialKeySet() : state.getKeySet()));
        return ids;
    }

    Collection<String> listOtherMemberIds() {
        return listMemberIds().stream()
                .filter(id -> !id.equals(config.replicaId()))
                .toList();
    }

    private void trustOrganizations(Federation admitted) {
        network.setFederation(config.applyConfiguredCas(admitted));
    }

    private void applyKeySet(KeySet keySet) {
        links.setKeySet(keySet);
        log.setKeySet(keySet);
        clock.setKeySet(keySet);
    }

    private static Federation getFederation(ChainState state) {
        return state.getInboxState().getFederation();
    }
}
