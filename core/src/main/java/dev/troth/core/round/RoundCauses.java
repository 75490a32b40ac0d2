package dev.troth.core.round;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.proto.Event;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.SharedAnswers;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The messages that a round's event rests on, which its bundle proves. */
public final class RoundCauses {
    private RoundCauses() {}

    /** Each location has the height of the block that delivered it. A malformed event has none, and does not replay. */
    public static List<MessageLocation> listCauses(Event event) {
        if (event.getRound().hasCause()) {
            return List.of(event.getRound().getCause().toBuilder()
                    .setHeight(event.getHeight())
                    .build());
        }
        SharedAnswers answers = event.getRound().getConfirmed();
        int count = answers.getOrganizationIdsCount();
        boolean isParallel = answers.getAgeMillisCount() == count
                && answers.getRoundTripMillisCount() == count
                && answers.getSequencesCount() == count
                && answers.getHeightDistancesCount() == count;
        return IntStream.range(0, isParallel ? count : 0)
                .mapToObj(position -> MessageLocation.newBuilder()
                        .setSender(answers.getOrganizationIds(position))
                        .setSequence(answers.getSequences(position))
                        .setHeight(event.getHeight() - answers.getHeightDistances(position))
                        .build())
                .toList();
    }

    /** Returns the {@code confirmed} of {@code event} if the round accepts each answer, and its message is as stated. */
    static RoundEvent checkAnswers(
            RoundActor round, Event event, Function<MessageLocation, @Nullable StreamMessage> inboundMessages)
            throws InvalidMessageException {
        Confirmations confirmations = round.findConfirmations();
        List<MessageLocation> causes = listCauses(event);
        if (confirmations == null || causes.isEmpty()) {
            throw new InvalidMessageException("the round takes no answer, or the lists are empty or not parallel");
        }
        SharedAnswers answers = event.getRound().getConfirmed();
        int previousIndex = Audience.ABSENT;
        for (int position = 0; position < causes.size(); position++) {
            String sender = causes.get(position).getSender();
            int index = round.getAudience().findIndex(sender);
            long ageMillis = answers.getAgeMillis(position);
            long requestMillis = event.getTimeMillis() - ageMillis;
            long roundTripMillis = answers.getRoundTripMillis(position);
            StreamMessage message = inboundMessages.apply(causes.get(position));
            if (message == null
                    || !message.hasConfirmed()
                    || message.getConfirmed().getRequestTimeMillis() != requestMillis) {
                throw new InvalidMessageException(
                        "the message of " + sender + " is not a Confirmed with request_time_millis=" + requestMillis);
            }
            if (index <= previousIndex
                    || !confirmations.acceptsAnswer(index, requestMillis)
                    || roundTripMillis < 0
                    || roundTripMillis > ageMillis) {
                throw new InvalidMessageException("the answer of " + sender + " is out of order or too old, or has"
                        + " round_trip_millis=" + roundTripMillis + " with age_millis=" + ageMillis);
            }
            previousIndex = index;
        }
        return RoundEvent.newBuilder().setConfirmed(answers).build();
    }
}
