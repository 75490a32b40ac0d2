package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCaller;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createStep;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_TOO_LARGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ApiError;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test also compares a replica that restarts, and so rebuilds every charge, with one that does not. */
class EscrowLimitsTest extends ResourceScenario {
    private static final int MAX_WINDOW_COUNT = 30;
    private static final int MAX_SHARED_WINDOW_COUNT = 20;

    EscrowLimitsTest() {
        super(
                Rules.NEWEST,
                new EscrowLimits(
                        20_000,
                        100_000,
                        64_000,
                        MAX_WINDOW_COUNT,
                        MAX_SHARED_WINDOW_COUNT,
                        40,
                        150,
                        256,
                        32,
                        64 << 20));
    }

    @BeforeEach
    void putBattery() {
        putAccepted(ADMIN, createResourceTerms(1_000));
    }

    @Test
    void refusesTermsBeyondTheOrganizationsLimitUntilOthersShrink() {
        putAccepted(ADMIN, createSchedule(1_000, 53));

        ApiError refusal = getRefusal(putResource("east:other", createTerms()));

        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_TOO_LARGE);
        assertThat(refusal.getMessage()).contains("terms of resource east:other need", "of at most 20000");
        assertThat(federation.getOrganization("east").<Boolean>query(queries -> queries.hasResource("east:other")))
                .isFalse();
        assertThat(tryPut(AGENT, createSchedule(999, 53)).getCode())
                .as("the agent's terms are kept beside the ceiling")
                .isEqualTo(ERROR_CODE_TOO_LARGE);
        putAccepted(ADMIN, createSchedule(999, 53));
        putAccepted(ADMIN, createSchedule(999, 1));
        putResources(40, "east:other");
    }

    @Test
    void chargesEachSubjectThatHasPledged() {
        putAccepted(ADMIN, createSchedule(1_000, 52));
        String roundId = openRound(createWindow(1, 2), HOUR);

        List<ErrorCode> codes = IntStream.range(0, 6)
                .mapToObj(index -> getRefusal(federation.execute(
                                "east",
                                createCaller("admin-" + index % 5, Role.ROLE_ADMIN),
                                createSubmit(roundId, "p" + index, createFirm(BATTERY, 1))))
                        .getCode())
                .toList();

        assertThat(codes.get(4)).isEqualTo(ERROR_CODE_TOO_LARGE);
        assertThat(codes).containsOnlyOnce(ERROR_CODE_TOO_LARGE);
    }

    @Test
    void refusesPledgesWithoutBindingTheirNamesUntilARoundEnds() {
        String fullId = openRound(createWindow(1, 2), HOUR);
        String laterId = openRound(createWindow(2, 3), HOUR);
        int acceptedCount = fillRound(fullId, "plain", createFirm(BATTERY, 1));
        federation.storeCheckpoints();

        ApiError refusal = getRefusal(submitPledge(laterId, "later", createFirm(BATTERY, 1)));

        assertThat(acceptedCount).isBetween(200, 260);
        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_OVERLOADED);
        assertThat(refusal.getMessage()).contains("100000 bytes");
        assertThat(getRefusal(submitPledge(fullId, "plain0", createFirm(BATTERY, 1)))
                        .getMessage())
                .as("a retry")
                .isEmpty();
        federation.execute("home", OPERATOR, createCancel(fullId));
        // The holds of so many pledges end in a later block.
        federation.runFor(1_000);
        assertThat(fillRound(laterId, "again", createFirm(BATTERY, 1))).isEqualTo(acceptedCount);
    }

    @Test
    void leavesTheLastMemoryToSubjectsWithoutManyCommitments() {
        federation.getOrganization("east").maxChargedBytes = 80_000;
        int deviceCount = 12;
        IntStream.range(0, deviceCount).forEach(device -> putResources(10, "east:d" + device));
        ApiError refusal = ApiError.getDefaultInstance();
        for (int hour = 1; hour <= MAX_WINDOW_COUNT; hour++) {
            String roundId = openRound(createWindow(hour, hour + 1), 2_000L * hour);
            for (int device = 0; device < deviceCount; device++) {
                refusal = getRefusal(submitPledge(roundId, hour + "-" + device, createFirm("east:d" + device, 1)));
            }
            federation.runUntil(Requests.START + 2_000L * hour + 1_000);
        }
        federation.storeCheckpoints();
        String emergencyId = openRound(createWindow(1, 2), HOUR);

        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_OVERLOADED);
        assertThat(getRefusal(federation.execute("east", ADMIN, createSubmit(emergencyId, "p", createFirm(BATTERY, 1))))
                        .getMessage())
                .isEmpty();
    }

    @Test
    void followsTheLastLoggedLimit() {
        String roundId = openRound(createWindow(1, 2), HOUR);
        int defaultCount = fillRound(roundId, "first", createFirm(BATTERY, 1));

        federation.getOrganization("east").pledgeMemoryGib = 2;
        submitAccepted(roundId, "raised", createFirm(BATTERY, 1));
        federation.getOrganization("east").pledgeMemoryGib = 0;
        federation.storeCheckpoints();
        submitAccepted(roundId, "kept", createFirm(BATTERY, 1));
        assertThat(getRefusal(putResource("east:other", createSchedule(1_000, 100)))
                        .getMessage())
                .isEmpty();
        federation.getOrganization("east").pledgeMemoryGib = 1;

        assertThat(defaultCount).isBetween(200, 260);
        assertThat(getRefusal(submitPledge(roundId, "lowered", createFirm(BATTERY, 1)))
                        .getCode())
                .isEqualTo(ERROR_CODE_OVERLOADED);
    }

    @Test
    void chargesAPledgeForItsCondition() {
        PledgeTerms.Builder terms = createFirm(BATTERY, 1);
        for (int index = 0; index < 200; index++) {
            terms.getConditionBuilder()
                    .getAllOfBuilder()
                    .addConditions(Requests.requirePledge("west:" + "p".repeat(40) + index));
        }

        assertThat(fillRound(openRound(createWindow(1, 2), HOUR), "large", terms))
                .isEqualTo(5);
    }

    @Test
    void boundsOneResourcesWindowsUntilTheyArePruned() {
        for (int hour = 1; hour <= MAX_WINDOW_COUNT; hour++) {
            commitPower(createWindow(hour, hour + 1), 1);
        }

        assertThat(tryCommit(createWindow(40, 41), 1).getMessage()).contains("30 different windows");
        commitPower(createWindow(2, 3), 1);
        federation.runUntil(START + 3 * HOUR);
        commitPower(createWindow(40, 41), 1);
    }

    @Test
    void boundsOneResourcesSharedWindows() {
        pledgeOverlappingWindows();

        assertThat(tryCommit(createWindow(1, 100), createShared(BATTERY, 1)).getMessage())
                .contains("shared pledges in 20 different windows");
        commitPower(createWindow(1, 100), 1);
    }

    @Test
    void boundsOneResourcesSharedPledges() {
        assertThat(fillRound(openRound(createWindow(1, 2), HOUR), "shared", createShared(BATTERY, 1)))
                .isEqualTo(40);
        commitPower(createWindow(1, 2), 1);
    }

    @Test
    void defersCostlyCommandsToALaterBlockButNoOthers() {
        putResources(40, "east:other");
        pledgeOverlappingWindows();
        String roundId = openRound(createWindow(1, 2), HOUR);
        List<Command> commands = new ArrayList<>();
        IntStream.range(0, 4)
                .forEach(index -> commands.add(createSubmit(roundId, "firm" + index, createFirm(BATTERY, 1))));
        commands.add(createPut(BATTERY, createResourceTerms(999)));
        commands.add(createSubmit(roundId, "other", createFirm("east:other", 1)));
        commands.add(createSubmit(roundId, "shared", createShared(BATTERY, 1)));

        assertThat(executeCommands(commands)).containsExactly(false, false, false, true, true, false, false);
        assertThat(executeCommands(commands)).containsOnly(false);
    }

    @Test
    void appliesNoLimitUnderVersion1() {
        TestFederation released = new TestFederation(
                1, Rules.VERSION_1, new EscrowLimits(1, 1, 0, 0, 0, 0, 0, 256, 32, 64 << 20), "east");

        released.execute("east", ADMIN, createPut(BATTERY, createTerms()));
        released.execute("east", OPERATOR, createOpen("east:round", createRoundTerms(1)));

        assertThat(getRefusal(released.execute("east", AGENT, createSubmit("east:round", "p", createFirm(BATTERY, 1))))
                        .getMessage())
                .isEmpty();
    }

    /** Returns, for each command, whether it was refused as OVERLOADED. */
    private List<Boolean> executeCommands(List<Command> commands) {
        return federation.executeCommands("east", AGENT, commands).results().getFirst().stream()
                .map(result -> getRefusal(result).getCode() == ERROR_CODE_OVERLOADED)
                .toList();
    }

    private void pledgeOverlappingWindows() {
        for (int index = 0; index < MAX_SHARED_WINDOW_COUNT; index++) {
            submitAccepted(openRound(createWindow(1, 2 + index), HOUR), "shared" + index, createShared(BATTERY, 1));
        }
    }

    /** Pledges until the limit is reached, and returns the number that were accepted. */
    private int fillRound(String roundId, String prefix, PledgeTerms.Builder terms) {
        List<Boolean> refusals = executeCommands(IntStream.range(0, 300)
                .mapToObj(index -> createSubmit(roundId, prefix + index, terms))
                .toList());
        federation.runFor(REPLY_MILLIS);
        return refusals.indexOf(true);
    }

    private static ResourceTerms.Builder createSchedule(long capacityKw, int stepCount) {
        ResourceTerms.Builder terms = createResourceTerms(capacityKw);
        IntStream.range(0, stepCount).forEach(hour -> terms.addSchedule(createStep(createWindow(hour, hour + 1), 100)));
        return terms;
    }
}
