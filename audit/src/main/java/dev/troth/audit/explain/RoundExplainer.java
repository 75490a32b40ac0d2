package dev.troth.audit.explain;

import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.bundle.VerifiedRound.CertifiedEvent;
import dev.troth.proto.Event;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundExplanation;
import dev.troth.protocol.Identifiers;
import java.util.Locale;

/** Explains a home's bundle, with one timeline entry per event. */
public final class RoundExplainer {
    private RoundExplainer() {}

    public static RoundExplanation explain(VerifiedRound round) {
        ExplanationBuilder builder = new ExplanationBuilder();
        EventDescriptions descriptions = new EventDescriptions(builder::getPledgeId);
        String homeId = Identifiers.getOrganizationId(round.roundId());
        for (CertifiedEvent certified : round.events()) {
            Event event = certified.event();
            RoundEvent roundEvent = event.getRound();
            builder.applyEvent(roundEvent, event.getTimeMillis());
            builder.addTimelineEntry(certified.header())
                    .setSequence(event.getSequence())
                    .setOrganizationId(
                            roundEvent.hasCause() ? roundEvent.getCause().getSender() : homeId)
                    .setKind(roundEvent.getKindCase().name().toLowerCase(Locale.ROOT))
                    .setDescription(descriptions.describeEvent(roundEvent));
        }
        return builder.finishExplanation(round.roundId(), round.isSettled()).build();
    }
}
