package dev.troth.ledger.event;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.EventRun;
import dev.troth.proto.EventRuns;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RunProof;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockEventsTest {
    private static final ByteString SEED = ByteString.copyFromUtf8("seed");
    private static final RoundEvent ROUND_EVENT = RoundEvent.getDefaultInstance();
    /** A resource and the home's participation may have the id of a round, and one id may be a prefix of another. */
    private static final EventRuns RUNS = EventRuns.newBuilder()
            .addRuns(createRun("a:r", 5, 3).addRound(ROUND_EVENT).addRound(ROUND_EVENT))
            .addRuns(createRun("a:r", 1, 0).addEscrow(EscrowEvent.getDefaultInstance()))
            .addRuns(createRun("a:r2", 1, 0).addRound(ROUND_EVENT))
            .addRuns(createRun("a:r", 7, 9).addRound(ROUND_EVENT))
            .addRuns(createRun("", 2, 1).addOrganization(OrganizationEvent.getDefaultInstance()))
            .build();

    private final BlockEvents events = new BlockEvents(RUNS.toByteString(), 9, 1_000);

    @Test
    void derivesEachEventFromItsRunAndItsBlock() {
        assertThat(events.getCount()).isEqualTo(6);
        assertThat(events.list())
                .hasSize(6)
                .allMatch(event -> event.getHeight() == 9 && event.getTimeMillis() == 1_000);
        assertThat(events.list(Event.KindCase.ORGANIZATION))
                .containsExactly(events.list().getLast());
        assertThat(events.listRoundEvents("a:r"))
                .extracting(Event::getSequence, Event::getPreviousHeight)
                .containsExactly(tuple(5L, 3L), tuple(6L, 9L), tuple(7L, 9L));
    }

    @Test
    void provesOnlyTheRunsOfOneRound() throws VerificationException {
        EventTree tree = events.buildTree(SEED);
        List<RunProof> proofs = tree.proveRuns("a:r");

        assertThat(proofs)
                .extracting(RunProof::getRun)
                .containsExactly(RUNS.getRuns(0).toByteString(), RUNS.getRuns(3).toByteString());
        for (RunProof proof : proofs) {
            assertThat(EventTree.computeRoot(proof)).isEqualTo(tree.getRoot());
        }
        RunProof.Builder firstLeaf = proofs.getFirst().toBuilder();
        firstLeaf.getProofBuilder().setLeafIndex(0);
        assertThatThrownBy(() -> EventTree.computeRoot(firstLeaf.build())).hasMessageContaining("leaf_index=0");
    }

    @Test
    void coversTheEventsThatHaveNoLeafOfTheirOwn() {
        EventRuns.Builder altered = RUNS.toBuilder();
        altered.getRunsBuilder(1).getEscrowBuilder(0).setPledgeName("p");

        assertThat(new BlockEvents(altered.build().toByteString(), 9, 1_000)
                        .buildTree(SEED)
                        .getRoot())
                .isNotEqualTo(events.buildTree(SEED).getRoot());
    }

    @Test
    void rejectsBytesThatEndInsideARunOrAreNotRuns() {
        ByteString run = EventRuns.newBuilder().addRuns(RUNS.getRuns(0)).build().toByteString();
        for (int size = 1; size < run.size(); size++) {
            assertThatThrownBy(new BlockEvents(run.substring(0, size), 9, 0)::checkLayout)
                    .isInstanceOf(VerificationException.class);
        }
        assertThatThrownBy(new BlockEvents(ByteString.fromHex("1001"), 9, 0)::checkLayout)
                .hasMessageContaining("unknown tag");
    }

    private static EventRun.Builder createRun(String actorId, long firstSequence, long previousHeight) {
        return EventRun.newBuilder()
                .setActorId(actorId)
                .setFirstSequence(firstSequence)
                .setPreviousHeight(previousHeight);
    }
}
