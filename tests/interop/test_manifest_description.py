"""A manifest's `table` describes the result. How the input was read is in `plan`, which no reader of it needs."""

import json
import shutil
import zlib
from pathlib import Path

import pytest

FEED = "id,day,x,note\n2,2026-03-01,10,a\n1,2026-03-02,9,b\n3,2026-03-02,NA,c\n"


@pytest.mark.parametrize("options", ["", "--to parquet", "--to parquet --partition-by day", "--partition-by day"])
def test_a_result_is_read_verified_and_merged_without_its_plan(place, options):
    place.put("a.csv", FEED)
    printed = place.rows(f"--by x --drop note {options}")
    assert "input_dialect" in place.manifest.pop("plan")
    assert "input_dialect" not in place.manifest["table"]
    shutil.copytree("out", "bare", ignore=shutil.ignore_patterns("_*"))
    del place.manifest["crc32"]
    head = json.dumps(place.manifest, separators=(",", ":")).encode()[:-1]
    Path("bare/_manifest.json").write_bytes(head + b',"crc32":%d}' % zlib.crc32(head))
    place.run("verify", "bare")
    assert place.run("cat", "bare") == place.run("cat", "out")
    assert place.rows(f"--by x {options}", inputs=["bare"], output="again") == printed


def test_it_has_the_type_and_the_source_of_each_sorted_or_filtered_column(place):
    place.put("a.csv", FEED)
    place.sort("--by note:text,x --to parquet --type id=double --where", "id > 0 AND day < '2027-01-01'")
    pins = {it["path"][0]: (it["type"], it["source"]) for it in place.manifest["table"]["schema"]["pins"]}
    assert pins == {
        "note": ("text", "order"),
        "x": ("int64", "sample"),
        "id": ("double", "option"),
        "day": ("timestamp", "sample"),
    }
    assert place.manifest["table"]["order_version"] == 1
