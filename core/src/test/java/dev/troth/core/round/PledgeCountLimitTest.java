package dev.troth.core.round;

import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_FULL;
import static dev.troth.proto.Escrow.ESCROW_FIRM;
import static dev.troth.proto.Escrow.ESCROW_SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.proto.ApiError;
import dev.troth.proto.Escrow;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundOpened;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class PledgeCountLimitTest {
    @Test
    void acceptsAMillionPledgesOfWhich600000AreShared() throws InvalidMessageException {
        RoundActor round = openRound(Rules.NEWEST);

        ApiError sharedRefusal = fillRound(round, ESCROW_SHARED);
        assertThat(round.getPledges().size()).isEqualTo(600_000);
        ApiError firmRefusal = fillRound(round, ESCROW_FIRM);

        assertThat(round.getPledges().size()).isEqualTo(1_000_000);
        assertThat(List.of(sharedRefusal, firmRefusal))
                .allMatch(refusal -> refusal.getCode() == ERROR_CODE_ROUND_FULL
                        && refusal.getMessage().contains("1000000 pledges, 600000 of them shared"));
    }

    @Test
    void accepts600000PledgesInVersion3() throws InvalidMessageException {
        RoundActor round = openRound(Rules.VERSION_3);

        ApiError refusal = fillRound(round, ESCROW_FIRM);

        assertThat(round.getPledges().size()).isEqualTo(600_000);
        assertThat(refusal.getMessage()).endsWith("the limits are 600000 pledges and 268435456 bytes");
    }

    private static RoundActor openRound(Rules rules) {
        RoundOpened opened = RoundOpened.newBuilder()
                .setRulesVersion(rules.encode())
                .setTerms(RoundTerms.newBuilder().setDeadlineMillis(1).setTargetKw(1))
                .build();
        return new RoundActor(
                "home:r", opened, new Audience.Cache().getAudience(List.of("east", "home")), new MemoryStateStore());
    }

    /** Accepts offers until the round refuses one, and returns that refusal. */
    private static ApiError fillRound(RoundActor round, Escrow escrow) throws InvalidMessageException {
        PledgeTerms terms = PledgeTerms.newBuilder()
                .setResource("east:plant")
                .setKw(1)
                .setEscrow(escrow)
                .build();
        while (true) {
            Offer offer = Offer.newBuilder()
                    .setName("p" + round.getPledges().size())
                    .setTerms(terms)
                    .build();
            StreamMessage message = StreamMessage.newBuilder()
                    .setTermsHash(round.getDigest().getTermsHash())
                    .setOffer(offer)
                    .build();
            var inbound = new InboundMessage("east", 0, round.getId(), message);
            if (!ParticipantMessages.isAcceptableOffer(round, inbound, 0)) {
                return ParticipantMessages.decideEvent(round, inbound, round.getRules(), 0)
                        .getOfferAnswered()
                        .getRefusal();
            }
            round.acceptOffer("east", offer, 0);
        }
    }
}
