package dev.troth.node.replica;

import com.google.protobuf.ByteString;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.StateQueries;
import dev.troth.node.history.BlockHistory;
import dev.troth.proto.ArchiveStatus;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.ProveMembershipRequest;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.Token;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What a replica offers to the API. Any thread may call it. Every future completes, on the publish executor, which
 * callers must not block. It fails with an {@code ApiException} whose code is {@code OVERLOADED} or {@code UNAVAILABLE}.
 * A failure may arrive on another thread.
 */
public interface ReplicaService {
    String getOrganizationId();

    /** Returns the time by a majority of the members' clocks, or nothing until that is known. */
    OptionalLong getTimeMillis();

    /**
     * Executes validated commands at most once. {@code result} completes when their block is certified, which can be
     * before this call returns. The callbacks that it has at this call run before the listeners see that block.
     */
    void submit(Caller caller, List<Command> commands, CompletableFuture<List<CommandResult>> result);

    /** For a caller that needs no order between its callbacks and the listeners. */
    default CompletableFuture<List<CommandResult>> submit(Caller caller, List<Command> commands) {
        CompletableFuture<List<CommandResult>> result = new CompletableFuture<>();
        submit(caller, commands, result);
        return result;
    }

    /**
     * Runs {@code query} on the fold thread. The future completes after the listeners have seen the last block that the
     * query observed. Unless {@code stale} is set, the read is linearizable.
     */
    <T> CompletableFuture<T> read(boolean stale, Function<StateQueries, T> query);

    /**
     * As {@link #read}, for a query of what the listeners hold. It runs between two certified blocks, and so waits for no
     * block that was committed after the call.
     */
    <T> CompletableFuture<T> readCertified(boolean stale, Supplier<T> query);

    /**
     * Completes if a majority of the valid key set {@code next} confirms that it can sign. It can also fail with {@code
     * INVALID_ARGUMENT} or {@code INVALID_STATE}.
     */
    CompletableFuture<Void> checkKeySet(KeySet next);

    /** Asks the connected replicas for a token. It needs no leader, so the answer can be old. */
    CompletableFuture<Optional<Token>> findRemoteToken(ByteString secretHash);

    /** Needs no leader, and completes on an executor of its own. */
    CompletableFuture<MembershipProof> proveMembership(ProveMembershipRequest request);

    List<String> getFormerMemberIds();

    ReplicaStatus getStatus();

    /** Returns the progress of a scrub of the archive, which it starts unless one started at most {@code maxAge} ago. */
    CompletableFuture<ArchiveStatus> scrubArchive(Duration maxAge);

    /** Returns whether the replica is ready, or would be if its archive had no damaged block. */
    boolean isServing();

    /** Returns whether a client would probably get its answers much sooner from another replica. */
    boolean isSuspected();

    /** Returns false while commands and reads are refused because this replica's state may be old. */
    boolean isCaughtUp();

    /** Returns false only if {@code organizationId} is known to be unreachable. */
    boolean isReachable(String organizationId);

    /** Returns whether {@code organizationId} is leaving, retiring or retired, as of the last certified block. */
    default boolean isRetired(String organizationId) {
        return getStatus().getRetirementsList().stream()
                .anyMatch(retirement -> retirement.getId().equals(organizationId));
    }

    /** Asks {@code homeId} to send the announcements that it is batching. It ignores an id that is not a peer's. */
    void requestAnnouncements(String homeId);

    /** Ends this replica's recovery wait. The future completes when the decision is in the organization's log. */
    CompletableFuture<Void> declareDiskIntact(Caller caller, DeclareDiskIntactRequest request);

    BlockHistory getHistory();
}
