package dev.troth.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.troth.proto.Offer;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundOpened;
import dev.troth.proto.Vote;
import org.junit.jupiter.api.Test;

class ParkedVotesTest {
    private static final String READY = "votes_received { ready: 1 }";
    private static final String PARKED = "parked {}";
    private static final String NEXT_ATTEMPT = "attempt_started { attempt: 2 }";

    @Test
    void voteDoesNotCountWhileTheRoundIsParked() throws TextFormat.ParseException {
        assertThat(computeVote(READY, PARKED)).isEqualTo(Vote.VOTE_IDLE);
    }

    @Test
    void voteCountsInAnAttemptThatDirectlyFollowsParking() throws TextFormat.ParseException {
        assertThat(computeVote(READY, PARKED, NEXT_ATTEMPT)).isEqualTo(Vote.VOTE_READY);
    }

    @Test
    void releasedVoteDoesNotCountInTheNextAttempt() throws TextFormat.ParseException {
        assertThat(computeVote(READY, PARKED, "locks_released { numbers: 1 }", NEXT_ATTEMPT))
                .isEqualTo(Vote.VOTE_IDLE);
    }

    @Test
    void voteWhoseReleaseIsMissingDoesNotCountInALaterAttempt() throws TextFormat.ParseException {
        assertThat(computeVote(READY, PARKED, "votes_received {}", NEXT_ATTEMPT))
                .isEqualTo(Vote.VOTE_IDLE);
    }

    private static Vote computeVote(String... events) throws TextFormat.ParseException {
        var round = new RoundModel(
                "home:round",
                RoundOpened.getDefaultInstance(),
                new HomeModel("home", new Violations()),
                new Violations());
        var pledge = new HomePledge("home", 1, Offer.getDefaultInstance(), "shed");
        round.pledges.add(pledge);
        for (String event : events) {
            round.apply(TextFormat.parse(event, RoundEvent.class), "home", /* timeMillis= */ 1);
        }
        return pledge.vote;
    }
}
