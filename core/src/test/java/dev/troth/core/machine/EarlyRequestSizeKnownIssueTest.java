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

import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The test passes only while its fault exists. */
@Tag("known-issue")
class EarlyRequestSizeKnownIssueTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final int RESOURCE_COUNT = 2_000;

    /** It shows the growth at a small size. About 750,000 resources would exceed the largest slice. */
    @Test
    void asksForAllResourcesOfAnOwnerInOneMessage() {
        List<String> resourceIds = IntStream.range(0, RESOURCE_COUNT)
                .mapToObj("east:%064d"::formatted)
                .toList();
        federation.executeCommands(
                "east",
                ADMIN,
                resourceIds.stream()
                        .map(id -> createPut(id, createResourceTerms(1)))
                        .toList());
        openRound(ROUND, createRoundTerms(RESOURCE_COUNT));
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, RESOURCE_COUNT)
                        .mapToObj(index -> createSubmit(ROUND, "p" + index, createShared(resourceIds.get(index), 1)))
                        .toList());

        federation.runUntil(DEADLINE + 500);

        assertThat(federation.getOrganization("home").sent.get("east"))
                .filteredOn(StreamMessage::hasGrantRequests)
                .first()
                .satisfies(message -> {
                    assertThat(message.getGrantRequests().getRequestsCount()).isEqualTo(RESOURCE_COUNT);
                    assertThat(message.getSerializedSize()).isGreaterThan(64 * RESOURCE_COUNT);
                });
    }
}
