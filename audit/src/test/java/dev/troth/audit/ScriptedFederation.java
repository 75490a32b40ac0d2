package dev.troth.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleExporter;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.PledgeView;
import dev.troth.ledger.stream.InboxState;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.Federation;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Slice;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A deterministic history of four organizations. It has a finalized round with every kind of pledge, a round that loses
 * shared capacity to it, a cancelled round, a capped round, an exhausted energy budget, a round that is not settled,
 * two key rotations and a new organization.
 */
public final class ScriptedFederation {
    public static final String FINALIZED_ROUND = "a:evening-peak";
    public static final String ABORTED_ROUND = "b:rival-round";
    public static final String CANCELLED_ROUND = "a:cancelled-round";
    public static final String CAPPED_ROUND = "b:capped-round";
    public static final String OPEN_ROUND = "a:tomorrow";

    /** 2027-01-01T00:00:00Z. */
    private static final long START_MILLIS = 1_798_761_600_000L;

    private static final long HOUR_MILLIS = 3_600_000;

    public final ScriptedOrganization a = new ScriptedOrganization("a", 3);
    public final ScriptedOrganization b = new ScriptedOrganization("b", 4);
    public final ScriptedOrganization c = new ScriptedOrganization("c", 5);
    public final ScriptedOrganization d = new ScriptedOrganization("d", 3);

    private final List<ScriptedOrganization> organizations = new ArrayList<>(List.of(a, b, c));
    private final Consumer<ScriptedOrganization> afterBlock;
    private long timeMillis = START_MILLIS;

    private ScriptedFederation(Consumer<ScriptedOrganization> afterBlock) {
        this.afterBlock = afterBlock;
    }

    public static ScriptedFederation run() {
        return run(_ -> {});
    }

    public static ScriptedFederation run(Consumer<ScriptedOrganization> afterBlock) {
        ScriptedFederation federation = new ScriptedFederation(afterBlock);
        federation.openRounds();
        federation.submitPledges();
        federation.closeRounds();
        federation.clearCappedRound();
        return federation;
    }

    public List<ScriptedOrganization> getOrganizations() {
        return organizations;
    }

    public Federation getFederation() {
        return Federation.newBuilder()
                .setId("fixture")
                .addAllOrganizations(organizations.stream()
                        .map(ScriptedOrganization::getPublicPart)
                        .toList())
                .build();
    }

    public ByteString exportRound(String roundId) {
        ScriptedOrganization home = roundId.startsWith("a:") ? a : b;
        ByteString.Output output = ByteString.newOutput();
        try {
            long lastEventHeight = home.getQueries().getRound(roundId, "", 1).getLastEventHeight();
            new BundleExporter(home::readBlock, home::getKeyHistory).export(roundId, lastEventHeight, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteString();
    }

    /** Returns what the API answers for a pledge of {@code owner}. */
    public static Pledge getPledgeResponse(ScriptedOrganization owner, String name) {
        PledgeView pledge = owner.getQueries().getPledge(name);
        return pledge.toProto().toBuilder()
                .setReceipt(owner.getReceipt(pledge.getAnswerLocation()))
                .build();
    }

    private void openRounds() {
        organizations.forEach(organization -> organization.start(getFederation(), timeMillis));
        execute(b, Command.newBuilder().setChangeKeySet(b.generateKeySet(1, 3)));
        for (ScriptedOrganization organization : organizations) {
            execute(organization, Command.newBuilder().setAddOrganization(d.getPublicPart()));
        }
        organizations.add(d);
        d.start(getFederation(), timeMillis);
        for (ScriptedOrganization organization : organizations) {
            execute(organization, createResource("battery"), createResource("plant"));
        }
        execute(
                a,
                createRound(FINALIZED_ROUND, 100, 60_000),
                createRound(CANCELLED_ROUND, 10, 60_000),
                createRound(OPEN_ROUND, 10, HOUR_MILLIS));
        execute(b, createRound(ABORTED_ROUND, 70, 61_000));
        deliverMessages();
    }

    private void submitPledges() {
        Condition total = Condition.newBuilder().setTotalAtLeastKw(100).build();
        execute(a, createPledge(FINALIZED_ROUND, "own", createTerms("a:battery", 10)));
        execute(
                b,
                createPledge(
                        FINALIZED_ROUND, "first", createTerms("b:battery", 20).setCondition(total)),
                createPledge(OPEN_ROUND, "neighbor-in-batch", createTerms("b:plant", 7)),
                createPledge(FINALIZED_ROUND, "regretted", createTerms("b:plant", 5)));
        execute(
                c,
                createPledge(
                        FINALIZED_ROUND, "shared", createTerms("c:battery", 70).setEscrow(Escrow.ESCROW_SHARED)),
                createPledge(
                        ABORTED_ROUND,
                        "shared-again",
                        createTerms("c:battery", 70).setEscrow(Escrow.ESCROW_SHARED)),
                createPledge(CANCELLED_ROUND, "released", createTerms("c:plant", 10)));
        execute(
                d,
                createPledge(
                        FINALIZED_ROUND,
                        "unmet",
                        createTerms("d:battery", 40)
                                .setCondition(Condition.newBuilder().setRequiresResource("c:plant"))));
        deliverMessages();
        execute(a, Command.newBuilder().setChangeKeySet(a.generateKeySet(1, 5)));
        execute(
                b,
                createPledge(
                        FINALIZED_ROUND,
                        "second",
                        createTerms("b:battery", 30).setCondition(total).setReplaces("b:first")),
                Command.newBuilder()
                        .setWithdrawPledge(WithdrawPledgeRequest.newBuilder()
                                .setRoundId(FINALIZED_ROUND)
                                .setName("regretted")));
        execute(
                a,
                Command.newBuilder()
                        .setCancelRound(CancelRoundRequest.newBuilder().setRoundId(CANCELLED_ROUND)));
        deliverMessages();
    }

    private void closeRounds() {
        // The offer leaves before the deadline, and reaches the home after it.
        timeMillis = START_MILLIS + 59_000;
        execute(d, createPledge(FINALIZED_ROUND, "late", createTerms("d:plant", 15)));
        timeMillis = START_MILLIS + 60_000;
        deliverMessages();
        timeMillis = START_MILLIS + 61_000;
        deliverMessages();
        execute(
                c,
                Command.newBuilder()
                        .setRespondToEffect(RespondToEffectRequest.newBuilder()
                                .setEffectId("c:shared")
                                .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)));
        deliverMessages();
    }

    /** The merit order calls 20 kW of the cheap pledge and 10 kW of the divisible one. */
    private void clearCappedRound() {
        Command.Builder round = createRound(CAPPED_ROUND, 30, 70_000);
        RoundTerms.Builder terms = round.getOpenRoundBuilder().getTermsBuilder().setCapKw(30);
        Command.Builder storage = createResource("storage");
        storage.getPutResourceBuilder()
                .getTermsBuilder()
                .addEnergyBudgetsBuilder()
                .setPeriod(terms.getWindow())
                .setEnergyKwh(25);
        execute(d, storage);
        execute(b, round);
        deliverMessages();
        execute(
                a,
                createPledge(CAPPED_ROUND, "cheap", createTerms("a:plant", 20).setPricePerMwh(-5)));
        execute(
                c,
                createPledge(
                        CAPPED_ROUND, "expensive", createTerms("c:plant", 20).setPricePerMwh(90)));
        execute(
                d,
                createPledge(
                        CAPPED_ROUND,
                        "divisible",
                        createTerms("d:storage", 25).setMinKw(5).setPricePerMwh(30)),
                createPledge(CAPPED_ROUND, "above-budget", createTerms("d:storage", 1)));
        deliverMessages();
        timeMillis = START_MILLIS + 70_000;
        deliverMessages();
    }

    private void execute(ScriptedOrganization organization, Command.Builder... commands) {
        timeMillis += 10;
        List<CommandResult> results = organization.executeCommands(
                Stream.of(commands).map(Command.Builder::build).toList(), timeMillis);
        assertThat(results).noneMatch(CommandResult.Refused.class::isInstance);
        afterBlock.accept(organization);
    }

    /** Runs until no organization has an undelivered message or a due timer. */
    private void deliverMessages() {
        boolean progressed = true;
        while (progressed) {
            progressed = false;
            timeMillis += 10;
            for (ScriptedOrganization receiver : organizations) {
                InboxState inbox = receiver.getChainState().getInboxState();
                List<Slice> slices = organizations.stream()
                        .filter(sender -> inbox.hasPeer(sender.getId()))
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

    private static Command.Builder createResource(String name) {
        return Command.newBuilder()
                .setPutResource(PutResourceRequest.newBuilder()
                        .setName(name)
                        .setTerms(ResourceTerms.newBuilder().setCapacityKw(100)));
    }

    private static Command.Builder createRound(String roundId, long targetKw, long deadlineOffsetMillis) {
        RoundTerms.Builder terms = RoundTerms.newBuilder()
                .setTargetKw(targetKw)
                .setDeadlineMillis(START_MILLIS + deadlineOffsetMillis)
                .setWindow(Window.newBuilder()
                        .setStartMillis(START_MILLIS + 2 * HOUR_MILLIS)
                        .setEndMillis(START_MILLIS + 3 * HOUR_MILLIS));
        return Command.newBuilder()
                .setOpenRound(OpenRoundRequest.newBuilder()
                        .setName(Identifiers.getName(roundId))
                        .setTerms(terms));
    }

    private static PledgeTerms.Builder createTerms(String resourceId, long kw) {
        return PledgeTerms.newBuilder().setResource(resourceId).setKw(kw);
    }

    private static Command.Builder createPledge(String roundId, String name, PledgeTerms.Builder terms) {
        return Command.newBuilder()
                .setSubmitPledge(SubmitPledgeRequest.newBuilder()
                        .setRoundId(roundId)
                        .setName(name)
                        .setTerms(terms));
    }
}
