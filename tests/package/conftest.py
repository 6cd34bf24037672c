"""Tests of the Python package, and of installing it. `.ci/run package` runs them, with SKYSORT naming the program."""

import os

import pytest

from tests.interop.conftest import isolated, stand_in  # noqa: F401


@pytest.fixture(autouse=True)
def in_own_folder(isolated, monkeypatch, tmp_path):  # noqa: F811
    monkeypatch.setenv("SKYSORT_PROGRAM", os.environ["SKYSORT"])
    monkeypatch.chdir(tmp_path)
    for name, value in isolated.items():
        monkeypatch.setenv(name, value)


@pytest.fixture
def cloud(stand_in, monkeypatch):  # noqa: F811
    """Leads this process to the stand-in."""
    for name, value in stand_in.items():
        monkeypatch.setenv(name, value)
