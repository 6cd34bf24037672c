"""Importing this package registers every scenario."""

from . import bill, commit, damage, driver, load, local, patience, races, sanity, store, tables, usage, workers

__all__ = [
    "bill",
    "commit",
    "damage",
    "driver",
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
