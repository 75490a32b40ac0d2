package dev.troth.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.crosslog.Promise;
import dev.troth.audit.crosslog.Violation;
import dev.troth.core.rules.Rules;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every history gives organization a the same keys, so two histories are two logs that it has certified. */
class ForkedLogTest {
    private static final class History extends ScriptedHistory {
        History(long targetKw) {
            super(Rules.NEWEST, _ -> {});
            organizations.forEach(organization -> organization.start(getFederation(), timeMillis));
            execute(a, createRound("a:peak", targetKw, 60_000));
        }

        History appendLocalBlocks(int blockCount) {
            for (int index = 0; index < blockCount; index++) {
                execute(a, createResource("resource-" + a.getBlocks().size()));
            }
            return this;
        }

        History announceRound(String name) {
            execute(a, createRound("a:" + name, 1, 60_000));
            deliverMessages();
            return this;
        }
    }

    @Test
    void findsAShorterArchiveThatContradictsAnEarlierCertificate() throws Exception {
        History real =
                new History(40).announceRound("second").appendLocalBlocks(5).announceRound("third");
        assertFork(new History(900).appendLocalBlocks(2).a, real.b, real.c);
    }

    @Test
    void findsAnArchiveThatEndsBeforeEveryAcceptedCertificate() throws Exception {
        History real = new History(40).appendLocalBlocks(5).announceRound("second");
        assertThat(ScriptedHistory.auditLogs(List.of(new History(40).a, real.b, real.c))
                        .violations())
                .isEmpty();
        assertFork(new History(900).a, real.b, real.c);
    }

    @Test
    void findsAnArchiveThatTheNextHeaderDoesNotContinue() throws Exception {
        History real = new History(40).appendLocalBlocks(1).announceRound("second");
        History substitute = new History(40);
        substitute.execute(substitute.a, ScriptedHistory.createResource("other"));
        assertFork(substitute.a, real.b, real.c);
    }

    @Test
    void findsPeersThatAcceptedDifferentHeadersBeyondTheArchive() throws Exception {
        assertFork(
                new History(40).a, new History(40).announceRound("second").b, new History(40).announceRound("third").c);
    }

    private static void assertFork(ScriptedOrganization... organizations) throws Exception {
        assertThat(ScriptedHistory.auditLogs(List.of(organizations)).violations())
                .extracting(Violation::promise)
                .containsOnly(Promise.ONE_LOG);
    }
}
