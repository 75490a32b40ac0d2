"""Checks the round feed against the rounds' terms and outcomes."""

from collections.abc import Iterator

from history import History, group_by
from views import SUMMARY_FIELDS, select_fields

ROUND_TERMS_FIELDS = ("target_kw", "deadline", "window", "product", "audience", "grace", "decide_by", "cap_kw")


def list_updates(pages: list[dict]) -> list[dict]:
    return [update for page in pages for update in page["response"]["updates"]]


def find_update_errors(history: History, organization_id: str, updates: list[dict]) -> Iterator[str]:
    updates_by_round = group_by(updates, lambda update: update["id"])
    round_ids = {each for each in history.outcomes if organization_id in history.get_audience(each)}
    for round_id in round_ids | updates_by_round.keys():
        outcome, found = history.outcomes.get(round_id, {}), updates_by_round[round_id]
        expected = (
            [{**outcome, **dict.fromkeys(SUMMARY_FIELDS), "status": "OPEN"}, outcome] if round_id in round_ids else []
        )
        if list(map(describe_update, found)) != list(map(describe_update, expected)):
            yield f"the round feed of {organization_id} has {found} for {round_id}, which is {outcome.get('status')}"


def describe_update(view: dict) -> dict:
    return {key: value for key, value in select_fields(view, ROUND_TERMS_FIELDS + SUMMARY_FIELDS).items() if value}


def check_round_feed(history: History) -> Iterator[str]:
    """Every replica's feed has each round's opening and then its outcome, once, and cursors follow it."""
    pages_by_replica = group_by(
        history.get_successes("read_round_feed"), lambda each: (each["organization"], each["replica"])
    )
    feeds = {organization_id: list_updates(pages) for (organization_id, _), pages in pages_by_replica.items()}
    for (organization_id, replica_id), pages in pages_by_replica.items():
        if list_updates(pages) != feeds[organization_id]:
            yield f"the round feed of {organization_id}:{replica_id} differs from another replica's"
    followed_pages = group_by(history.get_successes("follow_round_feed"), lambda each: each["organization"])
    for organization_id in history.organization_ids:
        feed, followed = feeds.get(organization_id, []), list_updates(followed_pages[organization_id])
        yield from find_update_errors(history, organization_id, feed)
        if followed != feed[: len(followed)]:
            yield f"the updates that {organization_id} delivered during the run are not a prefix of its final feed"
