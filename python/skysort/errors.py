"""One exception for each `kind` of failure that the program reports."""

from typing import Any, ClassVar


class Error(Exception):
    """A command has failed. If it is `resumable`, the same call goes on once the cause is removed."""

    kind: ClassVar[str] = "unknown"

    def __init__(self, message: str, resumable: bool = False) -> None:
        super().__init__(message)
        self.resumable = resumable


class OutageError(Error):
    """The store or Lambda did not answer in time."""

    kind = "outage"


class WorkerError(Error):
    """Workers kept failing."""

    kind = "worker"


class InterruptError(Error):
    """A signal stopped the program, and not Python."""

    kind = "interrupted"


class CostLimitError(Error):
    """The job would cost more than `max_cost`."""

    kind = "cost_limit"


class InputError(Error):
    """The input is missing, has changed, or cannot be read as asked."""

    kind = "input"


class OutputError(Error):
    """The output holds something else than the command needs."""

    kind = "output"


class SetupError(Error):
    """Credentials, a permission, a bucket, the function or disk space is lacking."""

    kind = "setup"


class LimitError(Error):
    """The job does not fit `memory`, `passes` or `file_size`."""

    kind = "limit"


class DamagedError(Error):
    """A stored file is not what was written, and cannot be made again."""

    kind = "damaged"


class CancelledError(Error):
    """Someone cancelled the job."""

    kind = "cancelled"


class UsageError(Error):
    """An argument is wrong."""

    kind = "usage"


class LocalIOError(Error):
    """A file or stream of this machine failed."""

    kind = "io"


_BY_KIND = {error.kind: error for error in Error.__subclasses__()}


def of_event(event: dict[str, Any]) -> Error:
    """The exception for one of the program's `error` events."""
    return _BY_KIND.get(event["kind"], Error)(event["message"], event["resumable"])
