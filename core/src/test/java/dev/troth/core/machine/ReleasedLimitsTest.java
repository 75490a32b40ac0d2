package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createCaller;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.Organization;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Extends {@link ReleasedOutputTest} to the limits and refusals of rules version 3 that its random workloads do not reach.
 * Release 0.3.0 computed the expected checksums.
 */
class ReleasedLimitsTest {
    private static final List<String> ORGANIZATION_IDS = List.of("east", "home", "west");
    private static final long REPLY_MILLIS = 100;

    private TestFederation federation = createFederation(Rules.VERSION_3);

    /** Reaches RECENT_TIMERS, STALL_BLOCKS and THROTTLED_TIMERS. */
    @Test
    void matchesDuringATimerBacklog() {
        int roundCount = 2_000;
        SplittableRandom random = new SplittableRandom(1);
        executeCommands(
                "home",
                OPERATOR,
                roundCount,
                index -> createOpen(
                        "home:r" + index,
                        createRoundTerms(random.nextInt(1, 12))
                                .addAllAudience(ORGANIZATION_IDS)
                                .setDeadlineMillis(DEADLINE + (index % 10 == 0 ? 50 * random.nextInt(-2, 12) : 0))));
        federation.runFor(REPLY_MILLIS);
        for (String id : ORGANIZATION_IDS) {
            executeCommands(id, ADMIN, 200, index -> createPut(id + ":plant" + index, createResourceTerms(50)));
            executeCommands(id, AGENT, roundCount, index -> {
                String resourceId = id + ":plant" + random.nextInt(200);
                int kw = random.nextInt(1, 9);
                PledgeTerms.Builder terms =
                        random.nextInt(4) == 0 ? createShared(resourceId, kw) : createFirm(resourceId, kw);
                terms.getConditionBuilder().setTotalAtLeastKw(random.nextInt(1, 12));
                return createSubmit("home:r" + index, "p" + index, terms);
            });
        }
        federation.runUntil(DEADLINE - 500);
        federation.delayTimers("home", DEADLINE + 2_000);
        federation.getOrganization("home").blockCustomizer =
                block -> block.setBehindStall(random.nextInt(4) == 0).setThrottlesTimers(random.nextInt(5) > 0);
        while (federation.getTimeMillis() < DEADLINE + 2_000) {
            federation.runFor(50);
            executeCommands(
                    "home",
                    AGENT,
                    10,
                    _ -> createResponse("home:p" + random.nextInt(roundCount), EFFECT_RESPONSE_DECLINED));
        }
        federation.runFor(5_000);

        assertChecksum(3851013306218L);
    }

    /** Reaches ROUND_BUDGET_RESERVE. With 64 organizations, a home's limit holds 52,428 of these rounds. */
    @Test
    void matchesAtTheLimitOfRounds() {
        executeCommands("home", ADMIN, 60, ReleasedLimitsTest::createAdmission);
        RoundTerms.Builder terms = createRoundTerms(1).addAudience("home");
        executeCommands("home", OPERATOR, 52_000, index -> createOpen("home:r" + index, terms));
        executeCommands("home", ADMIN, 1_000, index -> createOpen("home:reserved" + index, terms));

        assertChecksum(3564560640948L);
    }

    /** Reaches RETIRED_ROW_BUDGET. Each round has one page of 4.7 MB. */
    @Test
    void matchesAtTheLimitOfRetiredRows() {
        String resourceId = "home:" + "r".repeat(64);
        putResource(resourceId, 10_000);
        PledgeTerms.Builder terms = createFirm(resourceId, 1);
        terms.getConditionBuilder()
                .getAnyOfBuilder()
                .addAllConditions(Collections.nCopies(
                        1_023,
                        Condition.newBuilder().setRequiresResource(resourceId).build()));
        for (String name : IntStream.range(0, 9).mapToObj(index -> "r" + index).toList()) {
            federation.execute(
                    "home",
                    OPERATOR,
                    createOpen("home:" + name, createRoundTerms(1).addAudience("home")));
            executeCommands("home", AGENT, 64, index -> createSubmit("home:" + name, name + "-" + index, terms));
        }
        federation.runUntil(DEADLINE);
        federation.storeCheckpoints();
        executeCommands(
                "home", AGENT, 9, index -> createResponse("home:r" + index + "-0", EFFECT_RESPONSE_ACKNOWLEDGED));

        assertChecksum(162768762189L);
    }

    /** Reaches BOUNDED_VOTE_BYTES. */
    @Test
    void matchesAtTheLimitOfVoteBytes() {
        int pledgeCount = 61_000;
        String takingRoundId = "east:" + "t".repeat(64);
        putResource("east:fleet", pledgeCount);
        federation.openRound("home:peak", createRoundTerms(1));
        federation.openRound(takingRoundId, createRoundTerms(1).setDeadlineMillis(DEADLINE - 5_000));
        federation.runFor(REPLY_MILLIS);
        federation.execute("east", AGENT, createSubmit(takingRoundId, "all", createShared("east:fleet", pledgeCount)));
        executeCommands(
                "east",
                AGENT,
                pledgeCount,
                index -> createSubmit("home:peak", "p" + index, createShared("east:fleet", 1)));
        federation.runUntil(DEADLINE + 500);

        assertChecksum(3325220116458L);
    }

    /** Reaches PERMISSION_BEFORE_STATE. The pledges are committed, left out by the cap, and refused. */
    @Test
    void matchesOnCommandsForAnotherAgentsPledges() {
        putResource("home:plant", 25);
        federation.openRound("home:peak", createRoundTerms(10).setCapKw(10));
        executeCommands(
                "home", AGENT, 3, index -> createSubmit("home:peak", "p" + index, createFirm("home:plant", 10)));
        federation.runUntil(DEADLINE + 1_000);
        for (String name : List.of("p0", "p1", "p2")) {
            for (Command command : List.of(
                    createResponse("home:" + name, EFFECT_RESPONSE_ACKNOWLEDGED),
                    createResponse("home:" + name, EFFECT_RESPONSE_DECLINED),
                    createWithdraw("home:peak", name),
                    createWithdraw("home:other", name))) {
                // The feature changes only refusals that are not logged.
                ApiError refusal =
                        getRefusal(federation.execute("home", createCaller("other", Role.ROLE_AGENT), command));
                federation.getOrganization("home").outputChecksum.update(refusal.getCodeValue());
            }
        }

        assertChecksum(1794967564925L);
    }

    /** Reaches AUTHENTICATED_ADMISSIONS. */
    @Test
    void matchesOnAnAdmissionByARevokedToken() {
        Caller revoked = createCaller("admin-2", Role.ROLE_ADMIN);
        RegisterToken.Builder registration =
                RegisterToken.newBuilder().setHolder(revoked).setSecretHash(Hashes.sha256(revoked.toByteString()));
        federation.execute(
                "home",
                ADMIN,
                Command.newBuilder().setRegisterToken(registration).build());
        federation.execute("home", revoked, createAdmission(0));
        federation.execute(
                "home",
                ADMIN,
                Command.newBuilder()
                        .setRevokeToken(RevokeTokenRequest.newBuilder().setName("admin-2"))
                        .build());
        federation.execute("home", revoked, createAdmission(1));

        assertChecksum(3612416472479L);
    }

    /** Reaches DISCARDED_ENERGY_OVERDRAWS. */
    @Test
    void matchesInABudgetWhoseEnergyVersion1Discarded() {
        federation = createFederation(Rules.VERSION_1);
        putResource("east:battery", 40);
        federation.openRound("home:discarded", createRoundTerms(1));
        federation.runFor(REPLY_MILLIS);
        federation.execute("east", AGENT, createSubmit("home:discarded", "discarded", createFirm("east:battery", 40)));
        federation.runUntil(START + 3 * HOUR);
        federation.storeCheckpoints();
        federation.execute(
                "east",
                ADMIN,
                createPut(
                        "east:battery",
                        createResourceTerms(40)
                                .addEnergyBudgets(createBudget(createWindow(0, 24), 60))
                                .addEnergyBudgets(createBudget(createWindow(24, 48), 50))));
        for (int startHour : List.of(5, 25)) {
            String roundId = "home:r" + startHour;
            federation.openRound(
                    roundId,
                    createRoundTerms(1)
                            .setWindow(createWindow(startHour, startHour + 1))
                            .setDeadlineMillis(DEADLINE + 3 * HOUR));
            federation.runFor(REPLY_MILLIS);
            federation.execute("east", AGENT, createSubmit(roundId, "p" + startHour, createShared("east:battery", 40)));
        }
        federation.getOrganization("east").rules = Rules.VERSION_3;
        federation.runFor(60_000);

        assertChecksum(3761098935830L);
    }

    private static TestFederation createFederation(Rules rules) {
        return new TestFederation(1, rules, ORGANIZATION_IDS.toArray(String[]::new));
    }

    private static Command createAdmission(int organizationIndex) {
        SplittableRandom random = new SplittableRandom(organizationIndex);
        Organization.Builder organization = Organization.newBuilder().setId("added-" + organizationIndex);
        for (int index = 1; index <= 3; index++) {
            String host = "replica-" + index + "." + organization.getId() + ".test";
            organization
                    .getKeySetBuilder()
                    .addMembersBuilder()
                    .setId("replica-" + index)
                    .setPublicKey(SigningKey.generate(random).getPublicKey())
                    .setPeerAddress(host + ":1")
                    .setUrl("https://" + host + ":2");
        }
        return Command.newBuilder().setAddOrganization(organization).build();
    }

    private void putResource(String resourceId, long capacityKw) {
        federation.execute(
                federation.getOwner(resourceId).id, ADMIN, createPut(resourceId, createResourceTerms(capacityKw)));
    }

    private void executeCommands(String organizationId, Caller caller, int count, IntFunction<Command> createCommand) {
        federation.executeCommands(
                organizationId,
                caller,
                IntStream.range(0, count).mapToObj(createCommand).toList());
    }

    private void assertChecksum(long expected) {
        long checksum = 0;
        for (TestOrganization organization : federation.getOrganizations()) {
            organization.executeBlock(federation.getTimeMillis(), List.of(), List.of(), /* checkpoint= */ true);
            checksum = 31 * checksum + organization.outputChecksum.getValue();
        }
        assertThat(checksum).isEqualTo(expected);
    }
}
