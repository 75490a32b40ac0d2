package dev.troth.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleExporter;
import dev.troth.audit.crosslog.CrossLogAudit;
import dev.troth.audit.crosslog.OrganizationLog;
import dev.troth.audit.replay.ArchiveReplay;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.view.CommandResult;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.InboxState;
import dev.troth.proto.Command;
import dev.troth.proto.Federation;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Slice;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Organizations on one scripted clock, with the steps that the histories share. */
public abstract class ScriptedHistory {
    /** 2027-01-01T00:00:00Z. */
    static final long START_MILLIS = 1_798_761_600_000L;

    static final long HOUR_MILLIS = 3_600_000;

    public final ScriptedOrganization a = new ScriptedOrganization("a", 3);
    public final ScriptedOrganization b = new ScriptedOrganization("b", 4);
    public final ScriptedOrganization c = new ScriptedOrganization("c", 5);

    /** The organizations whose messages, in both directions, are delayed. */
    final Set<ScriptedOrganization> isolated = new HashSet<>();

    final List<ScriptedOrganization> organizations = new ArrayList<>(List.of(a, b, c));
    private final Rules initialRules;
    private final Consumer<ScriptedOrganization> afterBlock;
    long timeMillis = START_MILLIS;

    ScriptedHistory(Consumer<ScriptedOrganization> afterBlock) {
        this(Rules.VERSION_1, afterBlock);
    }

    ScriptedHistory(Rules initialRules, Consumer<ScriptedOrganization> afterBlock) {
        this.initialRules = initialRules;
        this.afterBlock = afterBlock;
    }

    public List<ScriptedOrganization> getOrganizations() {
        return organizations;
    }

    public Federation getFederation() {
        return Federation.newBuilder()
                .setId("fixture")
                .setRulesVersion(initialRules.encode())
                .addAllOrganizations(organizations.stream()
                        .map(ScriptedOrganization::getPublicPart)
                        .toList())
                .build();
    }

    public ByteString exportRound(String roundId) {
        ScriptedOrganization home = organizations.stream()
                .filter(organization -> roundId.startsWith(organization.getId() + ":"))
                .findFirst()
                .orElseThrow();
        ByteString.Output output = ByteString.newOutput();
        try {
            long lastEventHeight = home.getQueries().getRound(roundId, "", 1).getLastEventHeight();
            new BundleExporter(home::readBlock, home::getKeyHistory).export(roundId, lastEventHeight, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteString();
    }

    static CrossLogAudit.Report auditLogs(List<ScriptedOrganization> organizations) throws VerificationException {
        Federation federation =
                organizations.getFirst().getChainState().getInboxState().getFederation();
        CrossLogAudit audit = new CrossLogAudit();
        for (ScriptedOrganization organization : organizations) {
            OrganizationLog log = new OrganizationLog();
            ArchiveReplay.Result result = ArchiveReplay.replay(
                    federation,
                    organization::readBlock,
                    organization.getBlocks().size(),
                    new MemoryStateStore(),
                    log::addBlock);
            audit.addLog(log, result.chainState(), organization::readBlock);
        }
        return audit.check(federation);
    }

    void execute(ScriptedOrganization organization, Command.Builder... commands) {
        timeMillis += 10;
        List<CommandResult> results = organization.executeCommands(
                Stream.of(commands).map(Command.Builder::build).toList(), timeMillis);
        assertThat(results).noneMatch(CommandResult.Refused.class::isInstance);
        afterBlock.accept(organization);
    }

    /** Runs until no organization has a deliverable message or a due timer. */
    void deliverMessages() {
        boolean progressed = true;
        while (progressed) {
            progressed = false;
            timeMillis += 10;
            for (ScriptedOrganization receiver : organizations) {
                InboxState inbox = receiver.getChainState().getInboxState();
                List<Slice> slices = organizations.stream()
                        .filter(sender -> inbox.hasPeer(sender.getId()))
                        .filter(sender -> !isolated.contains(sender) && !isolated.contains(receiver))
                        .flatMap(sender ->
                                sender.buildSlices(receiver.getId(), inbox.getReceivedCount(sender.getId())).stream())
                        .toList();
                // Each slice comes twice, as after a failover.
                if (receiver.receiveSlices(
                        Stream.concat(slices.stream(), slices.stream().limit(1)).toList(), timeMillis)) {
                    afterBlock.accept(receiver);
                    progressed = true;
                }
            }
        }
    }

    void skipTo(long offsetMillis) {
        timeMillis = START_MILLIS + offsetMillis;
        deliverMessages();
    }

    void openRound(ScriptedOrganization home, String roundId, RoundTerms.Builder terms) {
        execute(home, createRound(roundId, terms));
        deliverMessages();
    }

    static Command.Builder createResource(String name) {
        return Command.newBuilder()
                .setPutResource(PutResourceRequest.newBuilder()
                        .setName(name)
                        .setTerms(ResourceTerms.newBuilder().setCapacityKw(100)));
    }

    static Command.Builder createRound(String roundId, long targetKw, long deadlineOffsetMillis) {
        return createRound(
                roundId,
                RoundTerms.newBuilder()
                        .setTargetKw(targetKw)
                        .setDeadlineMillis(START_MILLIS + deadlineOffsetMillis)
                        .setWindow(createWindow(2, 3)));
    }

    static Window createWindow(int startHour, int endHour) {
        return Window.newBuilder()
                .setStartMillis(START_MILLIS + startHour * HOUR_MILLIS)
                .setEndMillis(START_MILLIS + endHour * HOUR_MILLIS)
                .build();
    }

    static Command.Builder createRound(String roundId, RoundTerms.Builder terms) {
        return Command.newBuilder()
                .setOpenRound(OpenRoundRequest.newBuilder()
                        .setName(Identifiers.getName(roundId))
                        .setTerms(terms));
    }

    static PledgeTerms.Builder createTerms(String resourceId, long kw) {
        return PledgeTerms.newBuilder().setResource(resourceId).setKw(kw);
    }

    static Command.Builder createPledge(String roundId, String name, PledgeTerms.Builder terms) {
        return Command.newBuilder()
                .setSubmitPledge(SubmitPledgeRequest.newBuilder()
                        .setRoundId(roundId)
                        .setName(name)
                        .setTerms(terms));
    }
}
