package dev.troth.checker;

import static dev.troth.checker.Check.EARLY_REQUESTS;

import dev.troth.proto.EarlyRequest;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Vote;
import java.util.HashSet;
import java.util.Set;

/** Follows what a round asks before its deadline, and checks that it takes no step of closing until then. */
final class EarlyRequestModel {
    private static final long MAX_LEAD_MILLIS = 1_000;

    private final RoundModel round;
    private final Violations violations;
    private final Set<String> askedIds = new HashSet<>(0);
    private int attempt;

    EarlyRequestModel(RoundModel round, Violations violations) {
        this.round = round;
        this.violations = violations;
    }

    /** Call it before the round applies {@code event}. */
    void apply(RoundEvent event, long timeMillis) {
        switch (event.getKindCase()) {
            case ASKED_EARLY -> applyRequest(event.getAskedEarly(), timeMillis);
            case ATTEMPT_STARTED,
                    VOTES_REQUESTED,
                    GRACE_RESTARTED,
                    GRACE_ELAPSED,
                    PARKED,
                    READINESS_CHANGED,
                    GRANTS_YIELDED,
                    PRECOMMITTED,
                    CONFIRMATION_REQUESTED,
                    CONFIRMATION_TIMED_OUT -> {
                if (timeMillis < round.terms.getDeadlineMillis()) {
                    report("logged " + event.getKindCase() + " before its deadline");
                }
                attempt = Math.max(attempt, event.getAttemptStarted().getAttempt());
            }
            default -> {}
        }
    }

    /** In the first attempt, an early Confirm stands for the Prepare of a firm pledge. */
    boolean isReadyUnasked(HomePledge pledge) {
        return !pledge.shared && attempt == 1 && askedIds.contains(pledge.organizationId);
    }

    private void applyRequest(EarlyRequest request, long timeMillis) {
        long leadMillis = round.terms.getDeadlineMillis() - timeMillis;
        if (leadMillis <= 0 || leadMillis > MAX_LEAD_MILLIS || round.outcome != null) {
            report("asked early with lead_millis=" + leadMillis + " or after its decision");
        }
        if (round.pledgedKw < round.terms.getTargetKw()) {
            report("asked early with pledged_kw=" + round.pledgedKw + ", below its target");
        }
        for (String id : request.getOrganizationIdsList()) {
            if (id.equals(round.homeId) || !askedIds.add(id)) {
                report("asked " + id + " early, which is the home or was asked already");
            }
        }
        for (int number : request.getNumbersList()) {
            HomePledge pledge = round.findPledge(number);
            if (pledge == null
                    || !pledge.shared
                    || pledge.withdrawn
                    || pledge.cancelled
                    || pledge.vote != Vote.VOTE_IDLE
                    || !askedIds.contains(pledge.organizationId)) {
                report("asked number " + number
                        + " early, which is not an idle shared pledge of an organization that was asked");
            }
        }
    }

    private void report(String detail) {
        violations.add(EARLY_REQUESTS, "round %s %s", round.id, detail);
    }
}
