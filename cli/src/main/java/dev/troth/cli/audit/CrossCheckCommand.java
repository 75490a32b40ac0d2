package dev.troth.cli.audit;

import dev.troth.audit.crosslog.CrossLogAudit;
import dev.troth.audit.crosslog.OrganizationLog;
import dev.troth.audit.replay.ArchiveReplay;
import dev.troth.cli.common.Text;
import dev.troth.core.block.SealedBlock;
import dev.troth.ledger.VerificationException;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code troth audit cross-check}. */
@Command(
        name = "cross-check",
        description =
                "Replay every organization's log, then check one outcome per round, atomic effects and no double counting.")
final class CrossCheckCommand extends ReplayingCommand {
    @Override
    void execute() throws VerificationException, IOException {
        CrossLogAudit audit = new CrossLogAudit();
        replayArchives(openArchives(null), archive -> new ReplayListener() {
            private final OrganizationLog log = new OrganizationLog();

            @Override
            public void addBlock(SealedBlock block) {
                log.addBlock(block);
            }

            @Override
            public void finish(ArchiveReplay.Result result) throws VerificationException {
                audit.addLog(log, result.chainState(), archive::read);
            }
        });
        CrossLogAudit.Report report = audit.check(federation.readFederation());
        audit.listUnissuedEffects()
                .forEach(description -> getOut().println("NOT_ISSUED: " + Text.sanitize(description)));
        report.violations()
                .forEach(violation ->
                        getOut().println(violation.promise() + ": " + Text.sanitize(violation.description())));
        if (!report.violations().isEmpty()) {
            throw new VerificationException(
                    "the logs have " + report.violations().size() + " violations");
        }
        if (!report.missingOrganizationIds().isEmpty()) {
            throw new VerificationException("these logs agree, but a proof also needs the archives of "
                    + String.join(", ", report.missingOrganizationIds()));
        }
        getOut().println("VALID: " + report.decidedRoundCount() + " decided rounds and " + report.effectCount()
                + " effects agree in all logs; " + report.unissuedCount()
                + " more effects were committed and not issued; " + report.pendingCount()
                + " outcomes were in flight when an archive ended");
    }
}
