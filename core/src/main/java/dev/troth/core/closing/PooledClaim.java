package dev.troth.core.closing;

import java.util.List;

/** A claim's part of its pool. The amounts are those of {@code SelectionLimit}, but can exceed the claim's pledges. */
public interface PooledClaim {
    /** Returns what the round last requested. */
    long getDemandKw();

    long getGrantedKw();

    long getAvailableKw();

    long getAttainableKw();

    /** Returns whether the owner has not reported since the deadline, so that what the claim lacks may be attainable. */
    boolean isProvisional();

    /** Returns whether an undecided round that has priority can still take a part of {@link #getDemandKw}. */
    boolean isContested();

    List<String> listHolderIds();

    List<String> listTakerIds();
}
