package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.Command;
import dev.troth.proto.EndLeases;
import dev.troth.proto.Escrow;
import dev.troth.proto.Event;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.ListMetersResponse;
import dev.troth.proto.RegistryCommand;
import dev.troth.proto.ReleaseMetersRequest;
import dev.troth.protocol.Identifiers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MeterLeaseTest extends RegistryScenario {
    @BeforeEach
    void adoptEverywhere() {
        adoptRegistrar(createRegistrar(REGISTRAR), REGISTRAR, "home", "east", "west");
        putResources(40, "east:plant", "west:plant", "east:copy");
    }

    @Test
    void plantAtTwoUtilitiesCountsOnce() {
        assertThat(leaseMeters("east:plant", 0, 0, "m1").getMessage()).isEmpty();
        ApiError conflict = leaseMeters("west:plant", 0, 0, "m0", "m1");
        assertThat(conflict.getCode()).isEqualTo(ERROR_CODE_ID_CONFLICT);
        assertThat(conflict.getMessage()).startsWith("meter m1 is leased to resource east:plant from 2027-");
        assertThat(leaseMeters("east:copy", 0, 0, "m1")).isEqualTo(conflict);
        assertThat(listMeterIds("west:plant")).isEmpty();

        openRound("home:r", createRoundTerms(80));
        submitAccepted("home:r", "p", createFirm("east:plant", 40));
        assertThat(getRefusal(submitPledge("home:r", "p", createFirm("west:plant", 40)))
                        .getMessage())
                .startsWith("the round takes only registered resources");
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound("home:r").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
        assertThat(getRound("home:r").getTerms().hasRegisteredOnly()).isFalse();
    }

    @Test
    void roundCanAcceptUnregisteredResourcesButNoPledgeOutsideALease() {
        leaseMeters("east:plant", 0, START + 2 * HOUR, "m1");
        leaseMeters("east:plant", START + 2 * HOUR, START + 3 * HOUR, "m2");
        List<String> audience = List.of("east", "west");
        openRound(
                "home:in",
                createRoundTerms(1)
                        .setWindow(createWindow(1, 3))
                        .setRegisteredOnly(false)
                        .addAllAudience(audience));
        openRound(
                "home:out",
                createRoundTerms(1)
                        .setWindow(createWindow(2, 4))
                        .setRegisteredOnly(false)
                        .addAllAudience(audience));

        submitAccepted("home:in", "a", createFirm("west:plant", 1));
        submitAccepted("home:in", "a", createFirm("east:plant", 1));
        assertThat(getRefusal(submitPledge("home:out", "b", createFirm("east:plant", 1)))
                        .getMessage())
                .contains("has no leased meter at " + Instant.ofEpochMilli(START + 3 * HOUR));
    }

    @ParameterizedTest
    @EnumSource(names = {"ESCROW_FIRM", "ESCROW_SHARED"})
    void meterMovesOnlyAfterTheLastHoldOrCommitment(Escrow escrow) {
        leaseMeters("east:plant", 0, 0, "m1");
        openRound("home:r", createRoundTerms(40).setWindow(createWindow(1, 2)));
        submitAccepted("home:r", "p", createFirm("east:plant", 40).setEscrow(escrow));
        String advice = "release them at " + Instant.ofEpochMilli(START + 2 * HOUR);
        assertThat(releaseMeters("east:plant", 0, "m1").getMessage()).endsWith(advice);
        federation.runUntil(DEADLINE + 1_000);
        assertThat(releaseMeters("east:plant", START + 2 * HOUR - 1, "m1").getMessage())
                .endsWith(advice);

        federation.isolate("east", federation.getTimeMillis() + 5_000);
        assertThat(releaseMeters("east:plant", START + 2 * HOUR, "m1").getMessage())
                .isEmpty();
        assertThat(leaseMeters("west:plant", START + 2 * HOUR, 0, "m1").getCode())
                .isEqualTo(ERROR_CODE_ID_CONFLICT);
        federation.runFor(6_000);

        assertThat(leaseMeters("west:plant", 0, 0, "m1").getMessage())
                .endsWith("until " + Instant.ofEpochMilli(START + 2 * HOUR));
        assertThat(leaseMeters("west:plant", START + 2 * HOUR, 0, "m1").getMessage())
                .isEmpty();
        assertThat(releaseMeters("east:plant", START + 2 * HOUR, "m1").getMessage())
                .isEmpty();
    }

    @Test
    void resourceThatKeepsOtherMetersLowersItsCapacityFirst() {
        leaseMeters("east:plant", 0, 0, "m1", "m2");
        assertThat(releaseMeters("east:plant", START + HOUR, "m1", 25).getMessage())
                .contains("keeps other meters, and a capacity of up to 40 kW");

        putResource("east:plant", createResourceTerms(25).addSchedule(Requests.createStep(createWindow(0, 1), 40)));

        assertThat(releaseMeters("east:plant", START + HOUR - 1, "m1", 25).getCode())
                .isEqualTo(ERROR_CODE_INVALID_STATE);
        assertThat(releaseMeters("east:plant", START + HOUR, "m1", 25).getMessage())
                .isEmpty();
        assertThat(releaseMeters("east:plant", START + HOUR, "m2", 0).getMessage())
                .isEmpty();
    }

    @Test
    void meterMovesOnlyAtTheBoundaryOfAnEnergyBudget() {
        putResource("east:battery", createResourceTerms(10).addEnergyBudgets(createBudget(createWindow(0, 24), 10)));
        leaseMeters("east:battery", 0, 0, "m1");

        assertThat(releaseMeters("east:battery", START + HOUR, "m1").getMessage())
                .endsWith("release them at " + Instant.ofEpochMilli(START + 24 * HOUR));
    }

    @Test
    void releaseWaitsForAPendingLeaseOfItsMeter() {
        leaseMeters("east:plant", 0, START + 2 * HOUR, "m1");
        federation.isolate("east", federation.getTimeMillis() + 1_000);
        RegistryCommand.Builder lease = createLease("east:plant", 0, 0, List.of("m1"));
        long number = ((CommandResult.OfMeters) execute("east", lease)).pendingNumber();

        assertThat(((CommandResult.OfMeters) execute("east", lease)).pendingNumber())
                .isEqualTo(number);
        assertThat(releaseMeters("east:plant", START + HOUR, "m1").getRetryable())
                .isTrue();
    }

    @Test
    void roundsClearWhileTheRegistrarIsDown() {
        leaseMeters("east:plant", 0, 0, "m1");
        federation.pause(REGISTRAR, Long.MAX_VALUE);
        execute("east", createLease("east:plant", 0, 0, List.of("m2")));

        openRound("home:r", createRoundTerms(40));
        submitAccepted("home:r", "p", createFirm("east:plant", 40));
        federation.runUntil(DEADLINE + REPLY_MILLIS);

        assertThat(listEffects("east")).hasSize(1);
        assertThat(leaseMeters("east:plant", 0, 0, "m1").getMessage()).isEmpty();
    }

    @Test
    void leasesOfARetiredMemberLastUntilTheGovernanceEndsThem() {
        leaseMeters("east:plant", 0, 0, "m1");
        EndLeases.Builder end = EndLeases.newBuilder().setOrganizationId("east").setAtMillis(START + HOUR);
        assertThat(submitChange(signChange(createNextChange().setEndLeases(end), 0, 1))
                        .getMessage())
                .startsWith("east is not retired");
        applyChange(createNextChange().setRetire("east"));
        assertThat(leaseMeters("west:plant", START + HOUR, 0, "m1").getCode()).isEqualTo(ERROR_CODE_ID_CONFLICT);

        applyChange(createNextChange().setEndLeases(end));

        assertThat(leaseMeters("west:plant", START + HOUR - 1, 0, "m1").getCode())
                .isEqualTo(ERROR_CODE_ID_CONFLICT);
        assertThat(leaseMeters("west:plant", START + HOUR, 0, "m1").getMessage())
                .isEmpty();
    }

    @Test
    void resourcesAreUnregisteredOnceTheirOwnerHasRetiredTheRegistrar() {
        leaseMeters("east:plant", 0, 0, "m1");
        federation.execute("east", ADMIN, createRetire(REGISTRAR));
        openRound("home:r", createRoundTerms(40));

        assertThat(getRefusal(submitPledge("home:r", "p", createFirm("east:plant", 40)))
                        .getMessage())
                .startsWith("the round takes only registered resources");
    }

    @Test
    void noBlockRequestsOrDecidesMoreThanOneFullRequest() {
        federation.disableJitter();
        for (String resourceId : List.of("home:fleet", "east:fleet", "west:fleet")) {
            List<Command> leases = IntStream.range(0, 3)
                    .mapToObj(page -> IntStream.range(0, 1_000)
                            .mapToObj(index -> "%s-%d-%03d".formatted(resourceId.substring(0, 4), page, index))
                            .toList())
                    .map(ids -> Command.newBuilder()
                            .setRegistry(createLease(resourceId, 0, 0, ids))
                            .build())
                    .toList();
            assertThat(federation
                            .executeCommands(Identifiers.getOrganizationId(resourceId), ADMIN, leases)
                            .results()
                            .getFirst())
                    .extracting(result -> getRefusal(result).getRetryable())
                    .containsExactly(false, true, true);
            assertThat(getRefusal(federation.execute(Identifiers.getOrganizationId(resourceId), ADMIN, leases.get(1)))
                            .getMessage())
                    .isEmpty();
            assertThat(getRefusal(federation.execute(Identifiers.getOrganizationId(resourceId), ADMIN, leases.get(2)))
                            .getMessage())
                    .startsWith("earlier changes of meters await");
        }
        federation.runFor(REPLY_MILLIS);

        assertThat(federation.getOrganization(REGISTRAR).events.stream()
                        .filter(event -> event.getOrganization().getRegistry().hasMetersDecided())
                        .collect(Collectors.groupingBy(Event::getHeight, Collectors.counting()))
                        .values())
                .hasSize(6)
                .containsOnly(1L);
        assertThat(listMeterIds("west:fleet")).hasSize(2_000).isSorted();
        assertThat(federation.getOrganization("west").getQueries().getRegistry().countMeters("west:fleet"))
                .isEqualTo(2_000);
    }

    /** The model is one holder for each meter and hour. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void leasesAndPledgesMatchAModel(long seed) {
        var random = new SplittableRandom(seed);
        List<String> resourceIds = List.of("east:plant", "west:plant", "east:copy");
        int hourCount = 8;
        String[][] holders = new String[3][hourCount];
        for (int step = 0; step < 120; step++) {
            String resourceId = resourceIds.get(random.nextInt(3));
            int meter = random.nextInt(holders.length);
            int start = random.nextInt(1, hourCount);
            int end = random.nextInt(start + 1, hourCount + 1);
            List<String> row = Arrays.asList(holders[meter]);
            if (random.nextBoolean()) {
                boolean isFree = row.subList(start, end).stream().allMatch(id -> id == null || id.equals(resourceId));
                assertThat(leaseMeters(resourceId, START + start * HOUR, START + end * HOUR, "m" + meter)
                                .getMessage()
                                .isEmpty())
                        .isEqualTo(isFree);
                row.subList(start, end).replaceAll(id -> isFree ? resourceId : id);
            } else {
                releaseMeters(resourceId, START + start * HOUR, "m" + meter);
                row.subList(start, hourCount).replaceAll(id -> resourceId.equals(id) ? null : id);
                federation.runFor(REPLY_MILLIS);
            }
            String roundId = "home:r" + step;
            openRound(
                    roundId,
                    createRoundTerms(1)
                            .setDeadlineMillis(federation.getTimeMillis() + 10_000)
                            .setWindow(createWindow(start, end)));
            String pledgedId = resourceIds.get(random.nextInt(3));
            boolean isCovered = IntStream.range(start, end)
                    .allMatch(hour -> Arrays.stream(holders).anyMatch(hours -> pledgedId.equals(hours[hour])));
            assertThat(getRefusal(submitPledge(roundId, "p" + step, createFirm(pledgedId, 1)))
                            .getMessage()
                            .isEmpty())
                    .isEqualTo(isCovered);
            federation.execute("home", OPERATOR, createCancel(roundId));
            federation.runFor(REPLY_MILLIS);
        }
    }

    private static RegistryCommand.Builder createLease(
            String resourceId, long startMillis, long endMillis, List<String> meterIds) {
        return RegistryCommand.newBuilder()
                .setLeaseMeters(LeaseMetersRequest.newBuilder()
                        .setName(Identifiers.getName(resourceId))
                        .addAllMeterIds(meterIds)
                        .setStartMillis(startMillis)
                        .setEndMillis(endMillis));
    }

    /** Returns the owner's or the registrar's refusal. */
    private ApiError leaseMeters(String resourceId, long startMillis, long endMillis, String... meterIds) {
        TestOrganization owner = federation.getOwner(resourceId);
        CommandResult result = execute(owner.id, createLease(resourceId, startMillis, endMillis, List.of(meterIds)));
        if (!(result instanceof CommandResult.OfMeters(var _, long number)) || number == 0) {
            return getRefusal(result);
        }
        federation.runFor(REPLY_MILLIS);
        return owner.events.stream()
                .map(event -> event.getOrganization().getRegistry().getMetersAnswered())
                .filter(answer -> answer.getNumber() == number)
                .findFirst()
                .orElseThrow()
                .getRefusal();
    }

    private ApiError releaseMeters(String resourceId, long atMillis, String meterId) {
        return releaseMeters(resourceId, atMillis, meterId, 40);
    }

    private ApiError releaseMeters(String resourceId, long atMillis, String meterId, long remainingKw) {
        return getRefusal(execute(
                Identifiers.getOrganizationId(resourceId),
                RegistryCommand.newBuilder()
                        .setReleaseMeters(ReleaseMetersRequest.newBuilder()
                                .setName(Identifiers.getName(resourceId))
                                .addMeterIds(meterId)
                                .setRemainingKw(remainingKw)
                                .setAtMillis(atMillis))));
    }

    private List<String> listMeterIds(String resourceId) {
        List<String> meterIds = new ArrayList<>();
        String cursor = "";
        do {
            String after = cursor;
            ListMetersResponse page = federation
                    .getOwner(resourceId)
                    .query(queries -> queries.getRegistry().listMeters(Identifiers.getName(resourceId), after, 300));
            page.getMetersList().forEach(meter -> meterIds.add(meter.getId()));
            cursor = page.getNextCursor();
        } while (!cursor.isEmpty());
        return meterIds;
    }
}
