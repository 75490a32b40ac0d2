package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Event;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.RoundStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** One block's messages to an organization cannot be split, so too many requests in one block would block their stream. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_5")
class EarlyRequestSizeTest extends Scenario {
    private static final int RESOURCE_COUNT = 200;
    private static final int ROUND_COUNT = 6;

    EarlyRequestSizeTest(Rules rules) {
        super(rules);
    }

    @Test
    void spreadsTheEarlyRequestsOfSeveralRoundsOverBlocks() {
        List<String> resourceIds = IntStream.range(0, RESOURCE_COUNT)
                .mapToObj("east:r%d"::formatted)
                .toList();
        federation.executeCommands(
                "east",
                ADMIN,
                resourceIds.stream()
                        .map(id -> createPut(id, createResourceTerms(ROUND_COUNT + 1)))
                        .toList());
        List<String> roundIds =
                IntStream.range(0, ROUND_COUNT).mapToObj("home:r%d"::formatted).toList();
        // The home asks early only after it has measured a round trip.
        openRound("home:probe", createRoundTerms(1).setDeadlineMillis(DEADLINE - 5_000));
        submitAccepted("home:probe", "probe", createShared(resourceIds.getFirst(), 1));
        for (String roundId : roundIds) {
            openRound(roundId, createRoundTerms(1));
            federation.executeCommands(
                    "east",
                    AGENT,
                    IntStream.range(0, RESOURCE_COUNT)
                            .mapToObj(index -> createSubmit(
                                    roundId,
                                    roundId.substring(5) + "-" + index,
                                    createShared(resourceIds.get(index), 1)))
                            .toList());
        }

        federation.getOrganization("home").blockCustomizer = block -> block.setTimerWork(RESOURCE_COUNT);
        federation.runUntil(DEADLINE + 2_000);

        Map<Long, Long> earlyCountsByHeight = federation.getOrganization("home").events.stream()
                .collect(Collectors.groupingBy(
                        Event::getHeight,
                        Collectors.summingLong(event -> event.getRound().getGrantsRequested().getRequestsList().stream()
                                .filter(GrantRequest::getEarly)
                                .count())));
        Stream<Long> pooledCounts = federation.getOrganization("home").sent.get("east").stream()
                .map(message -> (long) message.getPoolRequests().getRequestsCount());
        assertThat(Stream.concat(earlyCountsByHeight.values().stream(), pooledCounts)
                        .mapToLong(Long::longValue)
                        .max()
                        .orElseThrow())
                .isBetween((long) RESOURCE_COUNT, 2L * RESOURCE_COUNT);
        assertThat(roundIds).allMatch(id -> getRound(id).getStatus() == RoundStatus.ROUND_STATUS_FINALIZED);
    }
}
