package dev.troth.audit.export;

import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.EffectReport;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.StreamMessage;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Counts the messages that a participant's state, or its messages so far, imply and that a search has not found yet. */
final class OutstandingMessages {
    private long unansweredCount;
    private boolean awaitsApplied;
    private long unexplainedEffectCount;
    private long acknowledgedCount;
    private long unreportedDeclineCount;
    private final Set<Integer> acknowledgedNumbers = new HashSet<>();
    private long windowEndMillis;

    /** An EXPIRED response is in the block of the Outcome or the Activate that caused it, so it needs no count. */
    void expectPledge(Pledge pledge) {
        unexplainedEffectCount += pledge.getEffectIssued() ? 1 : 0;
        acknowledgedCount += pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED ? 1 : 0;
        unreportedDeclineCount += pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_DECLINED ? 1 : 0;
    }

    void recordMessage(StreamMessage message) {
        switch (message.getKindCase()) {
            case ANNOUNCE ->
                windowEndMillis = message.getAnnounce().getTerms().getWindow().getEndMillis();
            case OFFER, WITHDRAW -> unansweredCount++;
            case PLEDGE_ANSWER, WITHDRAW_ANSWER -> unansweredCount--;
            case OUTCOME -> {
                Dispositions dispositions = message.getOutcome().getDispositions();
                awaitsApplied = dispositions.getNumbersCount() > 0;
                unexplainedEffectCount -=
                        Collections.frequency(dispositions.getDispositionsList(), Disposition.DISPOSITION_COMMITTED)
                                - dispositions.getDetailsList().stream()
                                        .filter(DispositionDetail::getDeferred)
                                        .count();
            }
            case APPLIED -> awaitsApplied = false;
            case ACTIVATE -> unexplainedEffectCount -= message.getActivate().getNumbersCount();
            case EFFECT_REPORT -> recordReport(message.getEffectReport());
            default -> {}
        }
    }

    boolean isEmpty() {
        return unansweredCount <= 0
                && !awaitsApplied
                && unexplainedEffectCount <= 0
                && unreportedDeclineCount <= 0
                && acknowledgedNumbers.size() >= acknowledgedCount;
    }

    long getWindowEndMillis() {
        return windowEndMillis;
    }

    private void recordReport(EffectReport report) {
        if (report.getResponse() == EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED) {
            acknowledgedNumbers.add(report.getNumber());
        } else if (report.getResponse() == EffectResponse.EFFECT_RESPONSE_DECLINED) {
            acknowledgedNumbers.remove(report.getNumber());
            unreportedDeclineCount--;
        }
    }
}
