package dev.troth.checker;

import static dev.troth.checker.Check.FRESH_CONFIRMATION;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.checker.BlockContext.Message;
import dev.troth.proto.Event;
import dev.troth.proto.SharedAnswers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that each answer in a round's log is a Confirmed that its home received for a Confirm that it sent. */
final class SharedAnswerChecker {
    private record Request(String peerId, long timeMillis) {}

    private final String homeId;
    private final Violations violations;
    private final Set<Request> sentRequests = new HashSet<>();
    private final Map<Request, Long> arrivalMillisByRequest = new HashMap<>();

    SharedAnswerChecker(String homeId, Violations violations) {
        this.homeId = homeId;
        this.violations = violations;
    }

    void checkBlock(BlockContext block, List<Event> events) throws InvalidProtocolBufferException {
        for (Message message : block.listReceived()) {
            if (message.body().hasConfirmed() && message.body().getRoundName().isEmpty()) {
                var request = new Request(
                        message.peerId(), message.body().getConfirmed().getRequestTimeMillis());
                if (sentRequests.remove(request)) {
                    arrivalMillisByRequest.put(request, block.getTimeMillis());
                }
            }
        }
        for (Event event : events) {
            checkAnswers(event.getActorId(), event.getRound().getConfirmed(), block.getTimeMillis());
        }
        for (Message message : block.listSent()) {
            if (message.body().hasConfirm()
                    && (message.body().getConfirm().getTimeMillis() != block.getTimeMillis()
                            || !sentRequests.add(new Request(message.peerId(), block.getTimeMillis())))) {
                violations.add(
                        FRESH_CONFIRMATION,
                        "block %d of %s sent %s a Confirm twice or with another time",
                        block.getHeight(),
                        homeId,
                        message.peerId());
            }
        }
    }

    private void checkAnswers(String roundId, SharedAnswers answers, long timeMillis) {
        for (int index = 0; index < answers.getOrganizationIdsCount(); index++) {
            var request = new Request(answers.getOrganizationIds(index), timeMillis - answers.getAgeMillis(index));
            Long arrivalMillis = arrivalMillisByRequest.get(request);
            if (arrivalMillis == null || arrivalMillis != request.timeMillis() + answers.getRoundTripMillis(index)) {
                violations.add(
                        FRESH_CONFIRMATION,
                        "round %s logged an answer of %s that its home did not receive then",
                        roundId,
                        request.peerId());
            }
        }
    }
}
