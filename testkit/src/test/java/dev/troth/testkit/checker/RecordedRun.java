package dev.troth.testkit.checker;

import static dev.troth.proto.Escrow.ESCROW_SHARED;

import com.google.protobuf.ByteString;
import dev.troth.checker.HistoryChecker;
import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.stream.Batches;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.Event;
import dev.troth.proto.EventRun;
import dev.troth.proto.EventRuns;
import dev.troth.proto.Federation;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Receipt;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The logs of a correct run that uses every feature that the checker knows, and the means to plant bugs in them. All
 * rounds live at {@code home}. Organization {@code west} is paused while {@code home:outage} closes, and then
 * declines {@code west:b} in version 2.
 */
final class RecordedRun {
    static final long START_MILLIS = 1_800_000_000_000L;
    static final long DEADLINE_MILLIS = START_MILLIS + 1_000;
    static final long OUTAGE_DEADLINE_MILLIS = START_MILLIS + 3_000;

    private static final long HOUR_MILLIS = 3_600_000;
    static final Window WINDOW = Window.newBuilder()
            .setStartMillis(START_MILLIS + HOUR_MILLIS)
            .setEndMillis(START_MILLIS + 2 * HOUR_MILLIS)
            .build();

    final History history = new History();
    final List<ReplicaLog> otherReplicas = new ArrayList<>();

    private final InProcessFederation federation;
    private final Map<String, SubmitPledgeRequest> requestsById = new HashMap<>();
    private final Map<String, List<ArchivedBlock>> logs = new TreeMap<>();

    RecordedRun(Rules rules) {
        federation = new InProcessFederation(rules, START_MILLIS, "home", "east", "west");
        List.of("home:plant", "east:plant", "west:plant").forEach(id -> putResource(id, createResource(1_000)));
        putResource("east:contended", createResource(40));
        putResource(
                "east:battery",
                createResource(100)
                        .addEnergyBudgets(
                                EnergyBudget.newBuilder().setPeriod(WINDOW).setEnergyKwh(30)));
        recordConditionalRound();
        recordContendedRounds();
        recordCappedRound();
        recordCancelledRound();
        recordOutageRound();

        federation.advanceTo(DEADLINE_MILLIS);
        pledge("home:main", "east:late", createPledge("east:plant", 10));
        federation.pause("west");
        federation.advanceTo(OUTAGE_DEADLINE_MILLIS + 4_000);
        federation.resume("west");
        if (rules.has(Feature.ANNOUNCED_DECLINES)) {
            declinePledge("west:b");
            if (rules.has(Feature.GRANT_CLOSING)) {
                recordSiblings();
                recordWarnings();
            } else {
                recordFailedDeliveries();
            }
        }
        copyLogs();
    }

    /** Adds {@code home:lost}, which east abandons while the home is paused. East then commits the rest of that resource. */
    void recordRetirement() {
        putResource("east:held", createResource(100));
        long deadlineMillis = federation.getTimeMillis() + 1_000;
        openRound("lost", createRound(60, deadlineMillis));
        pledge("home:lost", "east:held", createPledge("east:held", 60));
        federation.pause("home");
        federation.submit(
                "east",
                Command.newBuilder()
                        .setRetireOrganization(RetireOrganizationRequest.newBuilder()
                                .setId("home")
                                .setReason("lost")));
        federation.resume("home");
        federation.submit(
                "east",
                Command.newBuilder()
                        .setOpenRound(OpenRoundRequest.newBuilder()
                                .setName("next")
                                .setTerms(createRound(40, deadlineMillis))));
        pledge("east:next", "east:rest", createPledge("east:held", 40));
        federation.advanceTo(deadlineMillis + 30_000);
        copyLogs();
    }

    /**
     * Adds the rounds {@code home:series0} to {@code home:series9}, one after another. Each commits 10 of the 100 kW of
     * {@code east:series}. East declines the first effect, and in the end lowers the capacity to 90 kW.
     */
    void recordSeries() {
        putResource("east:series", createResource(100));
        for (int index = 0; index < 10; index++) {
            long deadlineMillis = federation.getTimeMillis() + 1_000;
            openRound("series" + index, createRound(10, deadlineMillis));
            pledge("home:series" + index, "east:series" + index, createPledge("east:series", 10));
            federation.advanceTo(deadlineMillis + 1_000);
            respondToEffect(
                    "east:series" + index,
                    index == 0 ? EffectResponse.EFFECT_RESPONSE_DECLINED : EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
            federation.advanceTo(deadlineMillis + 2_000);
        }
        putResource("east:series", createResource(90));
        federation.advanceTo(federation.getTimeMillis() + 20_000);
        copyLogs();
    }

    Federation getFederation() {
        return federation.getFederation();
    }

    long getTimeMillis() {
        return federation.getTimeMillis();
    }

    private void copyLogs() {
        List.of("home", "east", "west").forEach(id -> logs.put(id, new ArrayList<>(federation.getBlocks(id))));
    }

    HistoryChecker createChecker() {
        return new HistoryChecker(federation.getFederation()).withSettledBy(federation.getTimeMillis());
    }

    List<ReplicaLog> getLogs() {
        List<ReplicaLog> result = new ArrayList<>();
        logs.forEach((id, blocks) -> result.add(new ReplicaLog(id, "replica-0", blocks)));
        result.addAll(otherReplicas);
        return result;
    }

    /** The list may be changed. */
    List<ArchivedBlock> getBlocks(String organizationId) {
        return logs.get(organizationId);
    }

    /** Records that a client read the whole feed, with each notice replaced by what {@code edit} returns for it. */
    void recordFeed(String organizationId, Function<EffectNotice, List<EffectNotice>> edit) {
        recordPages(
                organizationId,
                page -> page.toBuilder()
                        .clearNotices()
                        .addAllNotices(page.getNoticesList().stream()
                                .map(edit)
                                .flatMap(List::stream)
                                .toList())
                        .build());
    }

    void recordPages(String organizationId, UnaryOperator<ListEffectsResponse> edit) {
        List<ListEffectsResponse> pages =
                listFeedPages(organizationId).stream().map(edit).toList();
        history.record(new Observation.EffectFeedRead(
                organizationId, pages, Observation.EffectFeedRead.FINAL_HEIGHT, /* includesWarnings= */ true));
    }

    /** Returns one page for each block. */
    List<ListEffectsResponse> listFeedPages(String organizationId) {
        return federation.listFeedPages(organizationId);
    }

    /** Edits each matching message in the sender's log. Its receiver's log keeps the original. */
    void editMessages(String organizationId, Predicate<StreamMessage> filter, Consumer<StreamMessage.Builder> edit) {
        logs.get(organizationId).replaceAll(block -> {
            ArchivedBlock.Builder edited = block.toBuilder();
            for (OutgoingBatch.Builder outgoing : edited.getOutgoingBuilderList()) {
                List<ByteString> messages = new ArrayList<>();
                for (ByteString bytes : Batches.getMessages(outgoing.getBatch())) {
                    StreamMessage.Builder message =
                            Protobufs.parseTrusted(StreamMessage.parser(), bytes, "message").toBuilder();
                    if (filter.test(message.build())) {
                        edit.accept(message);
                    }
                    messages.add(message.build().toByteString());
                }
                Batches.setMessages(outgoing.getBatchBuilder(), PackedBytes.copyOf(messages));
            }
            return edited.build();
        });
    }

    SubmitPledgeRequest getRequest(String pledgeId) {
        return requestsById.get(pledgeId);
    }

    Receipt getReceipt(String pledgeId) {
        String organizationId = Identifiers.getOrganizationId(pledgeId);
        Event answer = findEvent(
                organizationId,
                event -> event.getEscrow().hasAnswered()
                        && event.getEscrow().getPledgeName().equals(Identifiers.getName(pledgeId)));
        return federation.getReceipt(
                organizationId,
                MessageLocation.newBuilder()
                        .setSender("home")
                        .setSequence(answer.getEscrow().getAnswered().getSequence())
                        .setHeight(answer.getHeight())
                        .build());
    }

    Event findEvent(String organizationId, Predicate<Event> filter) {
        return listEvents(organizationId, filter).getFirst();
    }

    void editEvents(String organizationId, Predicate<Event> filter, Consumer<Event.Builder> edit) {
        listEvents(organizationId, filter).forEach(event -> editEvent(organizationId, event::equals, edit));
    }

    private List<Event> listEvents(String organizationId, Predicate<Event> filter) {
        return logs.get(organizationId).stream()
                .flatMap(block -> BlockEvents.fromArchive(block).list().stream())
                .filter(filter)
                .toList();
    }

    void editEvent(String organizationId, Predicate<Event> filter, Consumer<Event.Builder> edit) {
        replaceEvent(organizationId, filter, event -> {
            Event.Builder builder = event.toBuilder();
            edit.accept(builder);
            return List.of(builder.build());
        });
    }

    /** Replaces the first matching event, and renumbers the actors' logs as a buggy replica would have. */
    void replaceEvent(String organizationId, Predicate<Event> filter, Function<Event, List<Event>> replacement) {
        Event target = findEvent(organizationId, filter);
        Map<String, Long> eventCounts = new HashMap<>();
        logs.get(organizationId).replaceAll(block -> {
            EventRuns.Builder edited = EventRuns.newBuilder();
            for (Event original : BlockEvents.fromArchive(block).list()) {
                for (Event event : original.equals(target) ? replacement.apply(original) : List.of(original)) {
                    long sequence = eventCounts.merge(event.getKindCase() + event.getActorId(), 1L, Long::sum);
                    EventRun.Builder run = edited.addRunsBuilder()
                            .setActorId(event.getActorId())
                            .setFirstSequence(sequence)
                            .setPreviousHeight(event.getPreviousHeight());
                    switch (event.getKindCase()) {
                        case ROUND -> run.addRound(event.getRound());
                        case ESCROW -> run.addEscrow(event.getEscrow());
                        case PARTICIPATION -> run.addParticipation(event.getParticipation());
                        default -> run.addOrganization(event.getOrganization());
                    }
                }
            }
            return block.toBuilder().setEvents(edited.build().toByteString()).build();
        });
    }

    /** Numbers 1 and 2 depend on each other, 3 is unmet, 4 is withdrawn, 6 replaces 5, and 7 uses the battery. */
    private void recordConditionalRound() {
        openRound("main", createRound(100, DEADLINE_MILLIS));
        pledge("home:main", "east:a", createPledge("east:plant", 60).setCondition(requirePledge("west:b")));
        pledge("home:main", "west:b", createPledge("west:plant", 50).setCondition(requirePledge("east:a")));
        pledge("home:main", "home:unmet", createPledge("home:plant", 10).setCondition(requirePledge("west:absent")));
        pledge("home:main", "east:withdrawn", createPledge("east:plant", 10));
        federation.submit(
                "east",
                Command.newBuilder()
                        .setWithdrawPledge(WithdrawPledgeRequest.newBuilder()
                                .setRoundId("home:main")
                                .setName("withdrawn")));
        pledge("home:main", "west:old", createPledge("west:plant", 10));
        pledge("home:main", "west:new", createPledge("west:plant", 20).setReplaces("west:old"));
        pledge("home:main", "east:stored", createPledge("east:battery", 30));
    }

    private void recordContendedRounds() {
        for (String name : List.of("first", "second")) {
            openRound(name, createRound(40, DEADLINE_MILLIS));
            pledge(
                    "home:" + name,
                    "east:" + name,
                    createPledge("east:contended", 40).setEscrow(ESCROW_SHARED));
        }
    }

    /** Calls all 40 kW of number 1 and 20 kW of number 2, and releases number 3. */
    private void recordCappedRound() {
        openRound("capped", createRound(50, DEADLINE_MILLIS).setCapKw(60));
        pledge("home:capped", "east:cheap", createPledge("east:plant", 40).setPricePerMwh(1));
        pledge(
                "home:capped",
                "east:divisible",
                createPledge("east:plant", 40).setMinKw(15).setPricePerMwh(2));
        pledge("home:capped", "west:expensive", createPledge("west:plant", 40).setPricePerMwh(3));
    }

    private void recordCancelledRound() {
        openRound("cancelled", createRound(10, DEADLINE_MILLIS));
        pledge("home:cancelled", "east:released", createPledge("east:plant", 10));
        federation.submit(
                "home",
                Command.newBuilder()
                        .setCancelRound(CancelRoundRequest.newBuilder().setRoundId("home:cancelled")));
    }

    /** Number 3 rests on the paused organization, so its effect is deferred. */
    private void recordOutageRound() {
        openRound("outage", createRound(50, OUTAGE_DEADLINE_MILLIS));
        pledge("home:outage", "home:carrier", createPledge("home:plant", 50));
        pledge("home:outage", "west:silent", createPledge("west:plant", 10));
        pledge(
                "home:outage",
                "east:waiting",
                createPledge("east:plant", 10).setCondition(requirePledge("west:silent")));
    }

    /**
     * In {@code home:stale}, east declines number 3 and is paused after its vote, and west votes 2 s later. The window of
     * {@code home:expired} ends meanwhile, and so does that of {@code home:brief}, which has finalized without west.
     */
    private void recordFailedDeliveries() {
        long deadlineMillis = federation.getTimeMillis() + 1_000;
        Window brief = Window.newBuilder()
                .setStartMillis(deadlineMillis)
                .setEndMillis(deadlineMillis + 500)
                .build();
        openRound("stale", createRound(20, deadlineMillis));
        pledge("home:stale", "east:early", createPledge("east:plant", 10));
        pledge("home:stale", "west:slow", createPledge("west:plant", 10));
        pledge("home:stale", "east:tripped", createPledge("east:plant", 5));
        openRound("expired", createRound(10, deadlineMillis).setWindow(brief));
        pledge("home:expired", "west:needed", createPledge("west:plant", 10));
        openRound("brief", createRound(10, deadlineMillis).setWindow(brief));
        pledge("home:brief", "east:punctual", createPledge("east:plant", 10));
        pledge("home:brief", "west:expired", createPledge("west:plant", 10));
        federation.pause("west");
        federation.advanceTo(deadlineMillis);
        declinePledge("east:tripped");
        federation.advanceTo(deadlineMillis + 2_000);
        federation.pause("east");
        federation.resume("west");
        federation.advanceTo(deadlineMillis + 6_000);
        federation.resume("east");
    }

    /** In {@code home:siblings}, numbers 1 and 3 fit the resource together, and number 2 does not fit beside them. */
    private void recordSiblings() {
        long deadlineMillis = federation.getTimeMillis() + 2_000;
        putResource("east:divided", createResource(100));
        openRound("siblings", createRound(30, deadlineMillis));
        pledge("home:siblings", "east:large", createPledge("east:divided", 40).setEscrow(ESCROW_SHARED));
        pledge("home:siblings", "east:medium", createPledge("east:divided", 30).setEscrow(ESCROW_SHARED));
        pledge("home:siblings", "east:small", createPledge("east:divided", 10).setEscrow(ESCROW_SHARED));
        putResource("east:divided", createResource(50));
        federation.advanceTo(deadlineMillis);
    }

    /** Only {@code east:cheap} is acknowledged in time, and {@code east:first} after its warning. Then the home pauses. */
    private void recordWarnings() {
        respondToEffect("east:cheap", EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
        federation.advanceTo(federation.getTimeMillis() + 16_000);
        respondToEffect("east:first", EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
        federation.advanceTo(federation.getTimeMillis() + 1_000);
        federation.pause("home");
        federation.advanceTo(federation.getTimeMillis() + 10_000);
        federation.resume("home");
    }

    private void declinePledge(String pledgeId) {
        respondToEffect(pledgeId, EffectResponse.EFFECT_RESPONSE_DECLINED);
    }

    private void respondToEffect(String pledgeId, EffectResponse response) {
        federation.submit(
                Identifiers.getOrganizationId(pledgeId),
                Command.newBuilder()
                        .setRespondToEffect(RespondToEffectRequest.newBuilder()
                                .setEffectId(pledgeId)
                                .setResponse(response)));
    }

    private void putResource(String id, ResourceTerms.Builder terms) {
        federation.submit(
                Identifiers.getOrganizationId(id),
                Command.newBuilder()
                        .setPutResource(PutResourceRequest.newBuilder()
                                .setName(Identifiers.getName(id))
                                .setTerms(terms)));
    }

    private void openRound(String name, RoundTerms.Builder terms) {
        federation.submit(
                "home",
                Command.newBuilder()
                        .setOpenRound(
                                OpenRoundRequest.newBuilder().setName(name).setTerms(terms)));
    }

    private void pledge(String roundId, String pledgeId, PledgeTerms.Builder terms) {
        SubmitPledgeRequest request = SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(Identifiers.getName(pledgeId))
                .setTerms(terms)
                .build();
        requestsById.put(pledgeId, request);
        federation.submit(
                Identifiers.getOrganizationId(pledgeId), Command.newBuilder().setSubmitPledge(request));
    }

    private static ResourceTerms.Builder createResource(long capacityKw) {
        return ResourceTerms.newBuilder().setCapacityKw(capacityKw);
    }

    private static RoundTerms.Builder createRound(long targetKw, long deadlineMillis) {
        return RoundTerms.newBuilder()
                .setTargetKw(targetKw)
                .setDeadlineMillis(deadlineMillis)
                .setWindow(WINDOW);
    }

    private static PledgeTerms.Builder createPledge(String resourceId, long kw) {
        return PledgeTerms.newBuilder().setResource(resourceId).setKw(kw);
    }

    private static Condition requirePledge(String pledgeId) {
        return Condition.newBuilder().setRequiresPledge(pledgeId).build();
    }
}
