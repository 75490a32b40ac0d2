package dev.troth.core.day;

import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An accepted pledge of a round with intervals.
 *
 * @param terms validated terms
 * @param product the product of the pledge's resource
 * @param zones the distinct zones of the pledge's resource
 * @param window the pledge's own window, or the round's if it states none
 */
public record DayCandidate(
        String id,
        PledgeTerms terms,
        String product,
        List<String> zones,
        Window window,
        @Nullable PledgeGroup group) {}
