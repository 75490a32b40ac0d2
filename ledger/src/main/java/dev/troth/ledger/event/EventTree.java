package dev.troth.ledger.event;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.ledger.hash.LeafHasher;
import dev.troth.ledger.hash.MerkleTree;
import dev.troth.proto.EventRun;
import dev.troth.proto.RunProof;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The Merkle tree under a header's {@code events_root}. Leaf 0 is all of the block's events. Only a round's events are
 * ever disclosed by themselves, so only their runs have further leaves. Not thread-safe.
 */
public final class EventTree {
    private final List<ByteString> leaves = new ArrayList<>();
    private final LeafHasher hasher;
    private final MerkleTree tree;

    EventTree(ByteString allEvents, List<ByteString> roundRuns, ByteString blockSaltSeed) {
        leaves.add(allEvents);
        leaves.addAll(roundRuns);
        hasher = new LeafHasher(Hasher.getThreadInstance()
                .begin(HashDomain.EVENT_SEED)
                .put(blockSaltSeed)
                .finish());
        tree = hasher.buildTree(leaves);
    }

    /** Returns the {@code events_root} that {@code run} leads to. The caller compares it with a certified one. */
    public static ByteString computeRoot(RunProof run) throws VerificationException {
        if (run.getProof().getLeafIndex() == 0) {
            throw new VerificationException("an event run has leaf_index=0, which is not the leaf of a run");
        }
        return MerkleTree.computeRoot(LeafHasher.hashDisclosedLeaf(run.getSalt(), run.getRun()), run.getProof());
    }

    public ByteString getRoot() {
        return tree.getRoot();
    }

    /** Returns the runs of the round actor {@code roundId}, in execution order. */
    public List<RunProof> proveRuns(String roundId) {
        Predicate<ByteString> isOfRound = matchActor(roundId);
        return IntStream.range(1, leaves.size())
                .filter(index -> isOfRound.test(leaves.get(index)))
                .mapToObj(index -> RunProof.newBuilder()
                        .setRun(leaves.get(index))
                        .setSalt(hasher.getSalt(index))
                        .setProof(tree.getProof(index))
                        .build())
                .toList();
    }

    /** {@code actor_id} is field 1, so all serialized runs of an actor start with the same bytes. */
    static Predicate<ByteString> matchActor(String actorId) {
        ByteString prefix = EventRun.newBuilder().setActorId(actorId).build().toByteString();
        return run -> run.startsWith(prefix);
    }
}
