"""The clearing rules of docs/conditions.md, written naively."""

from dataclasses import dataclass, replace

COMPOSITE_KINDS = ("all_of", "any_of", "at_least")


@dataclass(frozen=True)
class Member:
    """A pledge, as conditions see it."""

    # The kW that `requires_pledge` asks for by default, by its own id and those of the pledges that it replaced.
    required_kw_by_id: dict
    resource: str
    zone: str
    kw: int
    has_round_product: bool
    condition: dict

    @property
    def counted_kw(self) -> int:
        return self.kw if self.has_round_product else 0


@dataclass(frozen=True)
class Bid:
    """A pledge, as a cap sees it."""

    id: str
    kw: int
    min_kw: int
    price: int


def get_total_kw(members):
    return sum(member.counted_kw for member in members.values())


def evaluate_condition(condition, members, has_participants: bool = True):
    if not condition:
        return True
    [(kind, value)] = (each for each in condition.items() if each[0] != "min_kw")
    match kind:
        case "total_at_least_kw":
            return get_total_kw(members) >= value
        case "zone_total_at_least":
            return sum(each.counted_kw for each in members.values() if each.zone == value["zone"]) >= value["kw"]
        case "participants_at_least":
            return has_participants and len({each.resource for each in members.values()}) >= value
        case "requires_pledge":
            return any(
                each.kw >= condition.get("min_kw", each.required_kw_by_id[value])
                for each in members.values()
                if value in each.required_kw_by_id
            )
        case "requires_resource":
            return sum(each.kw for each in members.values() if each.resource == value) >= condition.get("min_kw", 1)
    results = [evaluate_condition(child, members, has_participants) for child in value["conditions"]]
    return sum(results) >= {"all_of": len(results), "any_of": 1, "at_least": value.get("count")}[kind]


def list_leaves(condition: dict) -> list[dict]:
    children = next((value["conditions"] for key, value in condition.items() if key in COMPOSITE_KINDS), None)
    return [leaf for child in children for leaf in list_leaves(child)] if children else [condition]


def solve_conditions(members):
    """Returns the largest subset of `members`, a dict by pledge id, in which every condition holds."""
    remaining = {key: each for key, each in members.items() if evaluate_condition(each.condition, members)}
    return members if len(remaining) == len(members) else solve_conditions(remaining)


def select_by_merit(members, bids, target_kw, cap_kw, unconfirmed_ids: set[str]):
    """Runs the first pass over `bids`, which are in order of acceptance, and returns the called kW by pledge id.

    The target must be met without `unconfirmed_ids`. Returns None if that pass ends above `cap_kw`, or if lowering a
    pledge makes a condition false or misses the target.
    """

    def meets_target(candidates: dict[str, Member]) -> bool:
        confirmed = {key: each for key, each in candidates.items() if key not in unconfirmed_ids}
        return get_total_kw(solve_conditions(confirmed)) >= target_kw

    # The sort is stable, so among equal prices the later pledge is visited first.
    for bid in sorted(bids, key=lambda each: each.price)[::-1]:
        excess_kw = get_total_kw(members) - cap_kw
        if excess_kw <= 0 or bid.id not in members or not members[bid.id].counted_kw:
            continue
        # The rule lowers a pledge in place of a release only if the target alone makes its condition true.
        target_only = {"": Member({}, "", "", target_kw, True, {})}
        is_independent = evaluate_condition(members[bid.id].condition, target_only, has_participants=False)
        if bid.kw - bid.min_kw < excess_kw or not is_independent:
            remaining = solve_conditions({key: each for key, each in members.items() if key != bid.id})
            if meets_target(remaining):
                members = remaining
                continue
        members = {**members, bid.id: replace(members[bid.id], kw=max(bid.min_kw, bid.kw - excess_kw))}
        if solve_conditions(members) != members or not meets_target(members):
            return None
    if get_total_kw(members) > cap_kw:
        return None
    return {bid.id: members[bid.id].kw for bid in bids if bid.id in members}
