package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.Activate;
import dev.troth.proto.Announce;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Disposition;
import dev.troth.proto.Notice;
import dev.troth.proto.Offer;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Prepare;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.List;

/** A scenario in which the test is the home of the round {@link #ROUND_ID}, and east is the participant. */
abstract class ScriptedHome extends Scenario {
    static final String ROUND_ID = "scripted:r";
    static final ByteString LOG_HASH = Hashes.sha256(ByteString.EMPTY);

    final TestOrganization east = federation.getOrganization("east");

    private Rules roundRules = Rules.VERSION_1;
    private ByteString termsHash = ByteString.EMPTY;
    private int lastNumber;

    ScriptedHome(Rules initialRules) {
        super(initialRules);
        putResources(100, "east:plant");
    }

    void announceRound(Rules rules, RoundTerms.Builder terms) {
        roundRules = rules;
        termsHash =
                rules.has(Feature.CERTIFIED_TERMS) ? RoundHashes.hashTerms(ROUND_ID, terms.build()) : ByteString.EMPTY;
        sendMessage(StreamMessage.newBuilder()
                .setAnnounce(Announce.newBuilder().setTerms(terms).setRulesVersion(rules.encode())));
    }

    ByteString getTermsHash() {
        return termsHash;
    }

    /** Submits and accepts a pledge. The pledges get the numbers 1, 2 and so on. */
    void acceptPledge(String name, PledgeTerms.Builder terms) {
        assertThat(getRefusal(submitPledge(ROUND_ID, name, terms)).getMessage()).isEmpty();
        sendMessage(createAcceptance());
    }

    /** Returns the answer that accepts the last offer. */
    StreamMessage.Builder createAcceptance() {
        Offer offer = listSent().getLast().getOffer();
        return StreamMessage.newBuilder()
                .setTermsHash(termsHash)
                .setPledgeAnswer(PledgeAnswer.newBuilder()
                        .setName(offer.getName())
                        .setTerms(offer.getTerms())
                        .setNumber(++lastNumber));
    }

    void sendPrepare(Integer... numbers) {
        sendMessage(StreamMessage.newBuilder()
                .setPrepare(Prepare.newBuilder()
                        .addAllNumbers(List.of(numbers))
                        .setGraceMillis(3_000)
                        .setTimeMillis(roundRules.has(Feature.FRESH_CONFIRMATION) ? DEADLINE : 0)));
    }

    /** Returns an outcome that commits 100 kW in all, and gives each accepted pledge one of {@code dispositions}. */
    Outcome.Builder createOutcome(Disposition... dispositions) {
        Outcome.Builder outcome = Outcome.newBuilder()
                .setSummary(OutcomeSummary.newBuilder()
                        .setStatus(ROUND_STATUS_FINALIZED)
                        .setCommittedKw(100)
                        .setDecidedAtMillis(DEADLINE))
                .setLogHash(termsHash.isEmpty() ? ByteString.EMPTY : LOG_HASH);
        for (int index = 0; index < dispositions.length; index++) {
            outcome.getDispositionsBuilder().addNumbers(index + 1).addDispositions(dispositions[index]);
        }
        return outcome;
    }

    void sendOutcome(Outcome.Builder outcome, int... deferredNumbers) {
        for (int number : deferredNumbers) {
            outcome.setHasDeferredEffects(true)
                    .getDispositionsBuilder()
                    .addDetailsBuilder()
                    .setNumber(number)
                    .setDeferred(true);
        }
        federation.deliverScripted("east", ScriptedOutcomes.encodeOutcome("r", roundRules, outcome.build()));
    }

    void sendActivate(Integer... numbers) {
        sendMessage(StreamMessage.newBuilder().setActivate(Activate.newBuilder().addAllNumbers(List.of(numbers))));
    }

    void sendNotice(long remainingKw, Integer... lostNumbers) {
        sendMessage(StreamMessage.newBuilder()
                .setNotice(Notice.newBuilder().setRemainingKw(remainingKw).addAllLostNumbers(List.of(lostNumbers))));
    }

    void sendMessage(StreamMessage.Builder message) {
        federation.deliverScripted("east", message.setRoundName("r").build().toByteString());
    }

    ApiError declineEffect(Caller caller, String name) {
        return getRefusal(federation.execute("east", caller, createResponse("east:" + name, EFFECT_RESPONSE_DECLINED)));
    }

    /** Returns the messages that east has sent about the round. */
    List<StreamMessage> listSent() {
        return Promises.filter(
                east.sent.getOrDefault(TestFederation.SCRIPTED, List.of()),
                message -> !message.getRoundName().isEmpty());
    }

    /** Returns each notice as its pledge's name, its reason, whether the effect was issued, and the remaining kW. */
    List<String> listNotices() {
        return east.notices.stream()
                .map(notice -> String.join(
                        " ",
                        Identifiers.getName(notice.getEffectId()),
                        notice.getReason().name().replace("NOTICE_REASON_", ""),
                        notice.getIssued() ? "issued" : "withheld",
                        Long.toString(notice.getRemainingKw())))
                .toList();
    }
}
