package dev.troth.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.receipt.ReceiptFiles;
import dev.troth.audit.replay.ArchiveReplay;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class FixturesTest {
    private static final String ADVICE =
            "This change makes existing logs unreadable. If its rules version was never released, run:"
                    + " ./mvnw -Dquick -pl audit -am test -Dtest=FixturesTest -Dtroth.fixtures.regenerate";

    @BeforeAll
    static void regenerateOnRequest() throws IOException {
        if (Boolean.getBoolean("troth.fixtures.regenerate")) {
            Fixtures.regenerate();
        }
    }

    @Test
    void replaysTheArchives() {
        Federation federation = Fixtures.readFederation();
        assertThat(federation.getOrganizationsList()).hasSize(4);
        for (Organization organization : federation.getOrganizationsList()) {
            BlockArchive archive = BlockArchive.openReadOnly(
                    LocalDisk.openReadOnly(Fixtures.getArchiveDirectory(organization.getId())));
            assertThat(archive.getHeight()).isGreaterThan(5);
            assertThatCode(() -> ArchiveReplay.replay(
                            federation, archive::read, archive.getHeight(), new MemoryStateStore(), _ -> {}))
                    .as(ADVICE)
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void verifiesTheBundleAndTheReceipt() throws Exception {
        VerifiedRound round = BundleVerifier.verify(
                Fixtures.readFederation(), ByteString.copyFrom(Files.readAllBytes(Fixtures.BUNDLE_FILE)));
        VerifiedMessage answer =
                ReceiptFiles.verify(Fixtures.readFederation(), Files.readAllBytes(Fixtures.PLEDGE_FILE));

        assertThat(round.findDecision().getSummary().getCommittedKw()).isEqualTo(110);
        assertThat(round.isSettled()).isTrue();
        assertThat(answer.message().getPledgeAnswer().getTerms().getKw()).isEqualTo(30);
    }
}
