package dev.troth.node.peer;

import dev.troth.core.block.ChainState;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.stream.InboxState;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the sending and the receiving side both know: this replica's identity and its latest certified state. */
final class PeerContext {
    private final Environment environment;
    private final String organizationId;
    private final String replicaId;
    private final InboxState initialInboxState;
    private final KeySet initialKeySet;
    private final IdleConnectionPool idleConnectionPool;
    private final PeerDirectory directory;
    private final FailureNotices failureNotices;
    private final RetirementTable retirements = new RetirementTable();
    private final ReceptionMonitor reception = new ReceptionMonitor();
    private volatile @Nullable ChainState chainState;

    PeerContext(Environment environment, String organizationId, String replicaId, Federation federation) {
        this.environment = environment;
        this.organizationId = organizationId;
        this.replicaId = replicaId;
        this.directory = new PeerDirectory(federation);
        this.failureNotices = new FailureNotices(environment::getMonotonicNanos);
        this.idleConnectionPool = new IdleConnectionPool(environment.getNetwork());
        this.initialInboxState = InboxState.create(federation, organizationId);
        this.initialKeySet = Objects.requireNonNull(
                KeySets.findInitialKeySet(federation, organizationId), "the federation lacks " + organizationId);
    }

    Environment getEnvironment() {
        return environment;
    }

    String getOrganizationId() {
        return organizationId;
    }

    String getReplicaId() {
        return replicaId;
    }

    /** Returns null before the first block is certified. */
    @Nullable
    ChainState getChainState() {
        return chainState;
    }

    void setChainState(@Nullable ChainState state) {
        chainState = state;
    }

    InboxState getInboxState() {
        ChainState state = chainState;
        return state == null ? initialInboxState : state.getInboxState();
    }

    Federation getFederation() {
        return getInboxState().getFederation();
    }

    KeySet getInitialKeySet() {
        return initialKeySet;
    }

    KeySet getKeySet() {
        ChainState state = chainState;
        return state == null ? initialKeySet : state.getKeySet();
    }

    long getHeight() {
        ChainState state = chainState;
        return state == null ? 0 : state.getHeight();
    }

    long getSentCount(String receiver) {
        ChainState state = chainState;
        return state == null ? 0 : state.getSentCount(receiver);
    }

    /**
     * Selects, modulo their count, the member of each peer to which this organization's replica {@code memberId} connects
     * first. It differs between organizations, to spread their load, and between replicas, so that their routes are disjoint.
     */
    int getFirstMemberIndex(String memberId) {
        return getOrdinal() + Math.max(0, GroupMesh.getMemberIds(getKeySet()).indexOf(memberId));
    }

    /** Returns this organization's index in the federation. */
    int getOrdinal() {
        return getFederation().getOrganizationsList().stream()
                .map(Organization::getId)
                .toList()
                .indexOf(organizationId);
    }

    RetirementTable getRetirements() {
        return retirements;
    }

    ReceptionMonitor getReception() {
        return reception;
    }

    FailureNotices getFailureNotices() {
        return failureNotices;
    }

    PeerDirectory getDirectory() {
        return directory;
    }

    /** Returns the latest members that {@code peerId} has certified, and its configured contacts. */
    List<Member> listPeerMembers(String peerId) {
        return directory.listTargets(
                peerId, directory.selectLatest(peerId, getInboxState().getKeySet(peerId)));
    }

    IdleConnectionPool getIdleConnectionPool() {
        return idleConnectionPool;
    }

    LinkSettings getSettings() {
        return new LinkSettings(getFederation().getOrganizationsCount(), environment.isHostCrowded());
    }
}
