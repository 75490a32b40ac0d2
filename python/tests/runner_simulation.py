"""Runs a scenario file's runner on one thread. Time passes only inside its requests and sleeps, where its timers run."""

from collections import defaultdict
from datetime import UTC, datetime
from functools import cache

from troth import ApiError, Device, TrothError, VerificationError
from troth._reader import EffectReader
from troth._schedule import EffectSchedule

DURATION_SECONDS = 200
RECOVERY_SECONDS = 16
EPOCH_SECONDS = 1_800_000_000
RESOURCE_ID = "own:battery"
ERROR_FAULTS = ("UNAVAILABLE", "UNAUTHENTICATED", "PERMISSION_DENIED", "INVALID_ARGUMENT", "TOO_LARGE")
FAULTS = (*ERROR_FAULTS, "lost_response", "kill_after", "kill", "file lost", "file corrupt", "file cursor", "disk full")


class ProcessExit(BaseException):
    pass


class InvariantViolation(BaseException):
    """The runner catches every `Exception`."""


@cache
def format_time(second):
    return datetime.fromtimestamp(EPOCH_SECONDS + second, UTC).isoformat()


class Simulation(Device):
    """Is the runner's host, client and device."""

    def __init__(self, lines, fault="", fault_index=-1):
        self.resource_filter = "" if "fleet" in lines else RESOURCE_ID
        self.fault, self.fault_index = fault, fault_index
        self.instance, self.commands = "", defaultdict(list)
        for first, *arguments in (line.split() for line in lines):
            if first == "instance":
                self.instance = arguments[0]
            elif first.isdigit():
                self.commands[int(first)].append(arguments)
        self.trace, self.feed, self.pledges = [], [], {}
        self.second = self.skew = self.request_count = self.disruption_second = 0
        self.failing_stop_count = self.event_count_before_timers = 0
        self.rules_version = 5
        self.recovery_count = self.page_size = 0
        # The effects whose pledge was read after their last response. Any other acknowledgement is a renewal.
        self.fetched_ids = set()
        self.flags, self.running_ids, self.warned_ids, self.declined_ids = set(), set(), set(), set()
        self.read_count = 0  # The longest prefix of the feed that the runner has received.
        self.text, self.schedule = "", None

    def run_scenario(self):
        self.apply_commands()
        while self.second < DURATION_SECONDS:
            try:
                if "down" in self.flags:
                    self.advance_second()
                    continue
                self.disruption_second = self.second
                self.schedule = EffectSchedule(self, self.resource_filter, self.instance, self)
                reader = EffectReader(self, self, self.schedule, self.resource_filter, self.instance, self)
                while True:
                    reader.run_step()
            except ProcessExit:
                self.schedule = None
                if "down" not in self.flags and self.second < DURATION_SECONDS:
                    self.advance_second()  # The restart takes a second.
        return self

    def advance_second(self, has_reader_run=True):
        if self.schedule:
            # Otherwise this would repeat a call that had the same state and time, and that invoked no callback.
            if has_reader_run or len(self.trace) > self.event_count_before_timers:
                self.schedule.run_timers()
            self.check_invariants()
            if self.schedule.find_final_failure():
                self.schedule.close()
                self.record("exit")
                raise ProcessExit
        self.expire_acknowledgements()
        self.second += 1
        self.apply_commands()
        if self.schedule and ("down" in self.flags or self.second >= DURATION_SECONDS):
            raise ProcessExit
        if self.schedule:
            self.event_count_before_timers = len(self.trace)
            self.schedule.run_timers()

    def expire_acknowledgements(self):
        for effect_id, pledge in sorted(self.pledges.items()):
            if pledge.get("expiry", 1e9) <= self.second and pledge["effect_response"] == "ACKNOWLEDGED":
                pledge.update(expiry=1e9, acknowledgement_expired=True)
                self.record("expired", effect_id)

    def check_invariants(self):
        is_recovering = self.second - self.disruption_second <= RECOVERY_SECONDS
        read_entries = self.feed[: self.read_count]
        for effect_id, pledge in self.pledges.items():
            is_owned = pledge.get("effect_response") and pledge.get("instance", "") == self.instance
            is_due = is_owned and pledge["start"] <= self.second + self.skew < pledge["end"]
            is_cancelled = any(
                entry.get("effect_id") == effect_id and (kind == "notices" or entry.get("at", 1e9) <= self.second)
                for kind, entry in read_entries
            )
            if effect_id in self.running_ids:
                is_excused = is_recovering and self.flags & {"forgetful", "stop_failed"}
                # A pair's runner without its file cannot tell its own delivery from its partner's.
                is_unknown = self.instance and "forgetful" in self.flags
                if (is_cancelled or not is_due) and not is_excused and not is_unknown:
                    raise InvariantViolation(f"{effect_id} runs at second={self.second}: {self.trace}")
            elif is_due and not is_recovering and "forgetful" not in self.flags:
                is_live = pledge["effect_response"] == "ACKNOWLEDGED" and not pledge.get("condition_lost")
                if is_live and self.second < pledge.get("stand_down", 1e9) and effect_id not in self.warned_ids:
                    raise InvariantViolation(f"{effect_id} does not run at second={self.second}: {self.trace}")

    def apply_commands(self):
        for command in self.commands[self.second]:
            self.apply_command(*command)

    def apply_command(self, name, *arguments):
        effect_id = f"own:{arguments[0]}" if arguments else ""
        match name, *arguments:
            case "issue", _, start, end, *kw:
                self.pledges[effect_id] = {"start": int(start), "end": int(end), "kw": int(kw[0]) if kw else 1}
                self.feed.append(("effects", self.create_entry(effect_id, id=effect_id)))
            case "history", count:
                for index in range(int(count)):
                    self.apply_command("issue", f"old{index}", "-20", "-10")
                    self.pledges[f"own:old{index}"]["effect_response"] = "ACKNOWLEDGED"
            case "page_size", size:
                self.page_size = int(size)
            case ("recover_site",):
                self.feed, self.pledges, self.read_count = [], {}, 0
                self.recovery_count += 1
            case "decline", _:
                self.decline_effect(effect_id)
            case "lose_condition", _:
                self.pledges[effect_id]["condition_lost"] = True
                self.add_entry("notices", effect_id, reason="CONDITION_LOST", issued=True)
            case "warn", _:
                self.add_entry("warnings", effect_id, reason="TARGET_AT_RISK")
            case "stand_down", _, second:
                self.pledges[effect_id].update(stand_down=int(second), stand_down_at=format_time(int(second)))
                time = format_time(int(second))
                self.add_entry("warnings", effect_id, reason="STAND_DOWN", stand_down_at=time, at=int(second))
            case "claim", _:
                self.pledges[effect_id].update(instance="other", effect_response="ACKNOWLEDGED", expiry=1e9)
            case "rules", version:
                self.rules_version = int(version)
            case "fail_stops", count:
                self.failing_stop_count = int(count)
            case "skew", seconds:
                self.skew, self.disruption_second = int(seconds), self.second
            case "file", damage:
                self.flags.add("forgetful")
                cursor = self.text.partition("\n")[0]
                self.text = {"lost": "", "corrupt": "\0\n\0", "cursor": cursor, "foreign": "foreign"}[damage]
            case ("kill",):
                self.flags.add("down")
            case ("start",):
                self.flags.discard("down")
            case ("link", "up") | ("token", "valid"):
                self.flags -= {"link down" if name == "link" else "token invalid"}
                self.disruption_second = self.second
            case _:
                self.flags.add(" ".join((name, *arguments)))
                self.disruption_second = self.second

    def create_entry(self, pledge_id, **fields):
        pledge = self.pledges[pledge_id]
        window = {"start": format_time(pledge["start"]), "end": format_time(pledge["end"])}
        return {"round_id": "home:round", "resource": RESOURCE_ID, "kw": pledge["kw"], "window": window, **fields}

    def add_entry(self, kind, effect_id, **fields):
        self.feed.append((kind, self.create_entry(effect_id, effect_id=effect_id, **fields)))

    def decline_effect(self, effect_id):
        if self.pledges[effect_id].get("effect_response") != "DECLINED":
            self.pledges[effect_id]["effect_response"] = "DECLINED"
            self.add_entry("notices", effect_id, reason="DECLINED", issued=True)

    def record(self, *words):
        self.trace.append(" ".join((str(self.second), *(word.removeprefix("own:") for word in words if word))))

    def serve_request(self, execute, wait_seconds=0, is_ready=lambda: True):
        fault = self.fault if self.request_count == self.fault_index else ""
        self.request_count += 1
        if fault:
            self.disruption_second = self.second
        if fault.startswith(("file", "disk")):
            self.apply_command(*fault.split())
        if fault == "kill" or fault.startswith("file"):
            raise ProcessExit
        if fault in ERROR_FAULTS:
            raise ApiError(fault, "injected", retryable=fault == "UNAVAILABLE")
        start_second = self.second
        while "link down" in self.flags or not (
            is_ready() or self.second >= start_second + wait_seconds or "token invalid" in self.flags
        ):
            if self.second >= start_second + 30:
                raise ApiError("UNAVAILABLE", "timeout", retryable=True)
            self.advance_second(has_reader_run=self.second == start_second)
        if "token invalid" in self.flags:
            raise ApiError("UNAUTHENTICATED", "expired", retryable=False)
        result = execute()
        if fault == "kill_after":
            raise ProcessExit
        if fault == "lost_response":
            raise ApiError("UNAVAILABLE", "the response is lost", retryable=True)
        return result

    def get_status(self):
        return self.serve_request(
            lambda: {"ready": True, "rules_version": self.rules_version, "clock_time": format_time(self.second)}
        )

    def list_effects(self, resource, after="", wait=0, *, include_warnings=None, active=False, limit=0):
        if active:
            return self.serve_request(self.list_active_effects)
        self.require_current_cursor(after)
        position = int(after.removeprefix(self.get_cursor_prefix()) or 0)
        if "slow pages" in self.flags and position + self.page_size < len(self.feed):
            self.sleep(6_000)
        entries = self.serve_request(
            lambda: self.feed[position:], wait, lambda: len(self.feed) > position or not self.is_current_cursor(after)
        )
        self.require_current_cursor(after)
        entries = entries[: self.page_size or None]
        end_position = position + len(entries)
        self.read_count = max(self.read_count, end_position)
        if self.text:
            self.flags.discard("forgetful")
        if entries and "cut_after_page" in self.flags:
            self.flags.remove("cut_after_page")
            self.apply_command("link", "down")
        kinds = ("effects", "notices", "warnings") if include_warnings else ("effects", "notices")
        page = {name: [entry for kind, entry in entries if kind == name] for name in kinds}
        return {
            **page,
            "next_cursor": f"{self.get_cursor_prefix()}{end_position}",
            "has_more": end_position < len(self.feed),
        }

    def get_cursor_prefix(self):
        return f"{self.recovery_count}~own:" if self.recovery_count else "own:"

    def is_current_cursor(self, cursor):
        return not cursor or cursor.startswith(self.get_cursor_prefix())

    def require_current_cursor(self, cursor):
        if not self.is_current_cursor(cursor):
            raise ApiError("INVALID_ARGUMENT", f"cursor={cursor}", retryable=False)

    def list_active_effects(self):
        effects = [
            self.create_entry(effect_id, id=effect_id)
            for effect_id, pledge in self.pledges.items()
            if self.second < pledge.get("stand_down", pledge["end"])
            and pledge.get("effect_response") != "DECLINED"
            and not pledge.get("condition_lost")
        ]
        return {"effects": effects, "next_cursor": f"{self.get_cursor_prefix()}{len(self.feed)}"}

    def serve_batch(self, items, execute_item):
        def execute_or_return_error(item):
            try:
                return execute_item(**item)
            except TrothError as error:
                return error

        try:
            return self.serve_request(lambda: [execute_or_return_error(item) for item in items])
        except ApiError as error:
            return [error] * len(items)

    def get_pledges(self, lookups):
        for lookup in lookups:
            if "slow history" in self.flags and lookup["name"].startswith("old"):
                self.advance_second()
        return self.serve_batch(lookups, self.get_pledge)

    def get_pledge(self, round_id, name, with_product):
        if f"own:{name}" not in self.pledges:
            raise ApiError("NOT_FOUND", name, retryable=False)
        self.fetched_ids.add(f"own:{name}")
        if f"unverifiable {name}" in self.flags:
            raise VerificationError("no receipt")
        return dict(self.pledges[f"own:{name}"])

    def respond_to_effects(self, responses):
        results = self.serve_batch(responses, self.respond_to_effect)
        if "cut_after_response" in self.flags and not isinstance(results[0], ApiError):
            self.flags.remove("cut_after_response")
            self.apply_command("link", "down")
            return [ApiError("UNAVAILABLE", "the response is lost", retryable=True)] * len(responses)
        return results

    def respond_to_effect(self, effect_id, response, reason="", instance="", valid_for="PT0S", if_cursor=""):
        valid_seconds = float(valid_for[2:-1])
        if (valid_seconds or if_cursor) and self.rules_version < 5:
            raise InvariantViolation(f"valid_for or if_cursor was sent at rules_version={self.rules_version}")
        return self.apply_response(effect_id, response, reason, instance, valid_seconds, if_cursor)

    def apply_response(self, effect_id, response, reason, instance, valid_for, if_cursor):
        self.require_current_cursor(if_cursor)
        pledge = self.pledges[effect_id]
        if len(reason.encode("utf-16-le")) > 2048:
            raise ApiError("TOO_LARGE", "reason", retryable=False)
        if response == "DECLINED":
            self.declined_ids.add(effect_id)
            self.decline_effect(effect_id)
        elif pledge.get("effect_response") == "DECLINED" or (instance and pledge.get("instance", instance) != instance):
            raise ApiError("INVALID_STATE", "declined or claimed", retryable=False)
        else:
            pledge.update(effect_response=response, **({"instance": instance} if instance else {}))
        if effect_id in self.fetched_ids or response == "DECLINED":
            self.fetched_ids.discard(effect_id)
            self.record(response, effect_id, instance)
        if response == "ACKNOWLEDGED" and pledge.get("instance", "") == instance:
            expiry = max(self.second + valid_for, pledge["start"])
            pledge["expiry"] = expiry if valid_for and expiry < pledge["end"] else 1e9
            if pledge.pop("acknowledgement_expired", False):
                self.record("renewed", effect_id)
        return dict(pledge)

    def get_wall_millis(self):
        return (EPOCH_SECONDS + self.second + self.skew) * 1000

    def get_monotonic_millis(self):
        return self.second * 1000

    def sleep(self, millis):
        for _ in range(millis // 1000):
            self.advance_second()

    def read_file(self):
        return self.text

    def write_file(self, text):
        self.require_writable()
        if "disk full" in self.flags:
            raise OSError("no space left on device")
        self.text = text

    def require_writable(self):
        if "disk read_only" in self.flags:
            raise OSError("read-only file system")

    def run_in_background(self, task):
        task()

    def delete_file(self):
        self.require_writable()
        self.apply_command("file", "lost")

    def on_start(self, effect):
        self.record("start", effect["id"], f"kw={effect['kw']}" if effect["kw"] != 1 else "")
        if f"fail_starts {effect['id'][4:]}" in self.flags:
            self.apply_command("start_failed")
            raise OSError("the inverter does not answer")
        self.running_ids.add(effect["id"])

    def on_stop(self, effect_id):
        self.record("stop", effect_id)
        if self.failing_stop_count:
            self.failing_stop_count -= 1
            self.apply_command("stop_failed")
            raise OSError("the inverter does not answer")
        self.running_ids.discard(effect_id)

    def on_resume(self, active_ids):
        self.record("resume", *sorted(active_ids))
        self.running_ids &= active_ids

    def check_effect(self, effect, pledge):
        return "x" + "\U0001f50b" * 1000 if f"object {effect['id'][4:]}" in self.flags else None

    def on_scheduled(self, effect):
        self.record("scheduled", effect["id"])

    def on_notice(self, notice):
        self.record("notice", notice["effect_id"], notice["reason"])

    def on_warning(self, warning):
        self.record("warning", warning["effect_id"], warning["reason"])
        self.warned_ids.discard(warning["effect_id"])
        if warning["reason"] == "HOME_UNREACHABLE":
            self.warned_ids.add(warning["effect_id"])
