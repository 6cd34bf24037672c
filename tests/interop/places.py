"""A folder in which a test writes files and sorts them."""

import csv
import json

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


@pytest.fixture
def place(skysort, isolated, tmp_path, monkeypatch):
    """Writes files to the folder `in`, and sorts them."""
    monkeypatch.chdir(tmp_path)

    class Place:
        def put(self, name, content, **options):
            path = tmp_path / "in" / name
            path.parent.mkdir(parents=True, exist_ok=True)
            if isinstance(content, dict):
                return pq.write_table(pa.table(content), path, **options)
            if isinstance(content, list):
                content = "".join(json.dumps(record) + "\n" for record in content)
            return path.write_bytes(content if isinstance(content, bytes) else content.encode())

        def put_unsampled(self, kind, usual, odd):
            """Stores eight files that are `usual`, and an `odd` one that the sample misses."""
            for name in range(9):
                self.put(f"{name}.{kind}", odd if name == 1 else usual)

        def run(self, *arguments, status=0):
            done = skysort(isolated, *arguments, status=status)
            return done.stderr + done.stdout

        def sort(self, options, *more, inputs=("in",), output="out"):
            """The files of the result, which has been verified."""
            self.said = self.run("sort", *inputs, output, "--workers", 2, *options.split(), *more)
            self.run("verify", output, "--workers", 2, *(f"--input={it}" for it in inputs))
            self.manifest = json.loads((tmp_path / output / "_manifest.json").read_text())
            return [f"{output}/{file['path']}" for file in self.manifest["files"]]

        def table(self, *arguments, **places):
            return pq.read_table(self.sort(*arguments, **places))

        def text(self, *arguments, **places):
            return "".join((tmp_path / file).read_text() for file in self.sort(*arguments, **places))

        def rows(self, *arguments, output="out", **places):
            self.sort(*arguments, output=output, **places)
            printed = self.run("cat", output).splitlines()
            if self.manifest["files"] and self.manifest["files"][0]["path"].endswith(".csv"):
                return list(csv.DictReader(printed))
            return [json.loads(line) for line in printed]

        def ids(self, *arguments, **places):
            return [int(row["id"]) for row in self.rows(*arguments, **places)]

        def refusal(self, options, *more, status=1, inputs=("in",), output="out"):
            return self.run("sort", *inputs, output, "--workers", 2, *options.split(), *more, status=status)

        def rejected(self, columns):
            return duckdb.sql(f"SELECT {columns} FROM 'out/_rejected/*.jsonl' ORDER BY file, line").fetchall()

    return Place()
