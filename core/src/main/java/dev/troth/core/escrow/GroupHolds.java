package dev.troth.core.escrow;

import dev.troth.core.owner.resource.GroupEscrow;
import dev.troth.core.owner.resource.GroupEscrow.Member;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one resource. They derive from its live pledges. An outcome removes the members one by one, so a removal
 * reaches the {@link Capacity} only with {@link #updateCapacity}, which must precede each read.
 */
final class GroupHolds {
    static final int NO_INDEX = -1;

    /** A pending replacement and the pledge at {@code replacedIndex} count as one member, with the larger kW. */
    private record LiveMember(Member member, int replacedIndex) {}

    private record Key(String roundId, String name) {}

    static final class Group {
        private final RoundPledges round;
        private final PledgeGroup terms;
        /** By {@link OwnPledge#getIndex}. */
        private final Map<Integer, LiveMember> members = new LinkedHashMap<>();
        /** What the capacity has of this group. */
        private GroupEscrow escrow;

        private boolean isOutdated;

        Group(RoundPledges round, PledgeGroup terms) {
            this.round = round;
            this.terms = terms;
            escrow = new GroupEscrow(terms, List.of());
        }

        PledgeGroup getTerms() {
            return terms;
        }

        int getMemberCount() {
            return members.size();
        }

        GroupEscrow getEscrow() {
            return escrow;
        }

        /** Returns the escrow with a further member, which replaces the one at {@code replacedIndex} unless that is {@link #NO_INDEX}. */
        GroupEscrow computeEscrowWith(Member added, int replacedIndex) {
            if (replacedIndex == NO_INDEX) {
                return escrow.withMember(added);
            }
            Map<Integer, LiveMember> extended = new LinkedHashMap<>(members);
            extended.put(Integer.MAX_VALUE, new LiveMember(added, replacedIndex));
            return computeEscrow(extended, _ -> true);
        }

        private GroupEscrow computeEscrow(Map<Integer, LiveMember> live, IntPredicate isIncluded) {
            Map<Integer, Member> merged = new LinkedHashMap<>();
            live.forEach((index, entry) -> {
                if (isIncluded.test(index)) {
                    merged.merge(
                            live.containsKey(entry.replacedIndex) ? entry.replacedIndex : index,
                            entry.member,
                            (first, second) -> first.kw() >= second.kw() ? first : second);
                }
            });
            return new GroupEscrow(terms, List.copyOf(merged.values()));
        }

        private void setEscrow(GroupEscrow changed, Capacity capacity) {
            capacity.addGroup(escrow, -1);
            capacity.addGroup(changed, 1);
            escrow = changed;
        }
    }

    private final Map<Key, Group> groups = new LinkedHashMap<>();
    private final List<Key> outdatedKeys = new ArrayList<>();

    /** Call it when {@code pledge}, a member of {@code terms} in {@code window}, begins or ceases to be live. */
    void setMembership(OwnPledge pledge, PledgeGroup terms, Window window, boolean isLive, Capacity capacity) {
        if (isLive) {
            // An emptied group of the same name can have other limits.
            updateCapacity(capacity);
        }
        var key = new Key(pledge.getRound().getId(), terms.getName());
        Group group = groups.computeIfAbsent(key, _ -> new Group(pledge.getRound(), terms));
        if (isLive) {
            OwnPledge replaced = pledge.findReplaced();
            var added = new LiveMember(
                    new Member(window, pledge.getKw()), replaced == null ? NO_INDEX : replaced.getIndex());
            group.setEscrow(group.computeEscrowWith(added.member, added.replacedIndex), capacity);
            group.members.put(pledge.getIndex(), added);
        } else {
            group.members.remove(pledge.getIndex());
            if (!group.isOutdated) {
                group.isOutdated = true;
                outdatedKeys.add(key);
            }
        }
    }

    void updateCapacity(Capacity capacity) {
        for (Key key : outdatedKeys) {
            groups.computeIfPresent(key, (_, group) -> {
                group.isOutdated = false;
                group.setEscrow(group.computeEscrow(group.members, _ -> true), capacity);
                return group.members.isEmpty() ? null : group;
            });
        }
        outdatedKeys.clear();
    }

    boolean isEmpty() {
        return groups.isEmpty();
    }

    @Nullable
    Group findGroup(RoundPledges round, String name) {
        return groups.get(new Key(round.getId(), name));
    }

    List<GroupEscrow> listEscrows(boolean withDeclined) {
        return groups.values().stream()
                .map(group -> withDeclined
                        ? group.escrow
                        : group.computeEscrow(
                                group.members,
                                index -> !group.round.getPledge(index).isDeclined()))
                .toList();
    }
}
