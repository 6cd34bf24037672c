"""Python's values as words of the program's command line. The program judges them."""

import json
import numbers
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TypeAlias

from .errors import UsageError

Path: TypeAlias = str | os.PathLike[str]
"""A local path, or an `s3://` URL."""

KEY_OPTIONS = {"key", "from", "through"}
LISTS_WITH_COMMAS = {"by", "unique-by", "partition-by", "select", "drop", "names", "keep"}
REPEATED = {"include", "exclude", "input", "output", "null", "type", "kms-key", "tag", "also", "tune"}
"""The options that are given once for each of their values."""
NEVER_EMPTY = {"include", "input", "output"}
"""Those of them for which no values would not mean what no option means."""
FLAGS_WITH_NO = {"header", "folder-columns"}
"""The flags that are turned off by `--no-…`, and not by leaving them out."""
INHERITED_SWITCHES = {"unique", "keep-together", "join-spellings", "allow-cut-files"}
"""The switches that a table may have stored, so that `append` does not turn them off by leaving them out."""
MISSING_VALUES = {"nan", "NaN", "NaT", "<NA>"}
"""How pandas and NumPy print what they put in the place of a null."""


def words(
    command: str,
    paths: Sequence[Path],
    options: Mapping[str, object],
    is_switch: Callable[[str], bool],
    is_option: Callable[[str], bool],
) -> list[str]:
    """No value can be taken for a flag: each follows a `=`, and the paths follow `--`.

    `False` and `None` have no word for the program to judge, so `is_switch` and `is_option` are asked instead.
    """
    given = [(name.removesuffix("_").replace("_", "-"), value) for name, value in options.items()]
    named = {name: value for name, value in given if value is not None}
    for name, value in given:
        if value is None and not is_option(name) and not (name in FLAGS_WITH_NO and is_option(f"no-{name}")):
            raise UsageError(f"{command} has no option --{name}")
        if value is False and command == "append" and name in INHERITED_SWITCHES and not named.get("no-inherit"):
            raise UsageError(
                f"the table may have stored --{name}, which False does not turn off; pass None to inherit it, or "
                "no_inherit=True with all the options that you want"
            )
        if value is False and name not in FLAGS_WITH_NO | KEY_OPTIONS and not is_switch(name):
            raise UsageError(f"{command} has no option --{name} that can be turned off; to leave one out, pass None")
    flags = [flag for name, value in named.items() for flag in _flags(name, value)]
    if KEY_OPTIONS & named.keys():
        flags.append("--json-keys")
    return [command, *flags, "--", *map(_text, paths)]


def _flags(name: str, value: object) -> Iterator[str]:
    match value:
        case _ if name in KEY_OPTIONS:
            values = value if isinstance(value, list | tuple) else [value]
            yield f"--{name}={json.dumps([_key_value(it) for it in values])}"
        case True:
            yield f"--{name}"
        case False:
            if name in FLAGS_WITH_NO:
                yield f"--no-{name}"
        case [] if name in NEVER_EMPTY:
            raise UsageError(f"{name} is an empty list, which no file matches; to leave it out, pass None")
        case Mapping() | list() | tuple() if len(value) != 1 and name not in REPEATED | LISTS_WITH_COMMAS:
            raise UsageError(f"{name} has {len(value)} values, and is no option that takes several")
        case Mapping():
            yield from (f"--{name}={key}={_text(it)}" for key, it in value.items())
        case list() | tuple() if name in LISTS_WITH_COMMAS:
            if joined := [it for it in value if "," in _text(it)]:
                raise UsageError(f"{joined[0]!r} in {name} has a comma, which separates keys; give each its own item")
            yield f"--{name}={','.join(map(_text, value))}"
        case list() | tuple():
            yield from (f"--{name}={_text(it)}" for it in value)
        case str() | numbers.Real() | os.PathLike():
            yield f"--{name}={_text(value)}"
        case _:
            raise TypeError(f"{name} takes text, a number, a path, a list or a dict, not {type(value).__name__}")


def _text(value: object) -> str:
    return os.fsdecode(value) if isinstance(value, os.PathLike) else str(value)


def _key_value(value: object) -> str | list[int] | None:
    match value:
        case None:
            return None
        case bool():
            return json.dumps(value)
        case bytes() | bytearray() | memoryview():
            return list(bytes(value))
        case str():
            return value
        case _ if hasattr(value, "as_py"):  # a scalar of pyarrow
            return _key_value(value.as_py())
        case _ if str(value) in MISSING_VALUES:
            raise UsageError(f'the key {value} may stand for a null or for itself; pass None, or "{value}" as text')
        case _:
            return str(value)
