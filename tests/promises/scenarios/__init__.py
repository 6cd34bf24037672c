"""Importing this package registers every scenario."""

from . import (
    bill,
    commit,
    cost,
    damage,
    driver,
    handover,
    load,
    local,
    patience,
    races,
    sanity,
    store,
    tables,
    usage,
    workers,
)

__all__ = [
    "bill",
    "commit",
    "cost",
    "damage",
    "driver",
    "handover",
    "load",
    "local",
    "patience",
    "races",
    "sanity",
    "store",
    "tables",
    "usage",
    "workers",
]
