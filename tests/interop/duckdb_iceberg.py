"""Writes the rows of the Iceberg table at argv[1] that satisfy argv[2] to standard output, as an Arrow stream.

It is a program of its own, since it needs another version of DuckDB than the other tests do.
"""

import importlib.resources
import os
import sys
from urllib.parse import urlsplit

import duckdb
import pyarrow as pa

database = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 2})
for name in ("avro", "httpfs", "iceberg"):
    (path,) = importlib.resources.files(f"duckdb_extension_{name}").rglob("*.duckdb_extension")
    database.load_extension(str(path))
if endpoint := os.environ.get("AWS_ENDPOINT_URL"):
    database.execute(
        "CREATE SECRET (TYPE s3, ENDPOINT ?, KEY_ID ?, SECRET ?, URL_STYLE 'path', USE_SSL false)",
        [urlsplit(endpoint).netloc, os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]],
    )
rows = database.execute(f"FROM iceberg_scan(?) WHERE {sys.argv[2]}", [sys.argv[1]]).to_arrow_table()
with pa.ipc.new_stream(sys.stdout.buffer, rows.schema) as stream:
    stream.write_table(rows)
