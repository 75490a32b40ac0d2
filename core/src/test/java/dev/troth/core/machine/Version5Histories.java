package dev.troth.core.machine;

import static dev.troth.core.machine.ReleasedHistories.computeFinalChecksum;
import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StandbyCall;
import dev.troth.proto.StreamMessage;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Workloads that reach the features of rules version 5 which {@link ReleasedHistories} misses. Each returns its checksum.
 * Released checksums depend on every step.
 */
final class Version5Histories {
    private static final Rules RULES = Rules.VERSION_5;
    private static final String ROUND = "home:peak";
    private static final List<String> OWNER_IDS = List.of("east", "west", "north");

    private Version5Histories() {}

    /** Each owner's effect requires the previous owner's. Acknowledgements expire and are renewed, and one link is slow. */
    static TestFederation runExpiringAcknowledgements(long seed, Rules initialRules) {
        var random = new SplittableRandom(seed);
        var run = new Run(initialRules);
        long startOffsetMillis = DEADLINE - START + 20_000;
        run.openRound(
                ROUND,
                createRoundTerms(30).setWindow(createWindowAtOffsets(startOffsetMillis, startOffsetMillis + 300_000)));
        run.submitDependentPledges();
        for (TestOrganization organization : run.federation.getOrganizations()) {
            run.federation.scheduleAction(DEADLINE + random.nextInt(-5_000, 40_000), () -> organization.rules = RULES);
        }
        run.federation.delayLinks("north", 900 * (seed % 4));
        run.federation.runUntil(DEADLINE + 10_000);
        for (int count = 0; count < 12; count++) {
            Command.Builder response =
                    createResponse(OWNER_IDS.get(count % 3) + ":p", EFFECT_RESPONSE_ACKNOWLEDGED).toBuilder();
            response.getRespondToEffectBuilder().setValidForMillis(15_000L * random.nextInt(3));
            run.executeCommand(OWNER_IDS.get(count % 3), AGENT, response.build());
            run.federation.runFor(random.nextInt(15_000));
        }
        run.federation.runUntil(DEADLINE + 400_000);
        return run.federation;
    }

    /** The home is lost after only some owners got its outcome. They retire it, and then decline and report. */
    static TestFederation runPartlyDeliveredOutcome(long seed) {
        var random = new SplittableRandom(seed);
        var run = new Run(RULES);
        run.openRound(ROUND, createRoundTerms(30));
        run.submitDependentPledges();
        run.federation.runUntil(DEADLINE + random.nextInt(80));
        run.federation.isolate(OWNER_IDS.get(random.nextInt(3)), DEADLINE + 2_000);
        run.federation.runFor(500);
        run.federation.pause("home", START + 24 * HOUR);
        for (String id : OWNER_IDS) {
            run.federation.runFor(random.nextInt(3_000));
            run.executeCommand(id, ADMIN, createRetire("home"));
        }
        run.federation.runFor(5_000);
        String decliningId = OWNER_IDS.get(random.nextInt(3));
        run.executeCommand(decliningId, AGENT, createResponse(decliningId + ":p", EFFECT_RESPONSE_DECLINED));
        run.federation.runUntil(START + 3 * HOUR);
        for (String id : OWNER_IDS) {
            Command.Builder report = Command.newBuilder();
            report.getReportDeliveryBuilder().setEffectId(id + ":p").setDeliveredKwh(1);
            run.executeCommand(id, AGENT, report.build());
        }
        return run.federation;
    }

    static long runDeferredEffectAtItsTimeout() {
        var run = new Run(RULES);
        run.putResources(400, "home:factory", "north:peaker", "east:battery", "west:plant");
        run.openRound(
                ROUND, createRoundTerms(400).setCapKw(600).setStandbyKw(400).setAcknowledgeWithinMillis(8_000));
        Condition.Builder condition = Condition.newBuilder();
        condition.getAnyOfBuilder().addConditionsBuilder().setRequiresResource("east:battery");
        condition.getAnyOfBuilder().addConditionsBuilder().setRequiresResource("north:peaker");
        run.submitAccepted(ROUND, "plant", createFirm("west:plant", 400));
        run.submitAccepted(ROUND, "battery", createFirm("east:battery", 100));
        run.submitAccepted(ROUND, "factory", createFirm("home:factory", 100).setCondition(condition));
        run.submitAccepted(
                ROUND,
                "peaker",
                createFirm("north:peaker", 400).setPricePerMwh(90).setStandby(true));
        run.federation.runUntil(DEADLINE - 2_000);
        run.federation.pause("east", DEADLINE + 600_000);
        while (run.listEffects("west").isEmpty() && run.federation.getTimeMillis() < DEADLINE + 120_000) {
            run.federation.runFor(Scenario.REPLY_MILLIS);
        }
        run.federation.pause("west", DEADLINE + 600_000);
        return run.finishRun(60_000);
    }

    static long runDeferredEffectOfRetiredOwner() {
        var run = new Run(RULES);
        run.putResources(40, "home:plant", "east:plant", "west:plant");
        run.openRound(ROUND, createRoundTerms(10));
        run.submitAccepted(ROUND, "p", createFirm("east:plant", 10));
        run.submitAccepted(ROUND, "p", createFirm("west:plant", 10));
        run.submitAccepted(
                ROUND,
                "p",
                createFirm("home:plant", 10).setCondition(Condition.newBuilder().setTotalAtLeastKw(30)));
        run.federation.isolate("west", DEADLINE + 30_000);
        run.federation.runUntil(DEADLINE + 10_000);
        run.executeCommand("east", AGENT, createResponse("east:p", EFFECT_RESPONSE_ACKNOWLEDGED));
        run.federation.runFor(Scenario.REPLY_MILLIS);
        run.executeCommand("home", ADMIN, createRetire("east"));
        return run.finishRun(30_000);
    }

    static long runTargetLossAfterCall() {
        var run = new ScriptedHome(RULES) {};
        run.announceRound(RULES, createRoundTerms(100).setMaxKw(300).setStandbyKw(200));
        run.acceptPledge("first", createFirm("east:plant", 40));
        run.acceptPledge("standby", createFirm("east:plant", 50).setStandby(true));
        run.sendOutcome(run.createOutcome(DISPOSITION_COMMITTED, DISPOSITION_STANDBY));
        run.sendNotice(70);
        run.sendMessage(StreamMessage.newBuilder()
                .setStandbyCall(
                        StandbyCall.newBuilder().addNumbers(2).addCalledKw(50).setRemainingKw(120)));
        run.sendNotice(90);
        return computeFinalChecksum(run.federation);
    }

    static long runAcknowledgementLeads() {
        var run = new Run(RULES);
        for (int seconds = 35; seconds <= 55; seconds++) {
            long startOffsetMillis = DEADLINE - START + 1_000L * seconds;
            RoundTerms.Builder terms = createRoundTerms(10)
                    .setRequiredKw(10)
                    .setAcknowledgeWithinMillis(8_000)
                    .setWindow(createWindowAtOffsets(startOffsetMillis, startOffsetMillis + 60_000));
            run.executeCommand("home", OPERATOR, createOpen("home:r" + seconds, terms));
        }
        return run.finishRun(60_000);
    }

    /** Six rounds commit each of 200 resources, and their early requests exceed a block's timer work. */
    static long runEarlyRequestsOfSixRounds() {
        var run = new Run(RULES);
        int resourceCount = 200;
        ReleasedHistories.executeCommands(
                run.federation,
                "east",
                ADMIN,
                resourceCount,
                index -> createPut("east:r" + index, createResourceTerms(7)));
        // The home asks early only after it has measured a round trip.
        run.openRound("home:probe", createRoundTerms(1).setDeadlineMillis(DEADLINE - 5_000));
        run.submitAccepted("home:probe", "probe", createShared("east:r0", 1));
        for (String name : List.of("a", "b", "c", "d", "e", "f")) {
            run.openRound("home:" + name, createRoundTerms(1));
            ReleasedHistories.executeCommands(
                    run.federation,
                    "east",
                    AGENT,
                    resourceCount,
                    index -> createSubmit("home:" + name, name + index, createShared("east:r" + index, 1)));
        }
        run.federation.getOrganization("home").blockCustomizer = block -> block.setTimerWork(resourceCount);
        return run.finishRun(20_000);
    }

    static long runShrinkingOfferWindow() {
        var run = new FlowScenario(RULES) {};
        run.federation.getOrganization("home").maxChargedBytes = 8 * FlowScenario.BUDGET_BYTES;
        run.putResources(1_000_000, "home:plant", "west:plant");
        run.openRound("home:first", createRoundTerms(1).setDeadlineMillis(START + HOUR));
        run.federation.isolate("west", START + 60_000);
        PledgeTerms.Builder terms = FlowScenario.createLargeTerms("west");
        run.countAdmitted("west", AGENT, 200, () -> createSubmit("home:first", run.createName(), terms));
        run.setBudget("home");
        run.fillHome("home");
        run.federation.runUntil(START + 61_000);
        return computeFinalChecksum(run.federation);
    }

    /** One token's declines of large rows exceed the budget for retired rows. Another token then acknowledges. */
    static long runRetiredRowBudget() {
        var limits = new EscrowLimits(1 << 20, 64 << 20, 64 << 20, 100, 100, 100, 20_000, 256, 32, 256 << 10);
        var run = new Scenario(RULES, limits, "home") {};
        String plantId = "home:" + "r".repeat(64);
        run.putResources(100, plantId);
        Condition leaf = Condition.newBuilder().setRequiresResource(plantId).build();
        for (int index = 0; index <= 5; index++) {
            PledgeTerms.Builder terms = createFirm(plantId, 1);
            terms.getConditionBuilder()
                    .getAnyOfBuilder()
                    .addAllConditions(Collections.nCopies(index < 5 ? 1_023 : 1, leaf));
            run.openRound("home:r" + index, createRoundTerms(1));
            run.submitAccepted("home:r" + index, "p" + index, terms);
        }
        run.federation.runUntil(DEADLINE);
        run.federation.storeCheckpoints();
        run.federation.runUntil(START + HOUR);
        CommandBatch.Builder declines = CommandBatch.newBuilder().setCaller(AGENT);
        IntStream.range(0, 5)
                .forEach(index -> declines.addCommands(createResponse("home:p" + index, EFFECT_RESPONSE_DECLINED)));
        CommandBatch acknowledgement = CommandBatch.newBuilder()
                .setCaller(ADMIN)
                .addCommands(createResponse("home:p5", EFFECT_RESPONSE_ACKNOWLEDGED))
                .build();
        run.federation
                .getOrganization("home")
                .executeBlock(
                        START + HOUR, List.of(), List.of(declines.build(), acknowledgement), /* checkpoint= */ true);
        return computeFinalChecksum(run.federation);
    }

    /** An earlier round has a grant, and a later round of version 3 asks for a lock on the same resource. */
    static long runGrantBesideLock() {
        var run = new Run(Rules.VERSION_3);
        List<String> upgradedIds = List.of("east", "home", "west");
        upgradedIds.forEach(id -> run.federation.getOrganization(id).rules = RULES);
        run.federation.storeCheckpoints();
        run.federation.runFor(1_000);
        run.putResources(100, "east:plant", "west:plant");
        run.openRound(ROUND, createRoundTerms(200).setGraceMillis(20_000).addAllAudience(upgradedIds));
        run.openRound(
                "north:later", createRoundTerms(100).setGraceMillis(20_000).setDeadlineMillis(DEADLINE + 1_500));
        run.submitAccepted(ROUND, "earlier", createShared("east:plant", 100));
        run.submitAccepted(ROUND, "earlier", createShared("west:plant", 100));
        run.submitAccepted("north:later", "later", createShared("east:plant", 100));
        run.federation.pause("west", DEADLINE + 3_000);
        return run.finishRun(40_000);
    }

    /** Two rounds hold grants while they wait for a paused owner. Firm pledges of decreasing size follow. */
    static long runFirmPledgesBesideGrants() {
        var run = new Run(RULES);
        run.putResources(100, "east:plant", "west:plant");
        for (String name : List.of("a", "b")) {
            run.openRound("home:" + name, createRoundTerms(50));
            run.submitAccepted("home:" + name, name, createShared("east:plant", 40));
            run.submitAccepted("home:" + name, name, createShared("west:plant", 10));
        }
        run.openRound(ROUND, createRoundTerms(1).setDeadlineMillis(DEADLINE + 20_000));
        run.federation.runUntil(DEADLINE - 500);
        run.federation.pause("west", DEADLINE + 3_000);
        run.federation.runUntil(DEADLINE + 300);
        for (int kw : List.of(61, 21, 20)) {
            run.executeCommand("east", AGENT, createSubmit(ROUND, "firm" + kw, createFirm("east:plant", kw)));
        }
        return run.finishRun(40_000);
    }

    static long runChain(RoundTerms.Builder terms) {
        var run = new Run(RULES);
        run.openChain(terms);
        return run.finishRun(60_000);
    }

    /** Five rounds have no subset that fills their capacity, so their searches exhaust the prediction's steps. */
    static long runChainAfterPredictionStepLimit() {
        var run = new Run(RULES);
        long grantedKw = 10_000_003;
        for (int index = 0; index < 5; index++) {
            String resourceId = "east:large" + index;
            String rivalId = "north:rival" + index;
            run.putResources(10 * grantedKw, resourceId, "west:factory" + index);
            run.federation.openRound(
                    rivalId, createRoundTerms(9 * grantedKw + 1).setDeadlineMillis(DEADLINE - 500));
            run.openRound("home:a" + index, createRoundTerms(grantedKw));
            run.submitPledge(rivalId, "factory" + index, createFirm("west:factory" + index, 1));
            run.submitPledge(rivalId, "rival" + index, createShared(resourceId, 9 * grantedKw));
            run.submitPledge(
                    "home:a" + index, "odd" + index, createShared(resourceId, 1).setPricePerMwh(1));
            var random = new SplittableRandom(index);
            for (int number = 0; number < 60; number++) {
                run.submitPledge(
                        "home:a" + index,
                        "even" + index + "-" + number,
                        createShared(resourceId, 4 * random.nextLong(1, grantedKw / 60)));
            }
        }
        run.openChain(createRoundTerms(20).setDecideByMillis(DEADLINE + 2_000));
        run.federation.pause("west", DEADLINE + 60_000);
        run.federation.runUntil(DEADLINE + 300);
        return computeFinalChecksum(run.federation);
    }

    private static final class Run extends Scenario {
        Run(Rules initialRules) {
            super(initialRules);
        }

        void submitDependentPledges() {
            for (int index = 0; index < OWNER_IDS.size(); index++) {
                String resourceId = OWNER_IDS.get(index) + ":plant";
                putResources(10, resourceId);
                PledgeTerms.Builder terms = createFirm(resourceId, 10);
                if (index > 0) {
                    terms.setCondition(requirePledge(OWNER_IDS.get(index - 1) + ":p"));
                }
                submitAccepted(ROUND, "p", terms);
            }
        }

        /** Each of 7 rounds shares one resource with the previous round, and one with the next. */
        void openChain(RoundTerms.Builder terms) {
            IntStream.rangeClosed(0, 7).forEach(index -> putResources(10, "east:r" + index));
            for (int index = 0; index < 7; index++) {
                openRound("home:c" + index, terms);
                for (int number = 0; number < 4; number++) {
                    submitPledge(
                            "home:c" + index,
                            "p" + index + "-" + number,
                            createShared("east:r" + (index + number % 2), 5));
                }
            }
            federation.runFor(REPLY_MILLIS);
        }

        /** A refusal may not be logged, so the checksum also covers its code. */
        void executeCommand(String organizationId, Caller caller, Command command) {
            int errorCode = getRefusal(federation.execute(organizationId, caller, command))
                    .getCodeValue();
            federation.getOrganization(organizationId).outputChecksum.update(errorCode);
        }

        long finishRun(long durationMillis) {
            federation.runFor(durationMillis);
            return computeFinalChecksum(federation);
        }
    }
}
