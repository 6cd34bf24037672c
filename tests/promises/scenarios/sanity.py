"""Checks the checker: every rule must object to a real job's record once that is forged to break it."""

import copy
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from ..history import History
from ..judge import RULES, verdict
from ..record import Json, Record, Tariff
from ..steps import before_commit
from ..trial import Trial, scenario


@dataclass
class Evidence:
    record: Record
    requests: list[Json]
    invocations: list[Json]

    def request(self, op: str, text: str) -> Json:
        return next(r for r in self.requests if r["op"] == op and text in r["key"] and r["worker"])

    def replay(self, request: Json, **changes: object) -> None:
        """Adds a copy of a request, made by a new invocation after everything else."""
        late = self.requests[-1]["at"] + 1
        self.invocations.append({"worker": "forged", "request_id": "forged", "start": late, "fate": "ok"})
        self.requests.append(request | {"worker": "forged", "began": late, "at": late} | changes)


def _part(evidence: Evidence) -> Json:
    return evidence.request("complete-multipart", "part-")


def _outstay_patience(evidence: Evidence) -> None:
    command = evidence.record.commands[-1]
    command.arguments += ["--patience", "1s"]
    command.exit = 1
    command.end += 12


def _bill_twice(evidence: Evidence) -> None:
    evidence.record.tariff = Tariff("x86_64", "STANDARD")
    evidence.invocations += evidence.invocations


def _overspend(evidence: Evidence) -> None:
    evidence.record.tariff = Tariff("x86_64", "STANDARD")
    for command in evidence.record.sorts:
        command.arguments += ["--max-cost", "0.000001"]


def _part_a_key(evidence: Evidence) -> None:
    evidence.record.commands[-1].arguments.append("--keep-together")
    for file in evidence.record.snapshots[-1].files.values():
        file.update(starts="00", ends="00", ending_bytes=200)


def _leave_a_driver_running(evidence: Evidence) -> None:
    last = evidence.invocations[-1]
    summons = {"drive": {"output": evidence.record.address}}
    evidence.invocations.append(last | {"worker": "d0-0", "request": summons, "end": last["end"] + 600})


FORGERIES: dict[str, Callable[[Evidence], object]] = {
    "success_means_manifest": lambda e: setattr(e.record.snapshots[1], "manifest", None),
    "result_is_the_stable_sort": lambda e: setattr(e.record.snapshots[-1], "sha256", "0"),
    "manifest_is_true": lambda e: next(iter(e.record.snapshots[-1].files.values())).update(
        last_key="00", last_values=[]
    ),
    "files_lie_in_their_partitions": lambda e: next(iter(e.record.snapshots[-1].files.values())).update(folders=[]),
    "bad_rows_are_set_aside_once": lambda e: e.record.snapshots[-1].bad_rows.extend(
        e.record.snapshots[-1].bad_rows[:1] or [{"file": "", "line": 1, "offset": 0, "text": ""}]
    ),
    "no_upload_stays_open": lambda e: e.record.snapshots[-1].uploads.append("_work/x/copies"),
    "keys_are_kept_together": _part_a_key,
    "report_is_true": lambda e: setattr(e.record.commands[-1], "stdout", "{}"),
    "passes_are_those_that_ran": lambda e: setattr(e.record.commands[-1], "stdout", '{"passes": 9}'),
    "committed_result_never_changes": lambda e: e.replay(_part(e), op="delete", status=204),
    "parts_are_only_created_before_the_commit": lambda e: _part(e).update(if_match="damaged"),
    "superseded_parts_are_gone_at_success": lambda e: e.record.snapshots[1].files.popitem(),
    "only_output_is_touched": lambda e: e.replay(e.request("get", "/in/"), op="put", status=200),
    "input_is_pinned": lambda e: e.request("get", "/in/").pop("if_match"),
    "objects_are_written_once": lambda e: e.replay(_part(e), status=200),
    "attempt_records_have_one_writer": lambda e: e.replay(
        record := e.request("put", "/attempts/"), if_match=record["etag"], etag="forged"
    ),
    "one_outcome": lambda e: e.replay(_part(e), op="delete", status=204, began=0),
    "resume_redoes_nothing": lambda e: e.replay(_part(e), status=412),
    "finished_files_are_kept": lambda e: e.record.snapshots[0].objects.update({_part(e)["key"]: "older"}),
    "failures_are_explicit": lambda e: setattr(e.record.commands[-1], "exit", 101),
    "commands_end_within_their_patience": _outstay_patience,
    "bill_is_true": _bill_twice,
    "cost_limit_holds": _overspend,
    "own_cost_limit_holds": _overspend,
    "workers_stay_within_the_limit": lambda e: e.invocations.extend(e.invocations[:1] * 8),
    "workers_stay_within_their_memory": lambda e: e.invocations[-1].update(fate="out-of-memory"),
    "nothing_is_left_behind": lambda e: e.record.snapshots[-1].objects.update({e.record.output + "_work/x": ""}),
    "records_bypass_the_driver": lambda e: e.record.commands[0].traffic.append(_part(e) | {"sent": 10**6}),
    "cloud_drivers_end_with_their_job": _leave_a_driver_running,
}


@scenario(repeats=1)
def every_rule_can_fail(trial: Trial) -> None:
    trial.start_cloud("--scratch-buckets 0")
    job = trial.staged_job()
    run = job.start("sort", trap=before_commit())
    run.trapped()
    run.kill()
    job.snapshot()
    job.finish()
    for rule in RULES:
        forged = copy.deepcopy(Evidence(job.record, trial.cloud.requests(), trial.cloud.invocations()))
        FORGERIES[rule.__name__](forged)
        history = History(forged.record, forged.requests, forged.invocations, complete=True, skew_seconds=0)
        job.expect(list(rule(forged.record, history)), f"{rule.__name__} should object to its forgery")

    def many(record: Record, history: History) -> Iterator[str]:
        yield from ("known 1", "known 2", "known 3", "new")

    broken, _ = verdict(job.record, job.history(), [many], ("many: known",))
    job.expect("many: new" in broken, "known issues should hide no other finding of their rule")
