package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.THROWABLE;

import dev.troth.core.rules.Rules;
import dev.troth.node.api.BundleSource;
import dev.troth.node.api.Futures;
import dev.troth.node.api.TrothService;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.PledgeStatus;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home whose one open round has exhausted the budget of its heap. */
class SmallHeapTest extends AgentScenario {
    @Test
    void refusesANewRoundUntilTheOpenOneHasSettled() {
        exhaustHeapOfHome();

        simulation.runFor(Duration.ofSeconds(60));

        assertThat(call(home.findLeader(), openRound("second", 1, Duration.ofHours(1)))
                        .getId())
                .endsWith(":second");
    }

    @Test
    void refusesAnOfferOfAnotherOrganizationBeyondTheBudget() {
        exhaustHeapOfHome();

        assertRefused(getReplica(0), submit("excess"), ErrorCode.ERROR_CODE_OVERLOADED);
    }

    @Test
    void acceptsARefusedPledgeAfterTheHeapHasGrown() {
        exhaustHeapOfHome();
        assertRefused(getReplica(0), submit("excess"), ErrorCode.ERROR_CODE_OVERLOADED);

        restartHome(8L << 30);

        assertThat(call(getReplica(0), submit("excess")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    @Test
    void limitsTheRoundsOfAnotherOrganizationUntilTheHeapHasGrown() {
        exhaustHeapOfHome();
        var responses = IntStream.range(0, 1_024)
                .mapToObj(index -> send(getReplica(0), openRound("r" + index, 1, Duration.ofHours(1))))
                .toList();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(responses).allMatch(response -> response.state() == Future.State.SUCCESS);

        var openExcess = openRound("excess", 1, Duration.ofHours(1));
        if (getRules().includes(Rules.VERSION_4)) {
            call(getReplica(0), openExcess);
        } else {
            assertRefused(getReplica(0), openExcess, ErrorCode.ERROR_CODE_OVERLOADED);
        }
        simulation.runFor(Duration.ofSeconds(2));
        var read = GetRoundRequest.newBuilder().setRoundId("org-2:excess").build();
        assertRefused(home.findLeader(), service -> service.getRound(ADMIN, read), ErrorCode.ERROR_CODE_UNKNOWN_ROUND);

        restartHome(8L << 30);
        assertThat(call(getReplica(0), openExcess).getId()).isEqualTo(read.getRoundId());
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(call(home.findLeader(), service -> service.getRound(ADMIN, read))
                        .getId())
                .isEqualTo(read.getRoundId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void haltsOnlyTheReplicaWhoseHeapIsTooSmallAndNamesTheSize(boolean erasesDisk) {
        openRound(Duration.ofSeconds(60));
        SimulatedReplica replica = home.findLeader();
        List<Throwable> causes = new ArrayList<>();
        replica.getMachine().setHaltHandler(causes::add);
        replica.getMachine().setMaxHeapBytes(192 << 20);
        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        if (erasesDisk) {
            replica.getMachine().getStorage().erase();
        }
        restart.run();

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(causes)
                .singleElement(THROWABLE)
                .hasMessageContaining("at least 384 MiB, but this replica has 192 MiB");
        assertThat(call(getReplica(0), submit("p")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    @Test
    void limitsTheStateToTheHeapOfTheRunningMajority() {
        openRound(Duration.ofMinutes(10));
        restartHome(1 << 20);
        home.getMachines().forEach(machine -> machine.setMaxHeapBytes(16 << 20));
        home.getReplicas().getFirst().getMachine().setMaxHeapBytes(400);
        restartHomeReplicas();
        call(home.getReplicas().get(1), openRound("second", 1, Duration.ofHours(1)));

        Runnable restart = home.getReplicas().getLast().beginOutage(SimulatedMachine::crash);
        simulation.runFor(Duration.ofSeconds(10));
        var openThird = openRound("third", 1, Duration.ofHours(1));
        assertRefused(home.getReplicas().get(1), openThird, ErrorCode.ERROR_CODE_OVERLOADED);

        restart.run();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(call(home.getReplicas().get(1), openThird).getId()).endsWith(":third");
    }

    @Test
    void exportsOneBundleAtATime() throws IOException {
        exhaustHeapOfHome();
        SimulatedReplica leader = home.findLeader();
        assertRefused(leader, exportRound("org-1:unknown"), ErrorCode.ERROR_CODE_UNKNOWN_ROUND);

        for (int index = 0; index < 2; index++) {
            BundleSource source = call(leader, exportRound(ROUND_ID));
            assertRefused(leader, exportRound(ROUND_ID), ErrorCode.ERROR_CODE_OVERLOADED);
            var bundle = new ByteArrayOutputStream();
            source.writeTo(bundle);
            assertThat(bundle.size()).isPositive();
        }
    }

    private static Function<TrothService, CompletableFuture<BundleSource>> exportRound(String roundId) {
        var request = ExportRoundRequest.newBuilder().setRoundId(roundId).build();
        return service -> Futures.call(() -> service.exportRound(ADMIN, request, new RecordingStream<>(_ -> {})));
    }

    private void exhaustHeapOfHome() {
        openRound(Duration.ofSeconds(60));
        restartHome(400);
        var response = send(home.findLeader(), openRound("second", 1, Duration.ofHours(1)));
        simulation.runFor(Duration.ofSeconds(1));
        ApiError error = Futures.toApiError(response.exceptionNow());
        assertThat(error.getCode()).isEqualTo(ErrorCode.ERROR_CODE_OVERLOADED);
        assertThat(error.getMessage()).contains("heap");
    }

    private void restartHome(long heapBytes) {
        home.getMachines().forEach(machine -> machine.setMaxHeapBytes(heapBytes));
        restartHomeReplicas();
    }

    private void restartHomeReplicas() {
        home.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList()
                .forEach(Runnable::run);
        waitUntilReady(home);
        simulation.runFor(Duration.ofSeconds(10));
    }
}
