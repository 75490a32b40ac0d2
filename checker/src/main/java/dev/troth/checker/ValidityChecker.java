package dev.troth.checker;

import static dev.troth.checker.Check.WARNINGS;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import dev.troth.protocol.Identifiers;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Checks that an owner expires an acknowledgement when its {@code valid_for} has passed, and only then. A timely renewal
 * logs no event, so it reads the commands, and counts each one of an agent of the resource or of an admin.
 */
final class ValidityChecker {
    private final Map<String, LocalPledge> pledgesByName;
    private final Map<String, Participation> participations;
    private final Violations violations;
    private final Map<String, Long> expiryMillisByName = new HashMap<>();

    /** Of the current block: the last change of each acknowledgement, which is true for an expiry. */
    private final Map<String, Boolean> changesByName = new LinkedHashMap<>();

    ValidityChecker(
            Map<String, LocalPledge> pledgesByName, Map<String, Participation> participations, Violations violations) {
        this.pledgesByName = pledgesByName;
        this.participations = participations;
        this.violations = violations;
    }

    void applyChange(String name, LocalPledge pledge, boolean isExpired, BlockContext block) {
        if (!block.getVersion().includesVersion5()
                || pledge.effectResponse != EFFECT_RESPONSE_ACKNOWLEDGED
                || pledge.acknowledgementExpired == isExpired) {
            violations.add(WARNINGS, "pledge %s cannot change to acknowledgement_expired=%b", name, isExpired);
        }
        pledge.acknowledgementExpired = isExpired;
        changesByName.put(name, isExpired);
    }

    /** Call it after the events of each block of rules version 5. */
    void endBlock(BlockContext block) {
        for (CommandBatch batch : block.commandBatches) {
            batch.getCommandsList().stream()
                    .map(Command::getRespondToEffect)
                    .filter(request -> request.getResponse() == EFFECT_RESPONSE_ACKNOWLEDGED)
                    .forEach(request -> applyRequest(batch.getCaller(), request, block.getTimeMillis()));
        }
        changesByName.forEach((name, isExpired) -> {
            Long expiryMillis = isExpired ? expiryMillisByName.remove(name) : null;
            if (!isExpired) {
                violations.add(WARNINGS, "the acknowledgement of %s was renewed without a request", name);
            } else if (expiryMillis == null || block.getTimeMillis() < expiryMillis) {
                violations.add(WARNINGS, "the acknowledgement of %s expired within its valid_for", name);
            }
        });
        changesByName.clear();
    }

    /** Call it once {@code roundIds} are final. Every timer that was due by {@code timeMillis} must have fired. */
    void checkExpiredBy(Set<String> roundIds, long timeMillis) {
        expiryMillisByName.entrySet().removeIf(entry -> {
            LocalPledge pledge = pledgesByName.get(entry.getKey());
            if (pledge == null || !roundIds.contains(pledge.roundId)) {
                return false;
            }
            if (entry.getValue() <= timeMillis && !pledge.isCancelled()) {
                violations.add(
                        WARNINGS, "the acknowledgement of %s did not expire at %d", pledge.name, entry.getValue());
            }
            return true;
        });
    }

    private void applyRequest(Caller caller, RespondToEffectRequest request, long timeMillis) {
        String name = Identifiers.isValidId(request.getEffectId()) ? Identifiers.getName(request.getEffectId()) : "";
        LocalPledge pledge = pledgesByName.get(name);
        Participation round = pledge == null ? null : participations.get(pledge.roundId);
        if (pledge == null
                || round == null
                || !round.version.includesVersion4()
                || pledge.effectResponse == EFFECT_RESPONSE_UNSPECIFIED
                || timeMillis >= pledge.window.getEndMillis()
                || !request.getInstance().equals(pledge.claimant)
                || !(caller.getRole() == Role.ROLE_ADMIN
                        || (caller.getRole() == Role.ROLE_AGENT && pledge.resource.hasAgent(caller.getSubject())))) {
            return;
        }
        changesByName.remove(name, false);
        expiryMillisByName.remove(name);
        long expiryMillis = Math.max(timeMillis + request.getValidForMillis(), pledge.window.getStartMillis());
        if (request.getValidForMillis() > 0 && expiryMillis < pledge.window.getEndMillis()) {
            expiryMillisByName.put(name, expiryMillis);
        }
    }
}
