package dev.troth.testkit.simulation.federation;

import dev.troth.audit.crosslog.CrossLogAudit;
import dev.troth.audit.crosslog.OrganizationLog;
import dev.troth.audit.crosslog.Violation;
import dev.troth.audit.replay.ArchiveReplay;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Federation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/** Runs a regulator's cross-log audit on one archive of each correct organization. It must blame none of them. */
record CrossLogCheck(RunContext context, Federation federation) {
    void checkLogs(List<ReplicaLog> logs) {
        CrossLogAudit audit = new CrossLogAudit();
        Set<String> addedIds = new HashSet<>();
        for (ReplicaLog log : logs) {
            if (addedIds.add(log.organizationId())) {
                addLog(audit, log);
            }
        }
        List<Violation> violations = audit.check(federation).violations();
        if (!violations.isEmpty()) {
            throw context.createFailure("the cross-log audit found " + violations);
        }
        context.incrementCounter("cross_log_audit");
    }

    private void addLog(CrossLogAudit audit, ReplicaLog log) {
        List<ArchivedBlock> blocks = new ArrayList<>();
        log.blocks().forEach(blocks::add);
        LongFunction<ArchivedBlock> readBlock = height -> blocks.get((int) height - 1);
        OrganizationLog facts = new OrganizationLog();
        try {
            ArchiveReplay.Result result =
                    ArchiveReplay.replay(federation, readBlock, blocks.size(), new MemoryStateStore(), facts::addBlock);
            audit.addLog(facts, result.chainState(), readBlock);
        } catch (VerificationException e) {
            throw context.createFailure("the archive of " + log.organizationId() + " does not replay", e);
        }
    }
}
