package dev.troth.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.proto.ListRoundUpdatesRequest;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundFeedStartTest extends TwoReplicaFixture {
    @ParameterizedTest
    @ValueSource(strings = {"", "now"})
    void waitsOnlyAtAnAbsoluteCursor(String start) {
        var feed = new RoundFeed(
                client, ListRoundUpdatesRequest.newBuilder().setAfter(start).build());

        feed.poll(Duration.ofMinutes(1), _ -> {});

        assertThat(first.receivedFeedRequests)
                .extracting(ListRoundUpdatesRequest::getAfter, request -> request.getWaitMillis() > 0)
                .containsExactly(tuple(start, false), tuple("end", true));
    }
}
