package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.Announce;
import dev.troth.proto.ApiError;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.GrantRequests;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Precommit;
import dev.troth.proto.Prepare;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.WithdrawAnswer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A scenario in which the test is the home of several rounds, which share the resource {@link #PLANT} of 100 kW. */
class ScriptedGrants extends Scenario {
    static final String PLANT = "east:plant";
    static final long TIMEOUT_MILLIS = 3_000;

    final TestOrganization east = federation.getOrganization("east");

    final class ScriptedRound {
        final String name;
        final String id;
        final Rules rules;
        final Map<Integer, PledgeTerms> termsByNumber = new HashMap<>();
        private final Map<Integer, String> namesByNumber = new HashMap<>();
        private final RoundTerms terms;
        private final ByteString termsHash;
        private int submissionCount;
        private int lastSequence;

        ScriptedRound(String name, Rules rules, RoundTerms.Builder roundTerms) {
            this.name = name;
            this.rules = rules;
            id = TestFederation.SCRIPTED + ":" + name;
            terms = roundTerms.build();
            termsHash = rules.has(Feature.CERTIFIED_TERMS) ? RoundHashes.hashTerms(id, terms) : ByteString.EMPTY;
            sendMessage(StreamMessage.newBuilder()
                    .setAnnounce(Announce.newBuilder().setTerms(terms).setRulesVersion(rules.encode())));
        }

        /** Submits a pledge, and accepts it with the next number. Returns the default instance unless east refuses it. */
        ApiError tryPledge(PledgeTerms.Builder pledgeTerms) {
            String pledgeName = name + "-" + ++submissionCount;
            ApiError refusal = getRefusal(submitPledge(id, pledgeName, pledgeTerms));
            if (refusal.getMessage().isEmpty()) {
                PledgeTerms offered = Promises.filter(listSent(), StreamMessage::hasOffer)
                        .getLast()
                        .getOffer()
                        .getTerms();
                int number = termsByNumber.size() + 1;
                termsByNumber.put(number, offered);
                namesByNumber.put(number, pledgeName);
                sendMessage(StreamMessage.newBuilder()
                        .setTermsHash(termsHash)
                        .setPledgeAnswer(PledgeAnswer.newBuilder()
                                .setName(pledgeName)
                                .setTerms(offered)
                                .setNumber(number)));
            }
            return refusal;
        }

        String getPledgeId(int number) {
            return "east:" + namesByNumber.get(number);
        }

        ApiError declinePledge(int number) {
            return getRefusal(
                    federation.execute("east", AGENT, createResponse(getPledgeId(number), EFFECT_RESPONSE_DECLINED)));
        }

        /** Requests a withdrawal, and accepts it unless east refuses it. */
        void withdrawPledge(int number) {
            int sentCount = listSent().size();
            federation.execute("east", AGENT, Requests.createWithdraw(id, namesByNumber.get(number)));
            if (listSent().stream().skip(sentCount).anyMatch(StreamMessage::hasWithdraw)) {
                sendMessage(StreamMessage.newBuilder()
                        .setWithdrawAnswer(WithdrawAnswer.newBuilder().setNumber(number)));
            }
        }

        GrantRequest.Builder createRequest(long keepKw, long requestedKw) {
            return GrantRequest.newBuilder()
                    .setResource(PLANT)
                    .setSequence(++lastSequence)
                    .setKeepKw(keepKw)
                    .setRequestedKw(requestedKw)
                    .setTimeoutMillis(TIMEOUT_MILLIS);
        }

        void sendRequest(long keepKw, long requestedKw) {
            sendRequests(createRequest(keepKw, requestedKw));
        }

        void sendRequests(GrantRequest.Builder... requests) {
            GrantRequests.Builder message = GrantRequests.newBuilder();
            List.of(requests).forEach(message::addRequests);
            sendMessage(StreamMessage.newBuilder().setGrantRequests(message));
        }

        void sendPrepare(int number) {
            sendMessage(StreamMessage.newBuilder()
                    .setPrepare(Prepare.newBuilder().addNumbers(number).setGraceMillis(TIMEOUT_MILLIS)));
        }

        void sendPrecommit(int number) {
            sendMessage(StreamMessage.newBuilder()
                    .setPrecommit(Precommit.newBuilder().addNumbers(number)));
        }

        void sendOutcome(Integer... committedNumbers) {
            Outcome.Builder outcome = Outcome.newBuilder()
                    .setSummary(OutcomeSummary.newBuilder()
                            .setStatus(ROUND_STATUS_FINALIZED)
                            .setCommittedKw(1_000)
                            .setDecidedAtMillis(terms.getDeadlineMillis()))
                    .setLogHash(
                            termsHash.isEmpty() || termsByNumber.isEmpty() ? ByteString.EMPTY : ScriptedHome.LOG_HASH);
            for (int number = 1; number <= termsByNumber.size(); number++) {
                outcome.getDispositionsBuilder()
                        .addNumbers(number)
                        .addDispositions(
                                List.of(committedNumbers).contains(number)
                                        ? DISPOSITION_COMMITTED
                                        : DISPOSITION_UNCONFIRMED);
            }
            federation.deliverScripted("east", ScriptedOutcomes.encodeOutcome(name, rules, outcome.build()));
        }

        void sendMessage(StreamMessage.Builder message) {
            federation.deliverScripted(
                    "east", message.setRoundName(name).build().toByteString());
        }

        List<StreamMessage> listSent() {
            return Promises.filter(
                    east.sent.getOrDefault(TestFederation.SCRIPTED, List.of()),
                    message -> message.getRoundName().equals(name));
        }

        List<GrantReport> listReports() {
            return listSent().stream()
                    .flatMap(message -> message.getGrantReports().getReportsList().stream())
                    .toList();
        }

        /** Returns the default instance if there is none. */
        GrantReport getLastReport() {
            List<GrantReport> reports = listReports();
            return reports.isEmpty() ? GrantReport.getDefaultInstance() : reports.getLast();
        }
    }

    ScriptedGrants() {
        putResources(100, PLANT);
    }

    ScriptedRound announceRound(String name, long... sharedKw) {
        return announceRound(name, Rules.VERSION_4, createRoundTerms(1), sharedKw);
    }

    ScriptedRound announceRound(String name, Rules rules, RoundTerms.Builder terms, long... sharedKw) {
        ScriptedRound round = new ScriptedRound(name, rules, terms);
        for (long kw : sharedKw) {
            assertThat(round.tryPledge(createShared(PLANT, kw)).getMessage()).isEmpty();
        }
        return round;
    }
}
