"""The clearing rules of docs/conditions.md, written naively."""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Member:
    """A pledge, as conditions see it."""

    # Its own id, and the ids of the pledges that it replaced.
    ids: frozenset
    resource: str
    zone: str
    # 0 for a pledge of another product than the round's.
    counted_kw: int
    condition: dict


@dataclass(frozen=True)
class Bid:
    """A pledge, as a cap sees it."""

    id: str
    kw: int
    min_kw: int
    price: int


def get_total_kw(members):
    return sum(member.counted_kw for member in members.values())


def evaluate_condition(condition, members):
    if not condition:
        return True
    [(kind, value)] = condition.items()
    match kind:
        case "total_at_least_kw":
            return get_total_kw(members) >= value
        case "zone_total_at_least":
            return sum(each.counted_kw for each in members.values() if each.zone == value["zone"]) >= value["kw"]
        case "participants_at_least":
            return len({each.resource for each in members.values()}) >= value
        case "requires_pledge":
            return any(value in each.ids for each in members.values())
        case "requires_resource":
            return any(value == each.resource for each in members.values())
    results = [evaluate_condition(child, members) for child in value["conditions"]]
    return sum(results) >= {"all_of": len(results), "any_of": 1, "at_least": value.get("count")}[kind]


def solve_conditions(members):
    """Returns the largest subset of `members`, a dict by pledge id, in which every condition holds."""
    remaining = {key: each for key, each in members.items() if evaluate_condition(each.condition, members)}
    return members if len(remaining) == len(members) else solve_conditions(remaining)


def select_by_merit(members, bids, target_kw, cap_kw):
    """Runs the first pass over `bids`, which are in order of acceptance, and returns the called kW by pledge id.

    Returns None if that pass ends above `cap_kw`, or if lowering a pledge makes a condition false.
    """
    # The sort is stable, so among equal prices the later pledge is visited first.
    for bid in sorted(bids, key=lambda each: each.price)[::-1]:
        excess_kw = get_total_kw(members) - cap_kw
        if excess_kw <= 0 or bid.id not in members or not members[bid.id].counted_kw:
            continue
        if bid.kw - bid.min_kw < excess_kw:
            remaining = solve_conditions({key: each for key, each in members.items() if key != bid.id})
            if get_total_kw(remaining) >= target_kw:
                members = remaining
                continue
        members = {**members, bid.id: replace(members[bid.id], counted_kw=max(bid.min_kw, bid.kw - excess_kw))}
        if solve_conditions(members) != members:
            return None
    if get_total_kw(members) > cap_kw:
        return None
    return {bid.id: members[bid.id].counted_kw or bid.kw for bid in bids if bid.id in members}
