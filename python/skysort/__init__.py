"""Sorts tables and fixed-width records: in S3 on Lambda workers, or in local files on this machine.

    result = skysort.sort("s3://lake/raw/", "s3://lake/week51/", by=["user_id", "ts:desc"], to="parquet")
    result.files(key=42)

Each function runs the `skysort` program's command of the same name, and takes its options as keywords: `max_cost=20`
is `--max-cost 20`. `skysort COMMAND --help` lists them.
"""

from .commands import (
    append,
    cancel,
    clean,
    compact,
    delete,
    deploy,
    doctor,
    expire,
    gen,
    jobs,
    register,
    report,
    resume,
    simulate,
    sort,
    status,
    undeploy,
    verify,
    wait,
)
from .errors import (
    CancelledError,
    CostLimitError,
    DamagedError,
    Error,
    InputError,
    InterruptError,
    LimitError,
    LocalIOError,
    OutageError,
    OutputError,
    SetupError,
    UsageError,
    WorkerError,
)
from .figures import Change, DataFigures, Expired, Job, Plan, Progress, Status
from .result import Result, Sorted

__all__ = [
    "CancelledError",
    "Change",
    "CostLimitError",
    "DamagedError",
    "DataFigures",
    "Error",
    "Expired",
    "InputError",
    "InterruptError",
    "Job",
    "LimitError",
    "LocalIOError",
    "OutageError",
    "OutputError",
    "Plan",
    "Progress",
    "Result",
    "SetupError",
    "Sorted",
    "Status",
    "UsageError",
    "WorkerError",
    "append",
    "cancel",
    "clean",
    "compact",
    "delete",
    "deploy",
    "doctor",
    "expire",
    "gen",
    "jobs",
    "register",
    "report",
    "resume",
    "simulate",
    "sort",
    "status",
    "undeploy",
    "verify",
    "wait",
]
