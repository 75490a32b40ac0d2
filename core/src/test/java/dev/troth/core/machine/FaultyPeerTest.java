package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNKNOWN_ROUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNSPECIFIED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Defaults;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.Announce;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.Effect;
import dev.troth.proto.Offer;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.Precommit;
import dev.troth.proto.Prepare;
import dev.troth.proto.ReleaseLocks;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Votes;
import dev.troth.proto.Withdraw;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Certified messages that break the protocol are logged and change nothing else. */
@ParameterizedClass
@EnumSource(Rules.class)
class FaultyPeerTest extends Scenario {
    private static final String PLANT = "east:plant";
    private static final String SCRIPTED_ROUND = "scripted:r";

    FaultyPeerTest(Rules rules) {
        super(rules);
    }

    @Test
    void refusesToCommitMoreThanItPledgedAndLocked() {
        putResources(40, PLANT);
        send(
                "east",
                StreamMessage.newBuilder().setAnnounce(Announce.newBuilder().setTerms(createRoundTerms(10))));
        submitPledge(SCRIPTED_ROUND, "p", createShared(PLANT, 10));
        send(
                "east",
                StreamMessage.newBuilder()
                        .setPledgeAnswer(PledgeAnswer.newBuilder()
                                .setName("p")
                                .setTerms(createShared(PLANT, 10))
                                .setNumber(7)));

        StreamMessage.Builder precommit =
                StreamMessage.newBuilder().setPrecommit(Precommit.newBuilder().addNumbers(7));
        send("east", createCommit(7, 0));
        send("east", precommit);
        send(
                "east",
                StreamMessage.newBuilder()
                        .setPrepare(Prepare.newBuilder().addNumbers(7).setGraceMillis(3_000)));
        send("east", precommit);
        send(
                "east",
                StreamMessage.newBuilder()
                        .setReleaseLocks(ReleaseLocks.newBuilder().addNumbers(7)));
        send("east", createCommit(7, 11));
        send("east", createCommit(8, 0));
        assertThat(listEffects("east")).isEmpty();
        send("east", createCommit(7, 0));
        send("east", createCommit(7, 0));

        assertThat(listEffects("east")).extracting(Effect::getKw).containsExactly(10L);
        assertThat(federation.getOrganization("east").listInvalidMessageReasons())
                .satisfiesExactly(
                        reason -> assertThat(reason).contains("without a lock"),
                        reason -> assertThat(reason).contains("is not locked"),
                        reason -> assertThat(reason).contains("is precommitted"),
                        reason -> assertThat(reason).contains("kw=11"),
                        reason -> assertThat(reason).contains("number=8"),
                        reason -> assertThat(reason).contains("follows the outcome"));
    }

    @Test
    void ignoresVotesForAnotherOrganizationsPledge() {
        putResources(40, PLANT);
        openRound("home:r", createRoundTerms(10));
        submitAccepted("home:r", "p", createShared(PLANT, 10));
        federation.isolate("east", START + HOUR);
        federation.runUntil(DEADLINE);

        send("home", StreamMessage.newBuilder().setVotes(Votes.newBuilder().addReady(1)));
        federation.deliverScripted("home", ByteString.fromHex("ffff"));

        assertThat(getRound("home:r").getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
        assertThat(federation.getOrganization("home").listInvalidMessageReasons())
                .hasSize(2);
    }

    @Test
    void answersEveryOfferAndWithdrawalOnce() {
        send("home", createOffer("scripted:plant", 10));
        openRound("home:r", createRoundTerms(10));
        send("home", createOffer("scripted:plant", Long.MAX_VALUE));
        send("home", createOffer(PLANT, 10));
        send("home", createOffer("scripted:plant", 10));
        send("home", createOffer("scripted:plant", 10));
        send(
                "home",
                StreamMessage.newBuilder().setWithdraw(Withdraw.newBuilder().setNumber(2)));

        List<StreamMessage> replies = federation.getOrganization("home").sent.get(TestFederation.SCRIPTED);

        assertThat(replies)
                .filteredOn(StreamMessage::hasPledgeAnswer)
                .extracting(reply -> reply.getPledgeAnswer().getRefusal().getCode())
                .containsExactly(
                        ERROR_CODE_UNKNOWN_ROUND,
                        ERROR_CODE_INVALID_ARGUMENT,
                        ERROR_CODE_INVALID_ARGUMENT,
                        ERROR_CODE_UNSPECIFIED,
                        ERROR_CODE_ID_CONFLICT);
        assertThat(replies.getLast().getWithdrawAnswer().hasRefusal()).isTrue();
        assertThat(getRound("home:r").getPledgedKw()).isEqualTo(10);
    }

    private void send(String receiver, StreamMessage.Builder message) {
        federation.deliverScripted(receiver, message.setRoundName("r").build().toByteString());
    }

    private StreamMessage.Builder createOffer(String resourceId, long kw) {
        ByteString termsHash = RoundHashes.hashTerms(
                "home:r", Defaults.apply(createRoundTerms(10).build()));
        return StreamMessage.newBuilder()
                .setTermsHash(initialRules.has(Feature.CERTIFIED_TERMS) ? termsHash : ByteString.EMPTY)
                .setOffer(Offer.newBuilder()
                        .setName("p")
                        .setTerms(createFirm(resourceId, kw))
                        .setProduct("shed"));
    }

    private static StreamMessage.Builder createCommit(int number, long calledKw) {
        return StreamMessage.newBuilder()
                .setOutcome(Outcome.newBuilder()
                        .setSummary(OutcomeSummary.newBuilder()
                                .setStatus(ROUND_STATUS_FINALIZED)
                                .setCommittedKw(10)
                                .setDecidedAtMillis(DEADLINE))
                        .setDispositions(Dispositions.newBuilder()
                                .addNumbers(number)
                                .addDispositions(DISPOSITION_COMMITTED)
                                .addDetails(DispositionDetail.newBuilder()
                                        .setNumber(number)
                                        .setCommittedKw(calledKw))));
    }
}
