package dev.troth.checker;

import dev.troth.protocol.Mutation;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Activates the planted bug that {@code TROTH_MUTATION} names, such as {@code skipped-fsync}. */
public final class MutationSelector implements Mutation.Selector {
    @Override
    public @Nullable Mutation selectMutation() {
        String name = System.getenv("TROTH_MUTATION");
        return name == null
                ? null
                : Mutation.valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
    }
}
