"""Importing this package registers every scenario."""

from . import damage, driver, load, local, races, sanity, store, usage, workers

__all__ = ["damage", "driver", "load", "local", "races", "sanity", "store", "usage", "workers"]
