"""The API's JSON objects.

Times are RFC 3339 strings, which `datetime.fromisoformat` parses. A response omits a `NotRequired` field that is 0,
false or empty.
"""

from typing import Any, Literal, NotRequired, Required, TypedDict

Escrow = Literal["FIRM", "SHARED"]
EffectResponse = Literal["ACKNOWLEDGED", "DECLINED"]
Role = Literal["ADMIN", "OPERATOR", "AGENT", "AUDITOR"]
Receipt = dict[str, Any]
DeclineCause = Literal["STAND_DOWN", "UNACKNOWLEDGED", "RETIRED"]


class Retirement(TypedDict):
    id: str
    state: Literal["LEAVING", "RETIRING", "RETIRED"]
    reason: NotRequired[str]
    stream_withheld: NotRequired[bool]
    waiting_for: NotRequired[str]


class Token(TypedDict):
    name: str
    role: Role
    subject: NotRequired[str]
    revoked: bool
    expires_at: NotRequired[str]
    expired: NotRequired[bool]


class Window(TypedDict):
    start: str
    end: str


class ZoneTotal(TypedDict):
    zone: str
    kw: int


class ConditionList(TypedDict):
    conditions: list["Condition"]


class ConditionThreshold(ConditionList):
    count: int


class Condition(TypedDict, total=False):
    """Has exactly one key, and optionally `min_kw` beside `requires_pledge` or `requires_resource`."""

    total_at_least_kw: int
    zone_total_at_least: ZoneTotal
    participants_at_least: int
    requires_pledge: str
    requires_resource: str
    all_of: ConditionList
    any_of: ConditionList
    at_least: ConditionThreshold
    min_kw: int


class CapacityStep(TypedDict):
    window: Window
    capacity_kw: NotRequired[int]


class EnergyBudget(TypedDict):
    period: Window
    energy_kwh: NotRequired[int]


class ResourceTerms(TypedDict, total=False):
    capacity_kw: int
    product: str
    zone: str
    zones: list[str]
    agents: list[str]
    schedule: list[CapacityStep]
    energy_budgets: list[EnergyBudget]


class EscrowInterval(TypedDict, total=False):
    window: Required[Window]
    capacity_kw: int
    committed_kw: int
    firm_kw: int
    locked_kw: int
    shared_kw: int
    free_kw: int


class EscrowHolder(TypedDict):
    """A commitment has no `pledge_id` or `escrow`."""

    round_id: NotRequired[str]
    pledge_id: NotRequired[str]
    kw: int
    window: Window
    escrow: NotRequired[Escrow]
    locked: NotRequired[bool]
    committed: NotRequired[bool]
    group: NotRequired[str]


class EnergyBalance(TypedDict):
    period: Window
    energy_kwh: int
    remaining_kwh: int


class Resource(ResourceTerms):
    id: str
    version: int
    deleted: NotRequired[bool]
    ceiling: NotRequired[ResourceTerms]
    escrow: NotRequired[list[EscrowInterval]]
    holders: NotRequired[list[EscrowHolder]]
    escrow_truncated: NotRequired[bool]
    holders_truncated: NotRequired[bool]
    energy_balances: NotRequired[list[EnergyBalance]]
    free_kw: NotRequired[int]
    free_shared_kw: NotRequired[int]
    meter_count: NotRequired[int]


class PledgeGroup(TypedDict):
    """The pledges of one resource and round with this `name` are alternatives, and must state the same limits."""

    name: str
    max_count: NotRequired[int]
    max_kwh: NotRequired[int]


class PledgeTerms(TypedDict):
    resource: str
    kw: int
    escrow: NotRequired[Escrow]
    condition: NotRequired[Condition]
    replaces: NotRequired[str]
    min_kw: NotRequired[int]
    price_per_mwh: NotRequired[int]
    standby: NotRequired[bool]
    window: NotRequired[Window]
    group: NotRequired[PledgeGroup]


class PledgeRequest(PledgeTerms):
    round_id: str
    name: str


class PledgeLookup(TypedDict):
    round_id: str
    name: str
    with_product: NotRequired[bool]


class Refusal(TypedDict):
    code: str
    message: str
    retryable: bool


class Pledge(PledgeTerms, total=False):
    id: Required[str]
    round_id: Required[str]
    status: Required[Literal["PENDING", "ACCEPTED", "REFUSED", "WITHDRAWN"]]
    refusal: Refusal
    withdrawal_refusal: Refusal
    change_pending: bool
    product: str
    replaced_by: str
    disposition: Literal[
        "COMMITTED",
        "CONDITION_UNMET",
        "CAPACITY_TAKEN",
        "UNCONFIRMED",
        "WITHDRAWN",
        "ROUND_ABORTED",
        "SURPLUS",
        "DECLINED",
        "STANDBY",
        "ABANDONED",
    ]
    committed_kw: int
    deferred: bool
    taken_by: list[str]
    reason: str
    effect_response: EffectResponse | Literal["EXPIRED"]
    condition_lost: bool
    effect_issued: bool
    other_product: bool
    called: bool
    stand_down_at: str
    delivered_kwh: int
    delivery_version: int
    instance: str
    acknowledgement_expired: bool
    decline_cause: DeclineCause
    decline_reason: str
    late: bool
    receipt: Receipt


class ShortfallPricing(TypedDict):
    price_per_mwh: int
    min_total_kw: NotRequired[list[int]]


class Intervals(TypedDict):
    """`duration` is an ISO 8601 duration. Each list has one element for each interval."""

    duration: str
    target_kw: list[int]
    max_kw: NotRequired[list[int]]
    shortfall: NotRequired[ShortfallPricing]


class ZoneLimit(TypedDict, total=False):
    """Has exactly one of `max_kw`, `interval_max_kw` and `resource`."""

    zone: Required[str]
    max_kw: int
    interval_max_kw: list[int]
    resource: str


class GapShare(TypedDict):
    organization: str
    cost: str


class IntervalShortfall(TypedDict):
    interval_index: int
    shortfall_kw: int


class DayResult(TypedDict, total=False):
    """Costs are decimal integers, which `days.convert_to_minor_units` converts."""

    cost: Required[str]
    lower_bound: str
    gap_shares: list[GapShare]
    committed_kw: Required[list[int]]
    shortfalls: list[IntervalShortfall]
    search_limited: bool


class RoundTerms(TypedDict, total=False):
    """A request needs `target_kw` or `intervals`. A response always has `target_kw`."""

    target_kw: int
    intervals: Intervals
    zone_limits: list[ZoneLimit]
    deadline: Required[str]
    window: Required[Window]
    product: str
    audience: list[str]
    grace: str
    priority_wait: str
    decide_by: str
    confirm_firm_pledges: bool
    registered_only: bool
    cap_kw: int
    standby_kw: int
    required_kw: int
    acknowledge_within: str
    max_kw: int
    max_price_per_mwh: int
    zones: list[str]


class StandDown(TypedDict):
    """`ended_by` is absent if too little of `required_kw` remained."""

    at: str
    ordered_at: str
    ended_by: NotRequired[str]
    reason: str


class ContendedResource(TypedDict, total=False):
    resource: Required[str]
    pledged_kw: Required[int]
    available_kw: Required[int]
    attainable_kw: Required[int]
    held_by: list[str]
    taken_by: list[str]


class Round(RoundTerms, total=False):
    id: Required[str]
    status: Required[Literal["OPEN", "CLOSING", "FINALIZED", "ABORTED", "ABANDONED"]]
    committed_kw: Required[int]
    pledged_kw: Required[int]
    pledge_count: Required[int]
    pledges: list[Pledge]
    next_cursor: str
    abort_reason: Literal["TARGET_NOT_MET", "CANCELLED", "EXPIRED"]
    shortfall_kw: int
    decided_at: str
    holding_kw: int
    waiting_for: list[str]
    contended_resources: list[ContendedResource]
    applied_by: list[str]
    settled: bool
    rules_version: int
    remaining_kw: int
    assured_kw: int
    day: DayResult
    interval_remaining_kw: list[int]
    interval_assured_kw: list[int]
    unconfirmed_organizations: list[str]
    home_unreachable: bool
    abandoned_by: list[str]
    retired_participants: list[str]
    omitted_organizations: list[str]
    unannounced_organizations: list[str]
    unreachable_organizations: list[str]
    stand_down: StandDown
    stand_down_unconfirmed: list[str]
    available_standby_kw: int
    called_kw: int
    delivered_kwh: int
    delivery_count: int
    opened_by: str
    cancelled_by: str
    smallest_selection_kw: int
    search_limited: bool
    pledged_by: str
    pledges_filtered: bool
    receipt_withheld: bool
    receipt: Receipt


class RoundUpdate(RoundTerms, total=False):
    """An opening if `status` is OPEN, and otherwise an outcome."""

    id: Required[str]
    status: Required[Literal["OPEN", "FINALIZED", "ABORTED", "ABANDONED"]]
    committed_kw: int
    abort_reason: Literal["TARGET_NOT_MET", "CANCELLED", "EXPIRED"]
    shortfall_kw: int
    decided_at: str


class RoundFilter(TypedDict, total=False):
    """A round's window must end after `window_start`, and start before `window_end`."""

    home: str
    product: str
    kind: Literal["OPENING", "OUTCOME"]
    window_start: str
    window_end: str
    eligible: bool


class RoundUpdatePage(TypedDict):
    updates: list[RoundUpdate]
    next_cursor: str
    has_more: NotRequired[bool]


class Effect(TypedDict):
    id: str
    round_id: str
    pledge_id: str
    resource: str
    kw: int
    window: Window
    late: bool
    price_per_mwh: NotRequired[int]
    stand_down_at: NotRequired[str]


class EffectResponseRequest(TypedDict):
    """`valid_for` is an ISO 8601 duration, such as PT15S."""

    effect_id: str
    response: EffectResponse
    reason: NotRequired[str]
    instance: NotRequired[str]
    valid_for: NotRequired[str]
    if_cursor: NotRequired[str]


class EffectResponseResult(TypedDict):
    effect_id: str
    effect_response: EffectResponse
    condition_lost: NotRequired[bool]
    instance: NotRequired[str]


class DeliveryReport(TypedDict):
    effect_id: str
    delivered_kwh: int
    if_version: NotRequired[int]


class DeliveryResult(TypedDict):
    effect_id: str
    delivered_kwh: int
    delivery_version: int


class DeclineFailure(TypedDict):
    pledge_id: str
    error: dict[str, object]


class DeclineResult(TypedDict):
    declined: list[str]
    withdrawn: list[str]
    failures: list[DeclineFailure]
    has_more: NotRequired[bool]
    unavailable: NotRequired[bool]


class EffectNotice(TypedDict):
    effect_id: str
    round_id: str
    resource: str
    kw: int
    window: Window
    reason: Literal["DECLINED", "CONDITION_LOST", "TARGET_LOST", "EXPIRED"]
    issued: bool
    remaining_kw: int
    target_kw: int
    cause: NotRequired[DeclineCause]
    decline_reason: NotRequired[str]


class EffectWarning(TypedDict):
    """Reports a risk, and cancels nothing. It replaces the effect's previous warning."""

    effect_id: str
    round_id: str
    resource: str
    kw: int
    window: Window
    reason: Literal[
        "PARTLY_ABANDONED",
        "HOME_UNREACHABLE",
        "UNACKNOWLEDGED",
        "CONDITION_AT_RISK",
        "TARGET_AT_RISK",
        "STAND_DOWN",
        "CLEARED",
    ]
    stand_down_at: NotRequired[str]
    assured_kw: NotRequired[int]
    target_kw: int
    unconfirmed_organizations: list[str]


class EffectPage(TypedDict):
    effects: list[Effect]
    notices: list[EffectNotice]
    warnings: NotRequired[list[EffectWarning]]
    next_cursor: str
    has_more: NotRequired[bool]
