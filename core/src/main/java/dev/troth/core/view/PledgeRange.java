package dev.troth.core.view;

import dev.troth.proto.Pledge;
import java.util.List;
import java.util.function.Predicate;

/** An immutable snapshot of consecutive pledges of a round, in their stored form. Any thread may use it. */
@FunctionalInterface
public interface PledgeRange {
    /** Decodes the accepted pledges whose resource id passes {@code resourceFilter}. */
    List<Pledge> listPledges(Predicate<String> resourceFilter);
}
