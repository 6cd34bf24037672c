"""Reading a committed result."""

import os
from collections.abc import Callable
from typing import TYPE_CHECKING

from . import program
from .arguments import Path
from .errors import UsageError
from .figures import Figures, Json

if TYPE_CHECKING:
    import pyarrow.dataset
    import pyarrow.fs

ACCESS_OPTIONS = {"profile", "region", "endpoint_url", "patience"}
"""The options of a sort that it takes to reach its result."""


class Result:
    """The result in `output`. The `options` say how to reach it: `profile`, `region`, `endpoint_url`, `patience`.

    With `catalog`, it is the table NAMESPACE.NAME.

    A key is the value of the first column that the result is sorted by, or a tuple for the first few; `None` is null.
    `from_` and `through` are the ends of a range in the result's order, and an end that is `None` is open.
    """

    def __init__(self, output: Path, **options: object) -> None:
        output = os.fspath(output)
        # A notebook may change its folder before it reads.
        is_remote = output.startswith("s3://") or options.get("catalog") is not None
        self.output = output if is_remote else os.path.join(os.getcwd(), output)
        self._options = options

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.output!r})"

    def files(self, key: object = ..., *, from_: object = None, through: object = None) -> list[str]:
        """The files that can hold those keys, or all of them, in order. They can hold other keys too."""
        found: list[list[str]] = [self._list(**keys)["files"] for keys in self._spellings(key, from_, through)]
        if len(found) == 1:
            return found[0]
        wanted = set[str]().union(*found)
        return [file for file in self.files() if file in wanted]

    def cat(self, key: object = ..., *, from_: object = None, through: object = None) -> bytes:
        """The records that have those keys, or all of them, in memory. Parquet comes as JSON Lines."""
        spellings = self._spellings(key, from_, through)
        found = {program.run("cat", [self.output], self._options | keys) for keys in spellings}
        # Those that find no rows give the same bytes.
        if len(found) > 2:
            raise UsageError(f"{self.output} spells a boolean in several ways; pass each as text, such as 'True'")
        return max(found, key=len)

    def dataset(self, filesystem: "pyarrow.fs.FileSystem | None" = None) -> "pyarrow.dataset.Dataset":
        """A result in Parquet as a pyarrow dataset. In S3, pyarrow finds its own credentials, or uses `filesystem`."""
        import pyarrow.dataset

        listed = self._list()
        if listed.get("iceberg"):
            raise UsageError(f"{self.output} is an Iceberg table, whose files can have older columns; use pyiceberg")
        if listed["format"] != "parquet":
            raise UsageError(f'{self.output} is not Parquet; sort with to="parquet", or read what files() lists')
        if listed["s3"] and filesystem is None:
            filesystem = self._s3(listed["s3"])
        files = [file.removeprefix("s3://") for file in listed["files"]]
        bare = pyarrow.dataset.dataset(files, format="parquet", filesystem=filesystem)
        levels = listed.get("partitions", []) if files else []
        lacking = [(it["name"], _folder_type(it["type"])) for it in levels if it["name"] not in bare.schema.names]
        if not lacking:
            return bare
        return pyarrow.dataset.dataset(
            files,
            format="parquet",
            filesystem=filesystem,
            partitioning=pyarrow.dataset.partitioning(pyarrow.schema(lacking), flavor="hive"),
            partition_base_dir=files[0].rsplit("/", len(levels) + 1)[0],
        )

    def _spellings(self, key: object, from_: object, through: object) -> list[dict[str, object]]:
        """The options that seek those keys. CSV has a boolean as text, in the spelling of whoever wrote it."""
        if not any(map(_through_last_boolean, (key, from_, through))) or self._list()["format"] not in ("csv", "tsv"):
            return [_keys(key, from_, through)]
        if _through_last_boolean(from_) != _through_last_boolean(through):
            raise UsageError(f"{self.output} is sorted by how its booleans are spelt; pass that text, such as 'True'")
        return [
            _keys(*(_spell(it, case) for it in (key, from_, through))) for case in (str.lower, str.title, str.upper)
        ]

    def _list(self, **keys: object) -> Json:
        return program.run_for_json("files", [self.output], self._options | keys)

    def _s3(self, address: Json) -> "pyarrow.fs.FileSystem":
        import pyarrow.fs

        if self._options.get("profile"):
            raise UsageError("pyarrow takes no profile; set AWS_PROFILE in place of `profile`, or pass a filesystem")
        return pyarrow.fs.S3FileSystem(region=address["region"], endpoint_override=address["endpoint_url"])


class Sorted(Figures, Result):
    """The result of a sort, with its figures."""

    checksum: str
    manifest: str
    passes: int
    skipped: list[str]

    def __init__(self, output: Path, figures: Json, **options: object) -> None:
        Figures.__init__(self, figures)
        Result.__init__(self, output, **{name: options[name] for name in ACCESS_OPTIONS & options.keys()})


def _folder_type(name: str) -> "pyarrow.DataType":
    """Folders give integers, durations, dates, booleans, and strings of any kind."""
    import pyarrow

    if name.startswith(("Int", "UInt")):
        return pyarrow.type_for_alias(name.lower())
    if name.startswith("Duration("):
        return pyarrow.duration(name.removeprefix("Duration(").removesuffix(")").replace("µ", "u"))
    if "Utf8" in name or name == "Null":
        return pyarrow.string()
    if alias := {"Date32": "date32", "Date64": "date32", "Boolean": "bool"}.get(name):
        return pyarrow.type_for_alias(alias)
    raise UsageError(f"pyarrow reads no {name} from the names of folders; read the result with cat() or files()")


def _boolean(value: object) -> bool | None:
    """The truth that `value` is, if it is Python's, NumPy's or pyarrow's boolean."""
    value = value.as_py() if hasattr(value, "as_py") else value
    return bool(value) if type(value).__name__ in ("bool", "bool_") else None


def _values(key: object) -> list[object]:
    return list(key) if isinstance(key, list | tuple) else [key]


def _through_last_boolean(key: object) -> list[object]:
    """The first values of `key`. A range whose ends share those has the same rows in any spelling."""
    values = _values(key)
    while values and _boolean(values[-1]) is None:
        values.pop()
    return _values(_spell(values, str.lower))


def _spell(key: object, case: Callable[[str], str]) -> object:
    if key is None or key is ...:
        return key
    return [it if (truth := _boolean(it)) is None else case(str(truth)) for it in _values(key)]


def _keys(key: object, from_: object, through: object) -> dict[str, object]:
    ends = {"from_": from_, "through": through}
    # As an option's value, a bare `None` would leave the option out.
    return ends if key is ... else ends | {"key": (None,) if key is None else key}
