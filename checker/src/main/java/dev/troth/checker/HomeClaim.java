package dev.troth.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What a home may assume about one resource for a version 4 round, given its requests and the owner's reports. */
final class HomeClaim {
    final String ownerId;
    final List<HomePledge> pledges = new ArrayList<>(1);
    int sequence;
    long grantedKw;
    long expectedKw = Long.MAX_VALUE;
    long attainableKw = Long.MAX_VALUE;

    HomeClaim(String ownerId) {
        this.ownerId = ownerId;
    }

    /** Returns the pledged kW of this claim's part of {@code members}, which has pledge indexes. */
    long sumKw(BitSet members) {
        return pledges.stream()
                .filter(pledge -> members.get(pledge.number - 1))
                .mapToLong(pledge -> pledge.kw)
                .sum();
    }
}
