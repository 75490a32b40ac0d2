package dev.troth.core.actor;

import dev.troth.protocol.Identifiers;
import java.util.List;

/** The lists of round ids that say which rounds have a resource's capacity. */
public final class Holders {
    /** A busy resource backs thousands of rounds. Naming a few keeps messages, rows and search time bounded. */
    public static final int MAX_NAMED_ROUNDS = 4;

    private Holders() {}

    public static void requireValid(List<String> roundIds) throws InvalidMessageException {
        if (roundIds.size() > MAX_NAMED_ROUNDS || !roundIds.stream().allMatch(Identifiers::isValidId)) {
            throw new InvalidMessageException("taken_by must hold at most " + MAX_NAMED_ROUNDS + " valid round ids");
        }
    }
}
