"""A conversion stores the numbers that DuckDB and pyarrow read from the text."""

import json
import random

import duckdb
import pandas as pd
import pyarrow.csv
import pyarrow.json
import pyarrow.parquet as pq
import pytest

WRITERS = {
    "pandas.csv": lambda frame, path: frame.to_csv(path, index=False),
    "17-digits.csv": lambda frame, path: frame.to_csv(path, index=False, float_format="%.17g"),
    "numpy.csv": lambda frame, path: frame.to_csv(path, index=False, float_format="%.18e"),
    "fixed.csv": lambda frame, path: frame.to_csv(path, index=False, float_format="%.12f"),
    "duckdb.csv": lambda frame, path: duckdb.from_df(frame).to_csv(str(path)),
    "pandas.jsonl": lambda frame, path: frame.to_json(path, orient="records", lines=True),
}


def measurements(seed):
    draw = random.Random(seed)
    rows = range(2000)
    return pd.DataFrame(
        {
            "id": rows,
            "price": [draw.randrange(10**10) / 100 for _ in rows],
            "ratio": [draw.uniform(-1, 1) * 10 ** draw.randrange(-6, 9) for _ in rows],
            "count": [draw.choice([None, draw.randrange(99)]) for _ in rows],
            "paid": [draw.random() < 0.5 for _ in rows],
        }
    )


@pytest.mark.parametrize("key", ["id", "ratio", "paid,price"])
@pytest.mark.parametrize("name", WRITERS)
def test_numbers_and_booleans_are_stored_as_the_peers_read_them(skysort, isolated, tmp_path, name, key):
    text, output = tmp_path / name, tmp_path / "out"
    WRITERS[name](measurements(f"{name} {key}"), text)
    skysort(isolated, "sort", text, output, "--by", key, "--to", "parquet")
    skysort(isolated, "verify", output, "--input", text)
    (file,) = json.loads((output / "_manifest.json").read_text())["files"]
    found = pq.read_table(output / file["path"])
    read = pyarrow.csv.read_csv if text.suffix == ".csv" else pyarrow.json.read_json
    assert found.equals(read(text).sort_by([(column, "ascending") for column in key.split(",")]))
    assert found.to_pylist() == duckdb.sql(f"FROM '{text}' ORDER BY {key}, id").to_arrow_table().to_pylist()
