package dev.troth.core.escrow;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_TOO_LARGE;

import dev.troth.core.owner.resource.GroupEscrow;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.proto.ApiError;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules for a new pledge of a round with intervals. A member of a group must fit with its group's new worst case. */
final class GroupAdmission {
    /** Visiting this many members costs one unit of {@link WorkBudget}. */
    private static final long MEMBERS_PER_WORK = 32;

    private GroupAdmission() {}

    /** Returns why {@code terms} contradict their group's live members, or the pledge that they replace; or null. */
    static @Nullable ApiError checkConsistency(
            Holdings holdings, RoundPledges round, PledgeTerms terms, @Nullable OwnPledge replaced) {
        PledgeGroup group = terms.getGroup();
        if (replaced != null
                && replaced.getRound().equals(round)
                && (!round.getWindow(terms).equals(replaced.getWindow())
                        || !group.equals(replaced.getTerms().getGroup()))) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_ARGUMENT,
                    "replaces=" + terms.getReplaces() + " must be a pledge with the same window and group");
        }
        GroupHolds.Group live = terms.hasGroup() ? holdings.findGroup(round, group.getName()) : null;
        if (live != null && !live.getTerms().equals(group)) {
            boolean differsInCount = live.getTerms().getMaxCount() != group.getMaxCount();
            return ApiErrors.create(
                    ERROR_CODE_INVALID_ARGUMENT,
                    (differsInCount
                                    ? "group.max_count=" + group.getMaxCount() + " must be "
                                            + live.getTerms().getMaxCount()
                                    : "group.max_kwh=" + group.getMaxKwh() + " must be "
                                            + live.getTerms().getMaxKwh())
                            + ", as in the other members of group " + group.getName());
        }
        return live == null || replaced != null || live.getMemberCount() < Limits.MAX_GROUP_SIZE
                ? null
                : ApiErrors.create(
                        ERROR_CODE_TOO_LARGE,
                        "group " + group.getName() + " has " + Limits.MAX_GROUP_SIZE + " members, which is the limit");
    }

    /** Returns the work of {@link #checkMember} that a pledge without a group does not have. */
    static long estimateWork(Holdings holdings, RoundPledges round, PledgeTerms terms) {
        GroupHolds.Group live = holdings.findGroup(round, terms.getGroup().getName());
        if (live == null) {
            return 0;
        }
        long visitCount = live.getMemberCount()
                + MEMBERS_PER_WORK * live.getEscrow().getPower().size();
        return visitCount * (1 + holdings.getCapacity().countPeriods(round.getWindow())) / MEMBERS_PER_WORK;
    }

    /** As {@link Admission#checkPledge}, for {@code terms} with a consistent group. */
    static @Nullable ApiError checkMember(
            ResourceActor resource, RoundPledges round, PledgeTerms terms, @Nullable OwnPledge replaced, Rules rules) {
        Holdings holdings = resource.getHoldings();
        Window window = round.getWindow(terms);
        GroupHolds.Group group = Objects.requireNonNullElseGet(
                holdings.findGroup(round, terms.getGroup().getName()),
                () -> new GroupHolds.Group(round, terms.getGroup()));
        GroupEscrow current = group.getEscrow();
        GroupEscrow extended = group.computeEscrowWith(
                new GroupEscrow.Member(window, terms.getKw()),
                replaced == null ? GroupHolds.NO_INDEX : replaced.getIndex());
        Capacity capacity = holdings.getCapacity();
        Window span = capacity.getConflictSpan(window);
        List<WindowClaims> claims = holdings.getClaims().streamOverlapping(span).toList();
        long[] fittingKw = claims.stream()
                .mapToLong(claimed -> claimed.getLargestFittingKw(capacity.getUnreservedKw(claimed.getWindow()), rules))
                .toArray();

        // The test restores the capacity, and so changes no later answer.
        capacity.addGroup(current, -1);
        capacity.addGroup(extended, 1);
        boolean fits = capacity.getAttainableKw(window) >= 0
                && IntStream.range(0, claims.size())
                        .allMatch(index -> fittingKw[index] == 0
                                || capacity.getUnreservedKw(claims.get(index).getWindow()) >= fittingKw[index]);
        boolean fitsBesideGrants = capacity.getUnlockedKw(window) >= 0;
        capacity.addGroup(extended, -1);
        capacity.addGroup(current, 1);

        if (fits && fitsBesideGrants) {
            return null;
        }
        String problem = "group " + terms.getGroup().getName() + " with kw=" + terms.getKw() + " in window "
                + Windows.format(window) + " does not fit resource " + resource.getId();
        if (fits) {
            return ApiErrors.create(
                    ERROR_CODE_OVERLOADED,
                    problem + " beside the grants of undecided rounds; retry when those rounds are decided");
        }
        Stream<RoundPledges> claiming = claims.stream()
                .flatMap(claimed -> claimed.listLargestFirst().stream())
                .map(claim -> claim.round);
        return ApiErrors.create(
                ERROR_CODE_INSUFFICIENT_CAPACITY,
                problem
                        + (capacity.hasEnergyBudget()
                                ? " within its capacity and energy budgets; max_count and max_kwh limit the energy"
                                        + " that a group holds"
                                : "")
                        + Admission.describeHolders(holdings.listHolderIds(span, claiming)));
    }
}
