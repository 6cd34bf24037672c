"""`register`, against a catalog that pyiceberg's own types serve, and against moto's Glue."""

import contextlib
import json
import os
import shutil
import subprocess
import threading
import uuid
from pathlib import Path

import pytest
from lakes import NAME, Lake, clicks, outcome
from pyiceberg.io import load_file_io
from pyiceberg.serializers import FromInputFile, ToOutputFile
from pyiceberg.table import CommitTableRequest
from pyiceberg.table.update import update_table_metadata
from support import client, serving


class Catalog:
    """Loads, registers and updates tables. `fault` may answer a registration in its place."""

    def __init__(self, lake):
        self.io, self.tables, self.fault = load_file_io(lake.properties, lake.location), {}, None

    def read(self, name):
        return FromInputFile.table_metadata(self.io.new_input(self.tables[name]))

    def answer(self, exchange):
        name = exchange.path.partition("?")[0].rsplit("/", 1)[1]
        if name == "config":
            return exchange.reply(200, {"defaults": {}, "overrides": {}})
        if name == "register":
            body = json.loads(exchange.body)
            if self.fault and self.fault(exchange):
                return None
            if (name := body["name"]) in self.tables:
                return exchange.reply(409, {"error": {"message": "it exists"}})
            self.tables[name] = body["metadata-location"]
        elif name not in self.tables:
            return exchange.reply(404, {"error": {"message": "no such table"}})
        elif exchange.command == "POST":
            identifier = {"identifier": {"namespace": ["web"], "name": name}}
            commit, base = CommitTableRequest.model_validate(json.loads(exchange.body) | identifier), self.read(name)
            self.tables[name] = f"{base.location.rstrip('/')}/metadata/00001-{uuid.uuid4()}.metadata.json"
            ToOutputFile.table_metadata(
                update_table_metadata(base, commit.updates), self.io.new_output(self.tables[name])
            )
        metadata = json.loads(self.read(name).model_dump_json())
        return exchange.reply(200, {"metadata-location": self.tables[name], "metadata": metadata})


@contextlib.contextmanager
def folder_and_catalog(env, tmp_path):
    lake = Lake(env, tmp_path)
    lake.put("1.jsonl", clicks(0, 3))
    lake.append()
    catalog = Catalog(lake)
    with serving(catalog.answer) as catalog.url:
        yield lake, catalog


def register(lake, url, *options, name=NAME, fails=False):
    return outcome(lake.start("register", lake.location, name, "--catalog", url, *options), fails)


def test_a_table_goes_on_in_the_catalog_and_its_folder_cannot_fork(isolated, tmp_path):
    with folder_and_catalog(isolated, tmp_path) as (lake, catalog):
        assert not register(lake, catalog.url)["already"]
        lake.put("2.jsonl", clicks(3, 2))
        assert f"has moved to {NAME}" in lake.refusal()
        assert "has moved" in register(lake, catalog.url, name="web.second", fails=True)
        lake.table = [NAME, "--catalog", catalog.url]
        assert lake.append()["records"] == 2
        assert [row["id"] for row in lake.cat()] == list(range(5))
        assert register(lake, catalog.url)["already"]


def test_a_refusal_leaves_the_folder_in_use_and_a_kill_is_mended_by_the_same_command(isolated, tmp_path):
    with folder_and_catalog(isolated, tmp_path) as (lake, catalog):
        catalog.fault = forbid
        assert "not yours" in register(lake, catalog.url, fails=True)
        lake.put("2.jsonl", clicks(3, 2))
        assert lake.append()["records"] == 2
        started = []
        catalog.fault = lambda _: started[0].kill() or True
        started.append(lake.start("register", lake.location, NAME, "--catalog", catalog.url))
        started[0].communicate()
        assert "register` again" in lake.refusal()
        catalog.fault = None
        register(lake, catalog.url)
        assert catalog.read("clicks").current_snapshot().summary["total-records"] == "5"


def forbid(exchange):
    exchange.reply(403, {"error": {"message": "not yours"}})
    return True


@pytest.mark.parametrize("is_allowed", [True, False])
def test_another_warehouse_neither_gets_the_table_nor_opens_its_folder(isolated, tmp_path, is_allowed):
    with folder_and_catalog(isolated, tmp_path) as (lake, catalog):
        register(lake, catalog.url, "--warehouse=test")
        catalog.tables, catalog.fault = {}, None if is_allowed else forbid
        said = register(lake, catalog.url, "--warehouse=prod", fails=True)
        assert "has moved" in said and "delete the versions" in said
        assert not catalog.tables
        assert "has moved" in lake.refusal()


@pytest.mark.parametrize("unanswered", [(504, {}), (400, {"__type": "OperationTimeoutException"})])
def test_a_refusal_after_a_request_that_may_yet_be_served_leaves_the_folder_closed(isolated, tmp_path, unanswered):
    with folder_and_catalog(isolated, tmp_path) as (lake, catalog):
        replies = [unanswered]
        catalog.fault = lambda exchange: (exchange.reply(*replies.pop()) or True) if replies else forbid(exchange)
        assert "stays closed" in register(lake, catalog.url, fails=True)
        assert "has moved" in lake.refusal()
        # The way on that the error names.
        metadata = Path(lake.location, "metadata")
        (metadata / "v2.metadata.json").unlink()
        (metadata / "version-hint.text").write_text("1")
        lake.put("2.jsonl", clicks(3, 2))
        lake.append()
        assert lake.ids() == list(range(5))


def test_a_refusal_leaves_the_folder_closed_while_another_command_is_asking(isolated, tmp_path):
    with folder_and_catalog(isolated, tmp_path) as (lake, catalog):
        rivals, has_asked, may_land = [], threading.Event(), threading.Event()

        def fault(exchange):
            if rivals:
                has_asked.set()
                return not may_land.wait(600)
            rivals.append(None)
            rivals.append(lake.start("register", lake.location, NAME, "--catalog", catalog.url))
            assert has_asked.wait(600)
            return forbid(exchange)

        catalog.fault = fault
        register(lake, catalog.url, fails=True)
        may_land.set()
        outcome(rivals[1])
        assert "has moved" in lake.refusal()


def test_a_table_that_spells_its_folder_otherwise_is_registered_and_closed(isolated, tmp_path):
    with folder_and_catalog(isolated, tmp_path) as (lake, catalog):
        Path(lake.location).symlink_to(Path(lake.location).rename(tmp_path / "disk2"))
        register(lake, catalog.url)
        assert "has moved" in lake.refusal()


def test_a_table_that_a_catalog_has_changed_and_lost_is_not_registered_as_it_was(isolated, tmp_path):
    with folder_and_catalog(isolated, tmp_path) as (lake, catalog):
        register(lake, catalog.url)
        lake.put("2.jsonl", clicks(3, 2))
        lake.table = [NAME, "--catalog", catalog.url]
        lake.append()
        # So it is if write.metadata.path leads elsewhere.
        Path(catalog.tables.pop("clicks")).unlink()
        assert "has had commits there" in register(lake, catalog.url, fails=True)
        assert not catalog.tables


def test_a_sort_from_before_the_first_commit_can_be_ended_in_the_catalog(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("0.csv", "id,user\n1,a\n" + "2,b,x\n" * 2)
    lake.refusal("--max-bad-rows=1")
    Path(lake.raw, "0.csv").unlink()
    lake.put("1.jsonl", clicks(0, 3))
    lake.append()
    with serving(Catalog(lake).answer) as url:
        register(lake, url)
        lake.table = [NAME, "--catalog", url]
        (stopped,) = lake.expire()["kept"]["open_jobs"]
        subprocess.run([os.environ["SKYSORT"], "cancel", stopped], env=isolated, capture_output=True)
        assert lake.expire()["kept"]["open_jobs"] == []


def test_an_unknown_sort_from_before_the_move_does_not_stop_its_repeat(isolated, tmp_path):
    with folder_and_catalog(isolated, tmp_path) as (lake, catalog):
        (sort,) = Path(lake.location, "data").iterdir()
        for path in shutil.copytree(sort, sort.with_name("0" * len(sort.name))).rglob("*"):
            os.utime(path, (0, 0))
        register(lake, catalog.url)
        catalog.tables.clear()
        assert not register(lake, catalog.url)["already"]


def test_a_name_that_is_taken_is_refused(isolated, tmp_path):
    with (
        folder_and_catalog(isolated, tmp_path) as (first, catalog),
        folder_and_catalog(isolated, tmp_path / "b") as (second, _),
    ):
        register(first, catalog.url)
        assert "choose another name" in register(second, catalog.url, fails=True)
        assert second.append()["records"] == 0


def test_glue_is_given_the_table_by_its_own_api(stand_in, moto, tmp_path):
    glue = client("glue", moto)
    glue.create_database(DatabaseInput={"Name": "web"})
    with folder_and_catalog(stand_in, tmp_path) as (lake, catalog):

        def answer(exchange):
            if exchange.path == "/":
                return exchange.forward(moto["AWS_ENDPOINT_URL"])
            assert not exchange.path.endswith("/register")
            for table in glue.get_tables(DatabaseName="web")["TableList"]:
                assert table["Parameters"]["table_type"] == "ICEBERG"
                catalog.tables[table["Name"]] = table["Parameters"]["metadata_location"]
            return catalog.answer(exchange)

        with serving(answer) as url:
            registered = register(lake, f"{url}/iceberg", "--sigv4=glue")
    assert registered["metadata"] == f"{lake.location}/metadata/v2.metadata.json"
    columns = glue.get_table(DatabaseName="web", Name="clicks")["Table"]["StorageDescriptor"]["Columns"]
    assert [(it["Name"], it["Type"]) for it in columns] == [("id", "bigint"), ("user", "string")]


@pytest.mark.parametrize("options", [[], ["--dry-run"]])
def test_no_second_table_is_made_in_a_tables_folder(stand_in, tmp_path, options):
    lake = Lake(stand_in, tmp_path)
    lake.put("1.jsonl", clicks(0, 3))
    lake.append()
    stored, cataloged = lake.stored(), Lake(stand_in, tmp_path, has_catalog=True)
    assert "skysort register" in cataloged.refusal("--location", lake.location, *options)
    assert lake.stored() == stored and not cataloged.catalog().table_exists(NAME)
