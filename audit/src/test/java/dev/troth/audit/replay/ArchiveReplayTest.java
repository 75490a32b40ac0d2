package dev.troth.audit.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.audit.ScriptedFederation;
import dev.troth.audit.ScriptedOrganization;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.EventRuns;
import dev.troth.proto.Federation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchiveReplayTest {
    private static final ScriptedFederation HISTORY = ScriptedFederation.run();

    /** It never rotates its keys, so a test can certify any header in its name. */
    private static final ScriptedOrganization ORGANIZATION = HISTORY.c;

    private final List<ArchivedBlock> blocks = new ArrayList<>(ORGANIZATION.getBlocks());

    @Test
    void reproducesEveryOrganizationsLog() throws Exception {
        for (ScriptedOrganization organization : HISTORY.getOrganizations()) {
            ArchiveReplay.Result result = replay(HISTORY.getFederation(), organization.getBlocks());
            assertThat(result.chainState().getHeaderHash())
                    .isEqualTo(organization.getChainState().getHeaderHash());
            assertThat(result.eventCount())
                    .isEqualTo(organization.getBlocks().stream()
                            .mapToLong(block ->
                                    BlockEvents.fromArchive(block).list().size())
                            .sum());
            assertThat(result.stateDigest()).hasSize(Hashes.SIZE).isNotEqualTo(Hashes.ZERO);
        }
    }

    @Test
    void givesTheSameBlocksWhenReplicasRestartAfterEveryBlock() {
        ScriptedFederation restarted = ScriptedFederation.run(ScriptedOrganization::restart);
        for (int index = 0; index < HISTORY.getOrganizations().size(); index++) {
            assertThat(restarted.getOrganizations().get(index).getBlocks())
                    .isEqualTo(HISTORY.getOrganizations().get(index).getBlocks());
        }
    }

    @Test
    void namesTheFieldOfACertifiedHeaderThatTheRulesDoNotGive() {
        Certificate original = blocks.get(5).getCertificate();
        BlockHeader header = Certificates.getTrustedHeader(original).toBuilder()
                .setStateDigest(Hashes.ZERO)
                .build();
        Certificate forged = ORGANIZATION.certify(
                header.toByteString(), ORGANIZATION.getPublicPart().getKeySet());
        blocks.set(5, blocks.get(5).toBuilder().setCertificate(forged).build());
        assertRejected("differs from the certified header at height 6 in: state_digest");
    }

    @Test
    void rejectsAnArchivedEventThatTheBlockDoesNotProduce() throws Exception {
        EventRuns.Builder events = EventRuns.parseFrom(blocks.get(2).getEvents()).toBuilder();
        events.getRunsBuilder(0).setFirstSequence(events.getRuns(0).getFirstSequence() + 1);
        blocks.set(
                2,
                blocks.get(2).toBuilder()
                        .setEvents(events.build().toByteString())
                        .build());
        assertRejected("differs from the archived block at height 3 in: events");
    }

    @Test
    void rejectsAnUnderSignedBlock() {
        blocks.set(
                3,
                blocks.get(3).toBuilder()
                        .setCertificate(
                                blocks.get(3).getCertificate().toBuilder().removeSignatures(0))
                        .build());
        assertRejected("at height 4 is invalid");
    }

    @Test
    void rejectsAMissingBlock() {
        blocks.remove(3);
        assertRejected("at height 4 in: height, previous_hash");
    }

    @Test
    void rejectsBytesThatAreNotABlock() {
        blocks.set(
                3, blocks.get(3).toBuilder().setBlock(ByteString.fromHex("ff")).build());
        assertRejected("cannot replay height 4");
    }

    @Test
    void rejectsALogWhoseKeysAreNotInTheFederationFile() {
        Federation.Builder federation = HISTORY.getFederation().toBuilder();
        federation
                .getOrganizationsBuilder(2)
                .setKeySet(HISTORY.a.getPublicPart().getKeySet());
        assertThatThrownBy(() -> replay(federation.build(), blocks))
                .hasMessageContaining("organization c with keys that the federation file does not list");
    }

    private void assertRejected(String reason) {
        assertThatThrownBy(() -> replay(HISTORY.getFederation(), blocks))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(reason);
    }

    private static ArchiveReplay.Result replay(Federation federation, List<ArchivedBlock> blocks)
            throws VerificationException {
        return ArchiveReplay.replay(
                federation, height -> blocks.get((int) height - 1), blocks.size(), new MemoryStateStore(), _ -> {});
    }
}
