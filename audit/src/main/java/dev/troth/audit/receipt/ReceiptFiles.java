package dev.troth.audit.receipt;

import com.google.protobuf.Message;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.Receipts;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Abandoned;
import dev.troth.proto.Federation;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.Receipt;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Verifies a receipt alone, or a pledge or round response together with what it claims about its receipt. */
public final class ReceiptFiles {
    private ReceiptFiles() {}

    /** Only the result is proven. A response's other fields, such as a pledge's disposition, are not. */
    public static VerifiedMessage verify(Federation federation, byte[] json) throws VerificationException {
        Map<String, String> formatsByError = new LinkedHashMap<>();
        Pledge.Builder pledge = Pledge.newBuilder();
        if (tryParse(json, pledge, "a pledge response", formatsByError)) {
            return verifyPledge(federation, pledge.build());
        }
        Round.Builder round = Round.newBuilder();
        if (tryParse(json, round, "a round response", formatsByError)) {
            return verifyRound(federation, round.build());
        }
        Receipt.Builder receipt = Receipt.newBuilder();
        if (tryParse(json, receipt, "a receipt", formatsByError)) {
            return Receipts.verify(federation, receipt.build());
        }
        throw new VerificationException(formatsByError.entrySet().stream()
                .map(entry -> entry.getValue() + " (" + entry.getKey() + ")")
                .collect(Collectors.joining("", "the file is not a bundle", "")));
    }

    private static boolean tryParse(
            byte[] json, Message.Builder builder, String format, Map<String, String> formatsByError) {
        try {
            Json.parse(json, builder);
            return true;
        } catch (ApiException e) {
            // Three lists of valid field names would hide the cause.
            String error = e.getError().getMessage().replaceFirst("; expected one of .*", "");
            formatsByError.merge(error, ", nor " + format, String::concat);
            return false;
        }
    }

    private static VerifiedMessage verifyPledge(Federation federation, Pledge pledge) throws VerificationException {
        if (!pledge.hasReceipt()) {
            throw new VerificationException(
                    "the response has no receipt; a pledge gets one when the round's home answers");
        }
        VerifiedMessage verified = Receipts.verify(federation, pledge.getReceipt());
        PledgeAnswer answer = verified.message().getPledgeAnswer();
        checkClaim(
                "id",
                verified.message().hasPledgeAnswer()
                        && pledge.getId().equals(Identifiers.join(verified.receiver(), answer.getName())));
        checkClaim("round_id", pledge.getRoundId().equals(getRoundId(verified)));
        checkClaim(
                "status",
                switch (pledge.getStatus()) {
                    case PLEDGE_STATUS_ACCEPTED, PLEDGE_STATUS_WITHDRAWN -> answer.hasNumber();
                    case PLEDGE_STATUS_REFUSED -> answer.hasRefusal();
                    case PLEDGE_STATUS_PENDING, PLEDGE_STATUS_UNSPECIFIED, UNRECOGNIZED -> false;
                });
        // The refusal of an offer that reached no round does not repeat its terms.
        checkClaim(
                "resource, kw, escrow, condition or price",
                (answer.hasRefusal() && !answer.hasTerms()) || pledge.getTerms().equals(answer.getTerms()));
        return verified;
    }

    private static VerifiedMessage verifyRound(Federation federation, Round round) throws VerificationException {
        if (!round.hasReceipt()) {
            throw new VerificationException("the response has no receipt; a round gets one with its outcome");
        }
        VerifiedMessage verified = Receipts.verify(federation, round.getReceipt());
        OutcomeSummary summary = verified.message().hasAbandoned()
                ? summarizeAbandonment(round.getId(), verified)
                : getOutcomeSummary(round.getId(), verified);
        checkClaim("status", round.getStatus() == summary.getStatus());
        checkClaim("committed_kw", round.getCommittedKw() == summary.getCommittedKw());
        checkClaim("abort_reason", round.getAbortReasonValue() == summary.getAbortReasonValue());
        checkClaim("shortfall_kw", round.getShortfallKw() == summary.getShortfallKw());
        checkClaim("decided_at", round.getDecidedAtMillis() == summary.getDecidedAtMillis());
        return verified;
    }

    private static OutcomeSummary getOutcomeSummary(String roundId, VerifiedMessage verified)
            throws VerificationException {
        checkClaim("id", verified.message().hasOutcome() && roundId.equals(getRoundId(verified)));
        return verified.message().getOutcome().getSummary();
    }

    /** An organization certifies to itself that it has abandoned a round. */
    private static OutcomeSummary summarizeAbandonment(String roundId, VerifiedMessage verified)
            throws VerificationException {
        Abandoned abandoned = verified.message().getAbandoned();
        checkClaim(
                "id",
                roundId.equals(Identifiers.join(
                        abandoned.getHomeId(), verified.message().getRoundName())));
        checkClaim("status", verified.sender().equals(verified.receiver()) && !abandoned.getOutcomeKnown());
        return OutcomeSummary.newBuilder()
                .setStatus(RoundStatus.ROUND_STATUS_ABANDONED)
                .setDecidedAtMillis(abandoned.getTimeMillis())
                .build();
    }

    private static String getRoundId(VerifiedMessage fromHome) {
        return Identifiers.join(fromHome.sender(), fromHome.message().getRoundName());
    }

    private static void checkClaim(String field, boolean matches) throws VerificationException {
        if (!matches) {
            throw new VerificationException("the response's " + field + " differs from what its receipt certifies");
        }
    }
}
