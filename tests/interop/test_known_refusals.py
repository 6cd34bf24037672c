"""Open bugs by which `append` refuses a sound week. Each test is expected to fail."""

import pyarrow as pa
from lakes import Lake
from support import expect, known_issue


def is_taken(process):
    process.communicate()
    return process.returncode == 0


@known_issue
def test_a_folder_that_is_ruled_out_may_have_any_spelling(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("m=1/a.csv", "id\n0\n")
    lake.append("--where", "m < 50")
    lake.put("m=1e2/a.csv", "id\n1\n")
    expect(is_taken(lake.start_append("--where", "m < 50")))


@known_issue
def test_a_folder_that_is_ruled_out_gets_no_key_refused(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    for number, store in enumerate(["12345", "unknown", "7"]):
        lake.put(f"store={store}/a.parquet", pa.table({"id": [number]}))
    expect(is_taken(lake.start_append("--where", "store <> 'unknown'", by="store,id")))
