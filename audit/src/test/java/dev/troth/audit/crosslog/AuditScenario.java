package dev.troth.audit.crosslog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.ScriptedHistory;
import dev.troth.audit.ScriptedOrganization;
import dev.troth.audit.replay.ArchiveReplay;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Audits one scripted history. Each fault is planted in the events that one organization's replay reports. */
abstract class AuditScenario {
    final Map<String, Integer> lastHeights = new HashMap<>();
    final Map<String, Consumer<Event.Builder>> faults = new HashMap<>();
    final Map<String, LongFunction<ArchivedBlock>> otherArchives = new HashMap<>();

    private final ScriptedHistory history;
    private final Map<String, List<SealedBlock>> replayedBlocks = new HashMap<>();

    AuditScenario(ScriptedHistory history) {
        this.history = history;
    }

    @Test
    void findsNoViolationWhereverOneArchiveEnds() throws Exception {
        long pendingCount = 0;
        for (ScriptedOrganization organization : history.getOrganizations()) {
            for (int height = 1; height <= organization.getBlocks().size(); height++) {
                lastHeights.put(organization.getId(), height);
                CrossLogAudit.Report report = runAudit();
                assertThat(report.violations()).isEmpty();
                pendingCount += report.pendingCount();
            }
        }
        assertThat(pendingCount).isPositive();
    }

    /** Removes every notice from the logs. Returns a list to which the next audit adds the heights of the removed events. */
    List<Long> withholdNotices() {
        List<Long> noticeHeights = new ArrayList<>();
        for (String organizationId : List.of("a", "b", "c")) {
            faults.put(organizationId, event -> {
                if (event.getRound().hasNoticeSent() || event.getParticipation().hasNoticeReceived()) {
                    noticeHeights.add(event.getHeight());
                    event.clearKind();
                }
            });
        }
        return noticeHeights;
    }

    void assertViolation(Promise promise, String description) throws VerificationException {
        assertThat(runAudit().violations()).singleElement().satisfies(violation -> {
            assertThat(violation.promise()).isEqualTo(promise);
            assertThat(violation.description()).contains(description);
        });
    }

    CrossLogAudit.Report runAudit() throws VerificationException {
        CrossLogAudit audit = new CrossLogAudit();
        for (ScriptedOrganization organization : history.getOrganizations()) {
            String id = organization.getId();
            OrganizationLog log = new OrganizationLog();
            int lastHeight =
                    lastHeights.getOrDefault(id, organization.getBlocks().size());
            if (lastHeight == 0) {
                continue;
            }
            List<SealedBlock> blocks = replayBlocks(organization).subList(0, lastHeight);
            blocks.forEach(block -> log.addBlock(
                    block,
                    block.getOutput().events().list().stream()
                            .map(logged -> {
                                Event.Builder event = logged.toBuilder();
                                faults.getOrDefault(id, _ -> {}).accept(event);
                                return event.build();
                            })
                            .toList()));
            audit.addLog(
                    log, blocks.getLast().getChainState(), otherArchives.getOrDefault(id, organization::readBlock));
        }
        return audit.check(history.getFederation());
    }

    /** Replays each archive once, because a test can audit every prefix of it. */
    private List<SealedBlock> replayBlocks(ScriptedOrganization organization) throws VerificationException {
        List<SealedBlock> blocks = replayedBlocks.computeIfAbsent(organization.getId(), _ -> new ArrayList<>());
        if (blocks.isEmpty()) {
            ArchiveReplay.replay(
                    history.getFederation(),
                    organization::readBlock,
                    organization.getBlocks().size(),
                    new MemoryStateStore(),
                    blocks::add);
        }
        return blocks;
    }
}
