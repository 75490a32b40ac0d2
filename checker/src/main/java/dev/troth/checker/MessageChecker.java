package dev.troth.checker;

import static dev.troth.checker.Check.CERTIFIED_TERMS;
import static dev.troth.checker.Check.EARLY_REQUESTS;
import static dev.troth.checker.Check.EXPIRY;
import static dev.troth.checker.Check.FRESH_CONFIRMATION;
import static dev.troth.checker.Check.NOTICES;
import static dev.troth.checker.Check.SETTLEMENT;
import static dev.troth.checker.Check.WARNINGS;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;
import static dev.troth.proto.StreamMessage.KindCase.APPLIED;
import static dev.troth.proto.StreamMessage.KindCase.CONFIRMED;
import static dev.troth.proto.StreamMessage.KindCase.VOTES;

import com.google.protobuf.ByteString;
import dev.troth.checker.BlockContext.Message;
import dev.troth.proto.Activated;
import dev.troth.proto.Confirm;
import dev.troth.proto.Confirmed;
import dev.troth.proto.Event;
import dev.troth.proto.Notice;
import dev.troth.proto.ProbeAnswer;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Warning;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Checks the messages that one version 2 block sends, against its events and the messages that it delivered. */
final class MessageChecker {
    /** A message that the block must send to {@code peerId}, reduced to its round and the fields under check. */
    private record Expected(String peerId, StreamMessage body) {}

    private final OrganizationModel organization;
    private final BlockContext block;
    private final Violations violations;
    private final Map<Expected, Integer> expectedCounts = new HashMap<>();

    /** The times of each round's Prepare messages that no Votes has echoed. One echo also answers the earlier ones. */
    private final Map<String, NavigableSet<Long>> prepareMillisByRound = new HashMap<>();

    MessageChecker(OrganizationModel organization, BlockContext block, Violations violations) {
        this.organization = organization;
        this.block = block;
        this.violations = violations;
    }

    void check(List<Event> events) {
        events.forEach(this::expectMessages);
        block.listReceived().forEach(this::expectReply);
        Set<String> unansweredExpiries = new HashSet<>();
        for (Message message : block.listSent()) {
            StreamMessage body = message.body();
            String roundId = Identifiers.join(isToHome(body) ? message.peerId() : organization.id, body.getRoundName());
            checkSent(roundId, message);
            if (body.getEffectReport().getResponse() == EFFECT_RESPONSE_EXPIRED) {
                unansweredExpiries.add(roundId);
            } else if (body.hasApplied() || body.hasActivated()) {
                unansweredExpiries.remove(roundId);
            }
        }
        unansweredExpiries.forEach(roundId -> violations.add(
                EXPIRY, "%s reported an expiry in %s only after Applied or Activated", organization.id, roundId));
        prepareMillisByRound.forEach((roundId, unanswered) -> {
            if (!unanswered.isEmpty() && !block.retirements.isDisconnected(Identifiers.getOrganizationId(roundId))) {
                violations.add(
                        FRESH_CONFIRMATION,
                        "block %d of %s did not echo a Prepare of %s",
                        block.getHeight(),
                        organization.id,
                        roundId);
            }
        });
        expectedCounts.keySet().stream()
                .filter(missing -> !block.retirements.isDisconnected(missing.peerId()))
                .forEach(missing -> report("did not send", missing));
    }

    private void expectMessages(Event event) {
        RoundModel round = event.hasRound() ? organization.homeRounds.get(event.getActorId()) : null;
        if (round == null) {
            return;
        }
        if (event.getRound().hasNoticeSent()) {
            Notice notice = event.getRound().getNoticeSent();
            for (String memberId : round.audience) {
                Notice.Builder own = notice.toBuilder().clearLostNumbers();
                for (int number : notice.getLostNumbersList()) {
                    HomePledge pledge = round.findPledge(number);
                    if (pledge != null && pledge.organizationId.equals(memberId)) {
                        own.addLostNumbers(number);
                    }
                }
                expect(memberId, round.id, StreamMessage.newBuilder().setNotice(own));
            }
        }
        if (event.getRound().hasWarningSent() && round.warnings != null) {
            for (String memberId : round.warnings.findReceiverIds()) {
                Warning own = round.warnings.restrictWarning(event.getRound().getWarningSent(), memberId);
                expect(memberId, round.id, StreamMessage.newBuilder().setWarning(own));
            }
        }
        List<String> confirmingIds = event.getRound().hasAskedEarly() && Terms.confirmsFirmPledges(round.terms)
                ? event.getRound().getAskedEarly().getOrganizationIdsList()
                : event.getRound().getConfirmationRequested().getOrganizationIdsList();
        for (String memberId : confirmingIds) {
            Confirm.Builder confirm = Confirm.newBuilder().setTimeMillis(block.getTimeMillis());
            expect(memberId, round.id, StreamMessage.newBuilder().setConfirm(confirm));
        }
    }

    private void expectReply(Message message) {
        StreamMessage body = message.body();
        if (body.hasProbe() && block.getVersion().includesVersion4()) {
            ProbeAnswer.Builder reply = ProbeAnswer.newBuilder()
                    .setRequestTimeMillis(body.getProbe().getTimeMillis());
            expect(message.peerId(), StreamMessage.newBuilder().setProbeAnswer(reply));
        }
        if (!body.hasPrepare() && !body.hasConfirm() && !body.hasActivate() && !body.hasStandbyCall()) {
            return;
        }
        Participation participation =
                organization.participations.get(Identifiers.join(message.peerId(), body.getRoundName()));
        if (participation == null || !participation.version.includesVersion2()) {
            return;
        }
        if (body.hasPrepare()) {
            prepareMillisByRound
                    .computeIfAbsent(participation.roundId, _ -> new TreeSet<>())
                    .add(body.getPrepare().getTimeMillis());
        } else if (body.hasConfirm()) {
            Confirmed.Builder reply = Confirmed.newBuilder()
                    .setRequestTimeMillis(body.getConfirm().getTimeMillis());
            expect(
                    message.peerId(),
                    participation.roundId,
                    StreamMessage.newBuilder().setConfirmed(reply));
        } else {
            Activated.Builder reply = Activated.newBuilder()
                    .addAllNumbers(body.getActivate().getNumbersList())
                    .addAllNumbers(body.getStandbyCall().getNumbersList());
            expect(
                    message.peerId(),
                    participation.roundId,
                    StreamMessage.newBuilder().setActivated(reply));
        }
    }

    private void expect(String peerId, String roundId, StreamMessage.Builder body) {
        expect(peerId, body.setRoundName(Identifiers.getName(roundId)));
    }

    private void expect(String peerId, StreamMessage.Builder body) {
        expectedCounts.merge(new Expected(peerId, body.build()), 1, Integer::sum);
    }

    private void checkSent(String roundId, Message message) {
        StreamMessage body = message.body();
        switch (body.getKindCase()) {
            case CONFIRM, CONFIRMED, PROBE_ANSWER, NOTICE, WARNING -> takeExpected(message.peerId(), body);
            case ACTIVATED ->
                takeExpected(
                        message.peerId(),
                        body.toBuilder()
                                .setActivated(body.getActivated().toBuilder().clearUnissued())
                                .build());
            case VOTES -> {
                NavigableSet<Long> unanswered = prepareMillisByRound.get(roundId);
                if (unanswered != null) {
                    unanswered
                            .headSet(body.getVotes().getRequestTimeMillis(), true)
                            .clear();
                }
            }
            case OFFER -> {
                Participation participation = organization.participations.get(roundId);
                checkHash(
                        roundId,
                        "an Offer",
                        body.getTermsHash(),
                        participation == null ? ByteString.EMPTY : participation.getTermsHash());
            }
            case PREPARE -> {
                RoundModel round = organization.homeRounds.get(roundId);
                if (round != null
                        && body.getPrepare().getEarly() != (block.getTimeMillis() < round.terms.getDeadlineMillis())) {
                    violations.add(EARLY_REQUESTS, "round %s sent a Prepare whose early flag is wrong", roundId);
                }
            }
            case PLEDGE_ANSWER, OUTCOME -> checkHashOfHome(roundId, body);
            default -> {}
        }
    }

    private void checkHashOfHome(String roundId, StreamMessage body) {
        RoundModel round = organization.homeRounds.get(roundId);
        RoundHashChain hashes = round == null ? null : round.hashes;
        if (body.getPledgeAnswer().hasNumber()) {
            checkHash(
                    roundId,
                    "an acceptance",
                    body.getTermsHash(),
                    hashes == null ? ByteString.EMPTY : hashes.termsHash);
        } else if (body.hasOutcome()) {
            boolean hasPledges = body.getOutcome().getDispositions().getNumbersCount() > 0;
            checkHash(
                    roundId,
                    "an Outcome",
                    body.getOutcome().getLogHash(),
                    hashes != null && hasPledges ? hashes.decisionHash : ByteString.EMPTY);
        }
    }

    private void checkHash(String roundId, String subject, ByteString actual, ByteString expected) {
        if (!actual.equals(expected)) {
            violations.add(CERTIFIED_TERMS, "%s sent %s with a wrong hash in %s", organization.id, subject, roundId);
        }
    }

    private void takeExpected(String peerId, StreamMessage body) {
        Expected key = new Expected(peerId, body);
        if (expectedCounts.containsKey(key)) {
            expectedCounts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
        } else {
            report("had no cause to send", key);
        }
    }

    private void report(String problem, Expected message) {
        Check check = switch (message.body().getKindCase()) {
            case NOTICE -> NOTICES;
            case WARNING -> WARNINGS;
            case ACTIVATED -> SETTLEMENT;
            default -> FRESH_CONFIRMATION;
        };
        violations.add(
                check,
                "block %d of %s %s %s to %s",
                block.getHeight(),
                organization.id,
                problem,
                Json.print(message.body()),
                message.peerId());
    }

    private static boolean isToHome(StreamMessage message) {
        return switch (message.getKindCase()) {
            case OFFER,
                    WITHDRAW,
                    VOTES,
                    GRANT_REPORTS,
                    RECALL,
                    APPLIED,
                    EFFECT_REPORT,
                    EFFECTS_ACKNOWLEDGED,
                    CONFIRMED,
                    ACTIVATED,
                    DELIVERY_REPORT,
                    VALIDITY_REPORT,
                    STAND_DOWN_CONFIRMED -> true;
            default -> false;
        };
    }
}
