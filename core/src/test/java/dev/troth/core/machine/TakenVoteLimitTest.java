package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.proto.LockState.LOCK_STATE_TAKEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Event;
import dev.troth.proto.Precommit;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Naming the rounds that took a window's capacity may visit every precommitted lock of the resource. */
class TakenVoteLimitTest extends ScriptedHome {
    private static final String FLEET = "east:fleet";
    private static final int LOCK_COUNT = 800;
    private static final int WINDOW_COUNT = 400;

    TakenVoteLimitTest() {
        super(Rules.VERSION_3);
    }

    @Test
    void spreadsTheVotesOfManyWindowsOverBlocks() {
        putResources(LOCK_COUNT, FLEET);
        announceRound(
                Rules.VERSION_3,
                createRoundTerms(1).setProduct("shed").setGraceMillis(3_000).setConfirmFirmPledges(true));
        List<Integer> numbers = IntStream.rangeClosed(1, LOCK_COUNT).boxed().toList();
        numbers.forEach(number -> acceptPledge("locked-" + number, createShared(FLEET, 1)));
        federation.executeCommands(
                "home",
                OPERATOR,
                IntStream.range(0, WINDOW_COUNT)
                        .mapToObj(index -> createOpen(
                                "home:round-" + index,
                                createRoundTerms(1)
                                        .addAudience("east")
                                        .setDeadlineMillis(DEADLINE + 1)
                                        .setWindow(createWindowAtOffsets(HOUR, 2 * HOUR + index))))
                        .toList());
        federation.runFor(REPLY_MILLIS);
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, WINDOW_COUNT)
                        .mapToObj(index ->
                                createSubmit("home:round-" + index, "waiting-" + index, createShared(FLEET, 1)))
                        .toList());
        federation.runUntil(DEADLINE);
        sendPrepare(numbers.toArray(Integer[]::new));
        federation.runFor(REPLY_MILLIS);

        sendMessage(
                StreamMessage.newBuilder().setPrecommit(Precommit.newBuilder().addAllNumbers(numbers)));
        federation.runFor(REPLY_MILLIS);

        assertThat(east.listInvalidMessageReasons()).isEmpty();
        assertThat(east.events.stream()
                        .filter(event -> event.getEscrow().getLockChanged().getState() == LOCK_STATE_TAKEN)
                        .collect(Collectors.groupingBy(Event::getHeight, TreeMap::new, Collectors.counting()))
                        .values())
                .containsExactly(250L, WINDOW_COUNT - 250L);
    }
}
