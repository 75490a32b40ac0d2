package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createStep;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Defaults;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CeilingTest extends ResourceScenario {
    private static final Window TODAY = createWindow(0, 24);

    CeilingTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT);
    }

    @Test
    void letsAnAgentLowerAndRestoreItsCapacityButNotRaiseIt() {
        putAccepted(ADMIN, createTerms());
        commitPower(createWindow(1, 2), 40);

        ApiError refusal = tryPut(AGENT, createResourceTerms(80));

        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_PERMISSION_DENIED);
        assertThat(refusal.getMessage()).contains("capacity_kw=80 is above the ceiling's 40");
        assertThat(tryCommit(createWindow(1, 2), 1).getCode()).isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        putAccepted(AGENT, createResourceTerms(10).addSchedule(createStep(createWindow(1, 2), 40)));
        assertThat(getResource(BATTERY).getCeiling().getCapacityKw()).isEqualTo(40);
        assertThat(tryCommit(createWindow(2, 3), 11).getMessage()).contains("10 kW is free");
        putAccepted(AGENT, createTerms());
        assertThat(getResource(BATTERY).hasCeiling()).isFalse();
        commitPower(createWindow(2, 3), 40);
    }

    @Test
    void comparesRandomSchedulesAtEveryInstant() {
        SplittableRandom random = new SplittableRandom(1);
        int acceptedCount = 0;
        for (int step = 0; step < 400; step++) {
            ResourceTerms.Builder ceiling = drawSchedule(random, 2, 6);
            ResourceTerms.Builder own = drawSchedule(random, 1, 4);
            putAccepted(ADMIN, ceiling);
            boolean isWithin = IntStream.range(-1, 8)
                    .mapToObj(hour -> createWindowAtOffsets(hour * HOUR, hour * HOUR + 1))
                    .allMatch(instant -> Promises.getCapacityKw(own.build(), instant)
                            <= Promises.getCapacityKw(ceiling.build(), instant));

            assertThat(tryPut(AGENT, own).getMessage().isEmpty()).isEqualTo(isWithin);
            acceptedCount += isWithin ? 1 : 0;
        }
        assertThat(acceptedCount).isBetween(50, 350);
    }

    @Test
    void refusesToDropOrRaiseABudget() {
        putAccepted(ADMIN, createTerms(createBudget(TODAY, 100)));

        assertThat(tryPut(AGENT, createTerms()).getMessage()).contains("omits the ceiling's budget");
        assertThat(tryPut(AGENT, createTerms(createBudget(createWindow(24, 48), 100)))
                        .getMessage())
                .contains("omits the ceiling's budget");
        assertThat(tryPut(AGENT, createTerms(createBudget(TODAY, 101))).getMessage())
                .contains("energy_kwh=101", "above the ceiling's 100");
        putAccepted(AGENT, createTerms(createBudget(TODAY, 30)));
        assertThat(listRemainingKwh()).containsExactly(30L);
        putAccepted(AGENT, createTerms(createBudget(TODAY, 100)));
        federation.runUntil(START + 24 * HOUR);
        putAccepted(AGENT, createTerms());
    }

    @Test
    void enforcesTheCeilingsBudgetOverSplitPeriods() {
        putAccepted(ADMIN, createTerms(createBudget(TODAY, 100)));
        putAccepted(
                AGENT, createTerms(createBudget(createWindow(0, 12), 100), createBudget(createWindow(12, 24), 100)));

        commitPower(createWindow(1, 3), 40);

        assertThat(listRemainingKwh()).containsExactly(20L, 100L, 20L);
        assertThat(tryCommit(createWindow(13, 14), 21).getMessage()).contains("20 kW is free");
    }

    @Test
    void enforcesItWhenTheAgentMovesSpentEnergyToALaterPeriod() {
        putAccepted(ADMIN, createTerms(createBudget(TODAY, 100)));
        putAccepted(AGENT, createTerms(createBudget(createWindow(0, 12), 100), createBudget(createWindow(12, 24), 0)));
        commitPower(createWindow(1, 3), 40);
        federation.runUntil(START + 12 * HOUR);

        putAccepted(AGENT, createTerms(createBudget(createWindow(12, 36), 500)));

        assertThat(tryCommit(createWindow(13, 14), 21).getMessage()).contains("20 kW is free");
        commitPower(createWindow(24, 30), 40);
    }

    @Test
    void locksTheCeilingsEnergyForOnlyOneOfTwoSplitPeriods() {
        putAccepted(ADMIN, createTerms(createBudget(TODAY, 100)));
        putAccepted(
                AGENT, createTerms(createBudget(createWindow(0, 12), 100), createBudget(createWindow(12, 24), 100)));
        openRound("home:morning", createRoundTerms(10).setWindow(createWindow(1, 3)));
        openRound("home:night", createRoundTerms(10).setWindow(createWindow(21, 23)));
        submitAccepted("home:morning", "first", createShared(BATTERY, 40));
        submitAccepted("home:night", "second", createShared(BATTERY, 40));

        federation.runUntil(DEADLINE + 500);

        assertThat(getPledge("east:first").getCommittedKw()).isEqualTo(40);
        assertThat(getPledge("east:second").getTakenByList()).containsExactly("home:morning");
    }

    @Test
    void keepsTheAgentsLimitsOnlyIfTheAdminChangesSomethingElse() {
        putAccepted(ADMIN, createTerms());
        putAccepted(AGENT, createResourceTerms(10));

        putAccepted(ADMIN, createTerms().setZone("north"));
        assertThat(getResource(BATTERY).getTerms())
                .isEqualTo(
                        Defaults.apply(createResourceTerms(10).setZone("north").build()));
        assertThat(getResource(BATTERY).getCeiling())
                .isEqualTo(Defaults.apply(createTerms().setZone("north").build()));

        putAccepted(ADMIN, createTerms().setZone("north"));
        assertThat(getResource(BATTERY).getTerms().getCapacityKw()).isEqualTo(40);
        putAccepted(AGENT, createResourceTerms(10).setZone("north"));
        putAccepted(ADMIN, createResourceTerms(10).setZone("north"));
        assertThat(getResource(BATTERY).hasCeiling()).isFalse();
        assertThat(tryPut(AGENT, createResourceTerms(11).setZone("north")).getCode())
                .isEqualTo(ERROR_CODE_PERMISSION_DENIED);
    }

    @Test
    void ignoresARepeatedCreationAfterTheAgentsPut() {
        Command.Builder creation = createPut(BATTERY, createTerms()).toBuilder();
        creation.getPutResourceBuilder().setIfVersion(0);
        federation.execute("east", ADMIN, creation.build());
        putAccepted(AGENT, createResourceTerms(10));

        CommandResult result = federation.execute("east", ADMIN, creation.build());

        assertThat(((CommandResult.OfResource) result).resource().getVersion()).isEqualTo(2);
        assertThat(getResource(BATTERY).getTerms().getCapacityKw()).isEqualTo(10);
    }

    @Test
    void refusesAStalePutOfTheCeilingUnlessItRepeatsTheAdminsLastPut() {
        putAccepted(ADMIN, createResourceTerms(100));
        putAccepted(AGENT, createResourceTerms(10));
        assertThat(putAtVersion(1, 100).getCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_STATE);

        assertThat(putAtVersion(2, 100).getMessage()).isEmpty();
        assertThat(putAtVersion(1, 100).getMessage()).as("equal terms").isEmpty();
        putAccepted(AGENT, createResourceTerms(20));
        putAccepted(AGENT, createResourceTerms(5));
        federation.storeCheckpoints();

        assertThat(putAtVersion(2, 100).getMessage()).as("a repeat").isEmpty();
        assertThat(List.of(putAtVersion(0, 100), putAtVersion(3, 100), putAtVersion(4, 100), putAtVersion(2, 99)))
                .extracting(ApiError::getCode)
                .containsOnly(ErrorCode.ERROR_CODE_INVALID_STATE);
        assertThat(getResource(BATTERY).getTerms().getCapacityKw()).isEqualTo(5);
    }

    @Test
    void checksAPutWithoutApplyingIt() {
        putAccepted(ADMIN, createTerms());
        commitPower(createWindow(1, 2), 30);

        assertThat(checkPut(AGENT, 41).getCode()).isEqualTo(ERROR_CODE_PERMISSION_DENIED);
        assertThat(checkPut(ADMIN, 29).getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        assertThat(checkPut(AGENT, 30)).isNull();
        assertThat(getResource(BATTERY).getVersion()).isOne();
    }

    @Test
    void takesTheTermsAtActivationAsTheCeiling() {
        TestFederation upgraded = new TestFederation(1, Rules.VERSION_1, "east");
        upgraded.execute("east", ADMIN, createPut(BATTERY, createTerms()));
        assertThat(upgraded.execute("east", AGENT, createPut(BATTERY, createResourceTerms(50))))
                .isInstanceOf(CommandResult.OfResource.class);

        upgraded.getOrganization("east").rules = Rules.VERSION_2;

        assertThat(getRefusal(upgraded.execute("east", AGENT, createPut(BATTERY, createResourceTerms(51))))
                        .getMessage())
                .contains("ceiling's 50");
    }

    private ApiError putAtVersion(long ifVersion, long capacityKw) {
        Command.Builder put = createPut(BATTERY, createResourceTerms(capacityKw)).toBuilder();
        put.getPutResourceBuilder().setIfVersion(ifVersion);
        return getRefusal(federation.execute("east", ADMIN, put.build()));
    }

    private ApiError checkPut(Caller caller, long capacityKw) {
        PutResourceRequest request = PutResourceRequest.newBuilder()
                .setName("battery")
                .setTerms(Defaults.apply(createResourceTerms(capacityKw).build()))
                .build();
        return federation.getOrganization("east").query(queries -> queries.checkPutResource(caller, request, 0));
    }

    private static ResourceTerms.Builder drawSchedule(SplittableRandom random, int minKw, int boundKw) {
        ResourceTerms.Builder terms = createResourceTerms(random.nextInt(minKw, boundKw));
        for (int hour = random.nextInt(4); hour < 6; hour += random.nextInt(3)) {
            int endHour = hour + random.nextInt(1, 3);
            terms.addSchedule(createStep(createWindow(hour, endHour), random.nextInt(minKw, boundKw)));
            hour = endHour;
        }
        return terms;
    }
}
