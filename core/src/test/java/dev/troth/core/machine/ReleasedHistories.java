package dev.troth.core.machine;

import static dev.troth.core.machine.ReleasedOutputTest.computeChecksum;
import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCaller;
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
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.Organization;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundEvent.KindCase;
import dev.troth.proto.RoundTerms;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Workloads for rules version 4 or later, each of which returns its checksum. Released checksums depend on every step. */
final class ReleasedHistories {
    private static final List<String> ORGANIZATION_IDS = List.of("east", "home", "west");
    private static final long REPLY_MILLIS = 100;

    private final Rules rules;
    private final int seedCount;

    ReleasedHistories(Rules rules, int seedCount) {
        this.rules = rules;
        this.seedCount = seedCount;
    }

    long runContendedClosing(boolean hasBurstLimits) {
        return computeChecksum(seedCount, seed -> {
            var workload = new ClosingWorkload(
                    seed, rules, hasBurstLimits ? TestFederation.BURST_LIMITS : EscrowLimits.DEFAULT);
            workload.run();
            return workload.federation;
        });
    }

    long runRetirements(boolean postponesRounds) {
        return computeChecksum(seedCount, seed -> {
            var workload = new ContingencyWorkload(seed, rules, EscrowLimits.DEFAULT);
            TestFederation federation = workload.federation;
            if (postponesRounds) {
                federation.postponeRounds(seed);
            }
            var random = new SplittableRandom(~seed);
            for (String id : List.of("a", "b", "c")) {
                federation.scheduleAction(
                        DEADLINE + 10_000 + random.nextInt(-200, seed % 2 == 0 ? 300 : 30_000),
                        () -> federation.execute(id, ADMIN, createRetire("d")));
            }
            workload.run();
            return federation;
        });
    }

    /** Each seed has one round with 4 to 40 priced pledges. */
    long runCapsAndStandbyCalls() {
        return computeChecksum(seedCount, seed -> runPricedRounds(seed, 1, 4 + (int) (seed % 37)));
    }

    long runCommonDeadline() {
        TestFederation federation = runPricedRounds(1, 600, 8);

        assertThat(federation.getOrganization("home").events)
                .extracting(event -> event.getRound().getKindCase())
                .contains(KindCase.STANDBY_CALLED, KindCase.STOOD_DOWN, KindCase.WARNING_SENT, KindCase.NOTICE_SENT);
        return computeFinalChecksum(federation);
    }

    long runLargeRounds() {
        return computeFinalChecksum(runPricedRounds(2, 8, 300));
    }

    long runTokenChanges() {
        TestFederation federation = createFederation(1);
        Caller contractor = createCaller("contractor", Role.ROLE_ADMIN);
        executeCommand(federation, ADMIN, createRegistration(contractor, START + HOUR));
        executeCommand(federation, contractor, createRegistration(createCaller("lasting", Role.ROLE_ADMIN), 0));
        executeCommand(
                federation, contractor, createRegistration(createCaller("later", Role.ROLE_AGENT), START + 2 * HOUR));
        for (int generation = 1; generation <= 3; generation++) {
            for (int index = 0; index < 300; index++) {
                String name = "agent-" + generation + "-" + index;
                long expiresAtMillis = index % 2 == 0 ? 0 : federation.getTimeMillis() + HOUR;
                executeCommand(
                        federation, ADMIN, createRegistration(createCaller(name, Role.ROLE_AGENT), expiresAtMillis));
                if (index % 3 == 0) {
                    executeCommand(
                            federation,
                            ADMIN,
                            Command.newBuilder()
                                    .setRevokeToken(
                                            RevokeTokenRequest.newBuilder().setName(name))
                                    .build());
                }
            }
            federation.storeCheckpoints();
            federation.runFor(40 * 24 * HOUR);
        }
        executeCommand(federation, ADMIN, createRegistration(contractor, 0));

        return computeFinalChecksum(federation);
    }

    long runDeletionsAndAdmission() {
        TestFederation federation = runPricedRounds(3, 3, 12, /* waitsForWindowEnd= */ false);
        for (int index = 0; index < 12; index++) {
            executeCommand(federation, AGENT, createResponse("home:p" + index, EFFECT_RESPONSE_DECLINED));
            executeCommand(
                    federation,
                    ADMIN,
                    Command.newBuilder()
                            .setDeleteResource(DeleteResourceRequest.newBuilder()
                                    .setName("plant" + index)
                                    .setIfVersion(1))
                            .build());
        }
        executeCommand(
                federation,
                ADMIN,
                Command.newBuilder()
                        .setAddOrganization(
                                Organization.newBuilder().setId("south").setKeySet(OrganizationTest.createKeySet(0)))
                        .build());
        RoundTerms.Builder terms = createRoundTerms(1).setDeadlineMillis(federation.getTimeMillis() + 10_000);
        executeCommand(federation, OPERATOR, createOpen("home:after-admission", terms));
        federation.storeCheckpoints();

        return computeFinalChecksum(federation);
    }

    long runDefaultAudienceWithOlderMember() {
        var federation = new TestFederation(1, Rules.VERSION_3, "home", "east");
        federation.getOrganization("home").rules = rules;
        executeCommand(federation, OPERATOR, createOpen("home:peak", createRoundTerms(1)));

        return computeFinalChecksum(federation);
    }

    long runKeyChangeDuringRetirement() {
        TestFederation federation = createFederation(1);
        executeCommands(
                federation, "home", OPERATOR, 2_500, index -> createOpen("home:r" + index, createRoundTerms(10)));
        federation.runFor(1_000);
        Command change = Command.newBuilder()
                .setChangeKeySet(OrganizationTest.createKeySet(1))
                .build();
        federation.executeCommands("west", ADMIN, List.of(createRetire("home"), change));
        federation.runFor(10_000);

        return computeFinalChecksum(federation);
    }

    long runFirmPledgeAndOperatorWithdrawal() {
        TestFederation federation = createFederation(1);
        executeCommand(federation, ADMIN, createPut("home:battery", createResourceTerms(100)));
        for (int index = 0; index < 3; index++) {
            federation.openRound("home:r" + index, createRoundTerms(45).setDeadlineMillis(DEADLINE + 10_000L * index));
        }
        executeCommand(federation, AGENT, createSubmit("home:r0", "committed", createShared("home:battery", 50)));
        executeCommand(federation, AGENT, createSubmit("home:r1", "small", createShared("home:battery", 10)));
        executeCommand(federation, AGENT, createSubmit("home:r1", "large", createShared("home:battery", 45)));
        federation.runUntil(DEADLINE + 500);
        executeCommand(federation, AGENT, createSubmit("home:r2", "firm", createFirm("home:battery", 6)));
        executeCommand(federation, OPERATOR, createWithdraw("home:r1", "small"));
        federation.runUntil(DEADLINE + 60_000);

        return computeFinalChecksum(federation);
    }

    long runDeletionBesideEmptyGrant() {
        TestFederation federation = createFederation(1);
        federation.openRound("east:peak", createRoundTerms(80));
        federation.runFor(REPLY_MILLIS);
        executeCommand(federation, ADMIN, createPut("home:battery", createResourceTerms(40)));
        executeCommand(federation, AGENT, createSubmit("east:peak", "p", createShared("home:battery", 40)));
        federation.execute("west", ADMIN, createPut("west:plant", createResourceTerms(80)));
        federation.execute("west", AGENT, createSubmit("east:peak", "p", createFirm("west:plant", 80)));
        federation.runFor(REPLY_MILLIS);
        federation.pause("west", DEADLINE + 60_000);
        federation.runUntil(DEADLINE + 8_000);
        executeCommand(federation, AGENT, createResponse("home:p", EFFECT_RESPONSE_DECLINED));
        federation.runFor(5_000);
        Command.Builder deletion = Command.newBuilder();
        deletion.getDeleteResourceBuilder().setName("battery").setIfVersion(1);
        executeCommand(federation, ADMIN, deletion.build());
        federation.runUntil(DEADLINE + 120_000);

        return computeFinalChecksum(federation);
    }

    private TestFederation runPricedRounds(long seed, int roundCount, int pledgesPerRound) {
        return runPricedRounds(seed, roundCount, pledgesPerRound, /* waitsForWindowEnd= */ true);
    }

    /** The plants acknowledge, some of them late. One organization is then cut off or paused, and some plants decline. */
    private TestFederation runPricedRounds(long seed, int roundCount, int pledgesPerRound, boolean waitsForWindowEnd) {
        var random = new SplittableRandom(seed);
        TestFederation federation = createFederation(seed);
        int pledgesPerOwner = Math.ceilDiv(pledgesPerRound, ORGANIZATION_IDS.size());
        int pledgeCount = roundCount * pledgesPerOwner;
        long startOffsetMillis = DEADLINE - START + 60_000;
        executeCommands(federation, "home", OPERATOR, roundCount, index -> {
            long targetKw = 10L * random.nextInt(1, 2 * pledgesPerRound);
            return createOpen(
                    "home:r" + index,
                    createRoundTerms(targetKw)
                            .setWindow(createWindowAtOffsets(startOffsetMillis, startOffsetMillis + 120_000))
                            .setCapKw(targetKw)
                            .setMaxKw(random.nextInt(3) == 0 ? targetKw + 10L * random.nextInt(2) : 0)
                            .setStandbyKw(random.nextBoolean() ? targetKw : 0)
                            .setRequiredKw(random.nextInt(4) == 0 ? targetKw : 0)
                            .setAcknowledgeWithinMillis(
                                    List.of(0, 0, 5_000, 25_000).get(random.nextInt(4)))
                            .addAllAudience(ORGANIZATION_IDS));
        });
        federation.runFor(REPLY_MILLIS);
        int resourceCount = Math.ceilDiv(pledgeCount, 2);
        for (String id : ORGANIZATION_IDS) {
            executeCommands(
                    federation,
                    id,
                    ADMIN,
                    resourceCount,
                    index -> createPut(id + ":plant" + index, createResourceTerms(10L * random.nextInt(7, 16))));
            executeCommands(federation, id, AGENT, pledgeCount, index -> {
                String resourceId = id + ":plant" + random.nextInt(resourceCount);
                long kw = 10L * random.nextInt(1, 8);
                PledgeTerms.Builder terms =
                        random.nextInt(3) == 0 ? createShared(resourceId, kw) : createFirm(resourceId, kw);
                terms.setPricePerMwh(random.nextInt(100)).setStandby(random.nextInt(5) > 0);
                switch (random.nextInt(8)) {
                    case 0 -> terms.setMinKw(1);
                    case 1 -> terms.getConditionBuilder().setTotalAtLeastKw(kw + 10);
                    case 2 -> terms.setCondition(requirePledge("east:p" + (index - index % pledgesPerOwner)));
                    default -> {}
                }
                return createSubmit("home:r" + index / pledgesPerOwner, "p" + index, terms);
            });
        }
        federation.runUntil(DEADLINE + 3_500);
        String lateId = ORGANIZATION_IDS.get(random.nextInt(ORGANIZATION_IDS.size()));
        for (String id : ORGANIZATION_IDS) {
            if (!id.equals(lateId)) {
                acknowledgeEffects(federation, id, pledgeCount);
            }
        }
        federation.delayTimers(lateId, DEADLINE + 7_000);
        federation.runUntil(DEADLINE + random.nextInt(4_000, 7_000));
        acknowledgeEffects(federation, lateId, pledgeCount);
        federation.runFor(random.nextInt(1, 90_000));
        String cutId = ORGANIZATION_IDS.get(random.nextInt(ORGANIZATION_IDS.size()));
        if (waitsForWindowEnd) {
            federation.isolate(cutId, federation.getTimeMillis() + random.nextInt(1_000, 60_000));
        }
        for (String id : ORGANIZATION_IDS) {
            executeCommands(
                    federation,
                    id,
                    AGENT,
                    Math.ceilDiv(pledgeCount, 6),
                    _ -> createResponse(id + ":p" + random.nextInt(pledgeCount), EFFECT_RESPONSE_DECLINED));
        }
        federation.runFor(waitsForWindowEnd ? HOUR : REPLY_MILLIS);
        return federation;
    }

    private static void acknowledgeEffects(TestFederation federation, String organizationId, int pledgeCount) {
        executeCommands(
                federation,
                organizationId,
                AGENT,
                pledgeCount,
                index -> createResponse(organizationId + ":p" + index, EFFECT_RESPONSE_ACKNOWLEDGED));
    }

    private TestFederation createFederation(long seed) {
        return new TestFederation(seed, rules, ORGANIZATION_IDS.toArray(String[]::new));
    }

    private static Command createRegistration(Caller holder, long expiresAtMillis) {
        return Command.newBuilder()
                .setRegisterToken(RegisterToken.newBuilder()
                        .setHolder(holder)
                        .setSecretHash(Hashes.sha256(holder.toByteString()))
                        .setExpiresAtMillis(expiresAtMillis))
                .build();
    }

    /** A refusal may not be logged, so the checksum also covers its code. */
    static void executeCommand(TestFederation federation, Caller caller, Command command) {
        int errorCode = getRefusal(federation.execute("home", caller, command)).getCodeValue();
        federation.getOrganization("home").outputChecksum.update(errorCode);
    }

    static void executeCommands(
            TestFederation federation,
            String organizationId,
            Caller caller,
            int count,
            IntFunction<Command> createCommand) {
        federation.executeCommands(
                organizationId,
                caller,
                IntStream.range(0, count).mapToObj(createCommand).toList());
    }

    static long computeFinalChecksum(TestFederation federation) {
        federation.storeCheckpoints();
        long checksum = 0;
        for (TestOrganization organization : federation.getOrganizations()) {
            checksum = 31 * checksum + organization.outputChecksum.getValue();
        }
        return checksum;
    }
}
