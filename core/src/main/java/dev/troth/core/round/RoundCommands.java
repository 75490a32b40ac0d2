package dev.troth.core.round;

import static dev.troth.proto.AbortReason.ABORT_REASON_CANCELLED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_DECIDED;
import static dev.troth.proto.Role.ROLE_ADMIN;
import static dev.troth.proto.Role.ROLE_OPERATOR;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.Membership;
import dev.troth.core.actor.Refusals;
import dev.troth.core.actor.RoundBudget;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.Caller;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundOpened;
import dev.troth.proto.RoundTerms;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides the commands that open and cancel a round. It changes nothing. */
final class RoundCommands {
    private RoundCommands() {}

    /** Returns why the home cannot open a round with a new name, or null. */
    static @Nullable CommandResult checkNewRound(
            String organizationId,
            Caller caller,
            RoundTerms terms,
            Membership membership,
            RoundBudget budget,
            EventLog log) {
        if (membership.leaving()) {
            return new CommandResult.Refused(Refusals.createLeavingError());
        }
        List<String> organizationIds = membership.activeIds();
        if (terms.getDeadlineMillis() <= log.getTimeMillis()) {
            return Refusals.refuse(
                    ERROR_CODE_INVALID_ARGUMENT,
                    "deadline=" + Instant.ofEpochMilli(terms.getDeadlineMillis()) + " must be after the current time "
                            + Instant.ofEpochMilli(log.getTimeMillis()));
        }

        for (String memberId : terms.getAudienceList()) {
            if (Collections.binarySearch(organizationIds, memberId) < 0) {
                return Refusals.refuse(
                        ERROR_CODE_INVALID_ARGUMENT, "audience names the unknown or retired organization " + memberId);
            }
        }
        int homeCount = log.getRules().has(Feature.FEDERATION_ROUND_BUDGET) ? membership.countAdmitted() : 1;
        if (!budget.hasCapacityFor(terms, homeCount)) {
            return Refusals.refuse(
                    ERROR_CODE_OVERLOADED,
                    "the unsettled rounds of " + organizationId + " have reached " + budget.describeLimit(homeCount));
        }
        if (log.getRules().has(Feature.FEDERATION_ROUND_BUDGET)
                && !budget.isWithinShare(caller.getSubject(), homeCount)) {
            return Refusals.refuse(
                    ERROR_CODE_OVERLOADED,
                    "the unsettled rounds of subject " + caller.getSubject() + " have reached 15/16 of "
                            + budget.describeLimit(homeCount));
        }
        return null;
    }

    static RoundOpened createOpened(
            String roundId, RoundTerms terms, Caller caller, Audience audience, Rules rules, EventLog log) {
        return RoundOpened.newBuilder()
                .setRulesVersion(rules.encode())
                .setSalt(
                        rules.has(Feature.CERTIFIED_TERMS)
                                ? RoundHashes.deriveSalt(log.getSaltSeed(), roundId)
                                : ByteString.EMPTY)
                .setTerms(terms)
                .setOpener(caller)
                .addAllAudience(audience.getOrganizationIds())
                .build();
    }

    /** Returns null if the caller may cancel the round, or if it is already cancelled. */
    static @Nullable CommandResult checkCancellation(RoundActor round, Caller caller, Rules blockRules) {
        String roundId = round.getId();
        boolean isPermittedOperator = caller.getRole() == ROLE_OPERATOR
                && (blockRules.has(Feature.CANCELLATION_BY_ANY_OPERATOR)
                        || caller.getSubject().equals(round.getOpenerSubject()));
        if (!isPermittedOperator && caller.getRole() != ROLE_ADMIN) {
            return Refusals.denyPermission(caller, "cancel round " + roundId);
        }
        if (!round.isCancellable()) {
            OutcomeSummary outcome = round.getOutcome();
            return outcome != null && outcome.getAbortReason() == ABORT_REASON_CANCELLED
                    ? null
                    : Refusals.refuse(
                            ERROR_CODE_ROUND_DECIDED,
                            "round " + roundId + (outcome == null ? " is certain to finalize" : " is already decided"));
        }
        return null;
    }

    /** Returns {@code organizationIds} and {@code homeId}, ascending and distinct. */
    static List<String> addHome(List<String> organizationIds, String homeId) {
        Set<String> audience = new TreeSet<>(organizationIds);
        audience.add(homeId);
        return List.copyOf(audience);
    }
}
