package dev.troth.core.escrow;

import dev.troth.proto.Window;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the resources of one organization store together, to save memory. */
final class SharedTables {
    final PledgeLinks links = new PledgeLinks();
    final NamedRounds namedRounds = new NamedRounds();
    final Function<Window, Reservation> reservationFactory = window -> new Reservation(window, this);

    private final Map<String, Subject> subjectsByName = new HashMap<>();

    Subject getOrCreateSubject(String name) {
        return subjectsByName.computeIfAbsent(name, Subject::new);
    }

    @Nullable
    Subject findSubject(String name) {
        return subjectsByName.get(name);
    }
}
