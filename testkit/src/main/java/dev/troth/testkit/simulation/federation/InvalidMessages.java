package dev.troth.testkit.simulation.federation;

import com.google.protobuf.ByteString;
import dev.troth.core.validation.Defaults;
import dev.troth.proto.Activate;
import dev.troth.proto.Activated;
import dev.troth.proto.Announce;
import dev.troth.proto.Applied;
import dev.troth.proto.Confirm;
import dev.troth.proto.Confirmed;
import dev.troth.proto.Disposition;
import dev.troth.proto.Dispositions;
import dev.troth.proto.EffectReport;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantReports;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.GrantRequests;
import dev.troth.proto.Notice;
import dev.troth.proto.Offer;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Prepare;
import dev.troth.proto.ProbeAnswer;
import dev.troth.proto.Recall;
import dev.troth.proto.ReleaseLocks;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.TakenVote;
import dev.troth.proto.Votes;
import dev.troth.proto.Warning;
import dev.troth.proto.Withdraw;
import dev.troth.protocol.Identifiers;
import java.util.List;

/** Stream messages that no correct organization would send. They name real rounds and other organizations' pledges. */
final class InvalidMessages {
    private InvalidMessages() {}

    static ByteString drawMessage(Choices choices, List<String> roundIds) {
        String roundId = roundIds.isEmpty()
                ? "org-1:unknown"
                : roundIds.get(Math.max(0, roundIds.size() - choices.drawInt(1, 6)));
        int number = choices.drawElement(List.of(1, 1, 2, 0, -1, Integer.MAX_VALUE));
        StreamMessage.Builder message = StreamMessage.newBuilder().setRoundName(Identifiers.getName(roundId));
        switch (choices.drawInt(0, 24)) {
            case 0 -> message.setVotes(Votes.newBuilder().addReady(number));
            case 1 ->
                message.setVotes(
                        Votes.newBuilder().addTaken(TakenVote.newBuilder().setNumber(number)));
            case 2 -> message.setWithdraw(Withdraw.newBuilder().setNumber(number));
            case 3 -> message.setRecall(Recall.newBuilder().addNumbers(number));
            case 4 -> message.setApplied(Applied.newBuilder().addCommitted(number));
            case 5 -> message.setPrepare(Prepare.newBuilder().addNumbers(number).setGraceMillis(-1));
            case 6 -> message.setReleaseLocks(ReleaseLocks.newBuilder().addNumbers(number));
            case 7 -> message.setActivate(Activate.newBuilder().addNumbers(number));
            case 8 ->
                message.setOutcome(Outcome.newBuilder()
                        .setSummary(OutcomeSummary.newBuilder().setStatus(RoundStatus.ROUND_STATUS_FINALIZED))
                        .setDispositions(Dispositions.newBuilder()
                                .addNumbers(number)
                                .addDispositions(Disposition.DISPOSITION_COMMITTED)));
            case 9 ->
                message.setPledgeAnswer(
                        PledgeAnswer.newBuilder().setName("pledge-2").setNumber(number));
            case 10 ->
                message.setOffer(Offer.newBuilder()
                        .setName("stolen")
                        .setProduct("shed")
                        .setTerms(PledgeTerms.newBuilder()
                                .setResource("org-1:resource-0")
                                .setEscrow(Escrow.ESCROW_FIRM)
                                .setKw(1_000)));
            case 11 ->
                message.setAnnounce(
                        Announce.newBuilder().setTerms(RoundTerms.newBuilder().setTargetKw(-1)));
            case 12 -> message.setEffectReport(EffectReport.newBuilder().setNumber(number));
            case 14 -> message.setConfirm(Confirm.newBuilder().setTimeMillis(number));
            case 15 -> message.setConfirmed(Confirmed.newBuilder().setRequestTimeMillis(number));
            case 16 -> message.setActivated(Activated.newBuilder().addNumbers(number));
            case 17 -> message.setNotice(Notice.newBuilder().addLostNumbers(number));
            case 18 ->
                message.setEffectReport(EffectReport.newBuilder()
                        .setNumber(number)
                        .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED));
            case 19 ->
                message.setGrantReports(GrantReports.newBuilder()
                        .addReports(GrantReport.newBuilder()
                                .setResource("org-1:resource-0")
                                .setSequence(number)
                                .setGrantedKw(1_000)));
            case 20 ->
                message.setGrantRequests(GrantRequests.newBuilder()
                        .addRequests(GrantRequest.newBuilder()
                                .setResource("org-1:resource-0")
                                .setSequence(number)
                                .setTimeoutMillis(1)));
            case 21 ->
                message.clearRoundName().setProbeAnswer(ProbeAnswer.newBuilder().setRequestTimeMillis(number));
            case 22 -> message.setWarning(Warning.newBuilder().addUnacknowledgedNumbers(number));
            case 23 -> message.getClosureEntryBuilder().setDispositions(choices.drawBytes(choices.drawInt(0, 2)));
            case 24 -> message.getOutcomeBuilder().getSummaryBuilder().setStatus(RoundStatus.ROUND_STATUS_FINALIZED);
            default -> {
                return choices.drawBytes(choices.drawInt(0, 32));
            }
        }
        return message.build().toByteString();
    }

    /** Returns an announcement that is valid, and would take effect if its slice were accepted. */
    static ByteString createAnnouncement(long nowMillis) {
        RoundTerms terms = RoundTerms.newBuilder()
                .setTargetKw(1)
                .setDeadlineMillis(nowMillis + 1_000)
                .setWindow(TermsGenerator.createWindow(0, 1))
                .build();
        return StreamMessage.newBuilder()
                .setRoundName("forged")
                .setAnnounce(Announce.newBuilder().setTerms(Defaults.apply(terms)))
                .build()
                .toByteString();
    }
}
