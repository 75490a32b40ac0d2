package dev.troth.cli.audit;

import dev.troth.audit.explain.EventDescriptions;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.cli.common.Text;
import dev.troth.proto.Outcome;
import java.util.ArrayList;
import java.util.List;

/** States what a participant's bundle proves, and what it does not. */
final class ParticipationText {
    private ParticipationText() {}

    static String summarize(VerifiedParticipation part) {
        Outcome outcome = part.findOutcome();
        String status = outcome == null ? "has no outcome" : EventDescriptions.describeOutcome(outcome.getSummary());
        return "round " + part.roundId() + " " + status
                + " at participant " + part.participantId()
                + (part.isAbandoned()
                        ? ", which ABANDONED it; "
                        : part.hasOnlySummary()
                                ? ", of which it lists no pledge; "
                                : part.isSettled() ? "; " : ", whose part is NOT settled; ")
                + part.received().size() + " messages from the home and "
                + part.sent().size() + " to it";
    }

    static List<String> listClaims(VerifiedParticipation part) {
        List<String> lines = new ArrayList<>();
        lines.add("proven: the sender of each listed message certified it, and the home announced the round's terms");
        if (part.disagreements().isEmpty()) {
            listAgreedFacts(part).forEach(fact -> lines.add("proven: " + fact));
        }
        part.disagreements().forEach(disagreement -> lines.add("disagreement: " + Text.sanitize(disagreement)));
        part.listUnprovenClaims().forEach(claim -> lines.add("not proven: " + claim));
        return lines;
    }

    private static List<String> listAgreedFacts(VerifiedParticipation part) {
        List<String> facts = new ArrayList<>();
        facts.add(
                "the home accepted each listed accepted pledge on the terms that " + part.participantId() + " offered");
        Outcome outcome = part.findOutcome();
        if (outcome != null) {
            facts.add("the home certified that the round " + EventDescriptions.describeOutcome(outcome.getSummary())
                    + (part.hasOnlySummary() || part.certifiesNoPledge()
                            ? ""
                            : ", and that it accepted exactly the listed "
                                    + outcome.getDispositions().getNumbersCount() + " pledges of "
                                    + part.participantId()));
        }
        if (part.certifiesNoPledge()) {
            facts.add(part.participantId() + " certified that it had no accepted pledge");
        }
        if (part.hasApplied()) {
            facts.add(part.participantId() + " logged exactly the effects and releases of that outcome");
        }
        if (part.isAbandoned()) {
            facts.add(part.participantId() + " retired the home before it had the outcome, and abandoned the round");
        }
        return facts;
    }
}
