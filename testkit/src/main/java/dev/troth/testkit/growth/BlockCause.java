package dev.troth.testkit.growth;

import dev.troth.proto.Command;
import dev.troth.proto.StreamMessage;

/** What a block or a slice contains, most urgent first. A census counts each once, under its first cause. */
public enum BlockCause {
    PARTICIPANT_OUTCOME,
    PROBE_OR_GRANT_REQUEST,
    /** The block sends an outcome, a probe or a grant request. */
    CLOSING_TIMER,
    PROBE_ANSWER_OR_GRANT_REPORT,
    PLEDGE_COMMAND,
    OFFER,
    PLEDGE_ANSWER,
    OTHER_COMMAND,
    OTHER_MESSAGE,
    APPLIED_OR_EFFECT_REPORT,
    ANNOUNCEMENT,
    BYSTANDER_OUTCOME,
    STREAM_ACKNOWLEDGEMENT,
    /** The block has no input. */
    OTHER_TIMER;

    static BlockCause classifyMessage(StreamMessage message) {
        return switch (message.getKindCase()) {
            case OUTCOME ->
                message.getOutcome().getDispositions().getNumbersCount() > 0 ? PARTICIPANT_OUTCOME : BYSTANDER_OUTCOME;
            case CLOSURE_ENTRY -> PARTICIPANT_OUTCOME;
            case PROBE, GRANT_REQUESTS, POOL_REQUESTS -> PROBE_OR_GRANT_REQUEST;
            case PROBE_ANSWER, GRANT_REPORTS, POOL_REPORTS -> PROBE_ANSWER_OR_GRANT_REPORT;
            case OFFER -> OFFER;
            case PLEDGE_ANSWER -> PLEDGE_ANSWER;
            case APPLIED, EFFECT_REPORT, EFFECTS_ACKNOWLEDGED -> APPLIED_OR_EFFECT_REPORT;
            case ANNOUNCE -> ANNOUNCEMENT;
            case CONTROL -> STREAM_ACKNOWLEDGEMENT;
            default -> OTHER_MESSAGE;
        };
    }

    static BlockCause classifyCommand(Command command) {
        return command.hasSubmitPledge() ? PLEDGE_COMMAND : OTHER_COMMAND;
    }
}
