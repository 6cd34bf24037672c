"""One sort by each engine. A query engine is told the columns' types, and its start-up is not timed."""

import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from .data import COPY_OPTIONS, Shape, connect, read_sql, skysort_options

Sort = Callable[[], object]


@dataclass(frozen=True)
class Job:
    shape: Shape
    source: Path
    source_extension: str
    result: Path
    result_extension: str
    spill: Path
    cores: int
    memory_bytes: int
    binary: Path

    @property
    def source_files(self) -> str:
        return f"{self.source}/*.{self.source_extension}"

    @property
    def result_file(self) -> Path:
        return self.result / f"sorted.{self.result_extension}"

    @property
    def order(self) -> str:
        return ",".join(self.shape.keys)


def skysort(job: Job) -> Sort:
    command = [str(job.binary), "sort", str(job.source), str(job.result)]
    command += ["--workers", str(job.cores), "--memory", str(job.memory_bytes // job.cores)]
    command += skysort_options(job.shape, job.source_extension, job.result_extension)

    def sort() -> None:
        done = subprocess.run(command, env={"AWS_EC2_METADATA_DISABLED": "true"}, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(done.stderr)

    return sort


def duckdb(job: Job) -> Sort:
    database = connect(threads=str(job.cores), memory_limit=f"{job.memory_bytes}B", temp_directory=str(job.spill))
    ordered = f"FROM {read_sql(job.source_files, job.source_extension, job.shape.types)} {job.shape.where}"
    ordered += f" ORDER BY {job.order}"
    statement = f"COPY ({ordered}) TO '{job.result_file}' ({COPY_OPTIONS[job.result_extension]})"
    return lambda: database.execute(statement)


def polars(job: Job) -> Sort:
    """It has no limit on its memory, and writes only Parquet here."""
    import polars as pl

    types = {"BIGINT": pl.Int64(), "VARCHAR": pl.String(), "TIMESTAMP": pl.Datetime(), "DATE": pl.Date()}
    types |= {"DOUBLE": pl.Float64(), "BOOLEAN": pl.Boolean()}
    schema = {name: types[sql_type] for name, sql_type in job.shape.types.items()}
    if job.result_extension != "parquet":
        raise ValueError("it is compared only on results in Parquet")
    if job.source_extension == "parquet":
        source = pl.scan_parquet(job.source_files)
    else:
        source = (pl.scan_csv if job.source_extension == "csv" else pl.scan_ndjson)(job.source_files, schema=schema)
    kept = source.filter(pl.sql_expr(job.shape.condition)) if job.shape.condition else source
    return lambda: kept.sort(job.shape.keys).sink_parquet(job.result_file)


def datafusion(job: Job) -> Sort:
    from datafusion import RuntimeEnvBuilder, SessionConfig, SessionContext

    stored_as = {
        "csv": "CSV {} OPTIONS ('format.has_header' 'true')",
        "jsonl": "JSON {}",
        "jsonl.gz": "JSON {} OPTIONS ('format.compression' 'gzip')",
        "parquet": "PARQUET {}",
    }
    runtime = RuntimeEnvBuilder().with_disk_manager_specified(job.spill).with_fair_spill_pool(job.memory_bytes)
    config = SessionConfig({"datafusion.execution.parquet.compression": "zstd(1)"}).with_target_partitions(job.cores)
    session = SessionContext(config, runtime)
    columns = ", ".join(f"{name} {sql_type}" for name, sql_type in job.shape.types.items())
    columns = "" if job.source_extension == "parquet" else f"({columns})"
    source = stored_as[job.source_extension].format(f"LOCATION '{job.source_files}'")
    session.sql(f"CREATE EXTERNAL TABLE source {columns} STORED AS {source}").collect()
    ordered = f"SELECT * FROM source {job.shape.where} ORDER BY {job.order}"
    statement = f"COPY ({ordered}) TO '{job.result_file}' STORED AS {stored_as[job.result_extension].format('')}"
    return lambda: session.sql(statement).collect()


def chdb(job: Job) -> Sort:
    from chdb.session import Session

    formats = {"csv": "CSVWithNames", "jsonl": "JSONEachRow", "jsonl.gz": "JSONEachRow", "parquet": "Parquet"}
    types = {"BIGINT": "Int64", "VARCHAR": "String", "TIMESTAMP": "DateTime64(3)"}
    types |= {"DATE": "Date32", "DOUBLE": "Nullable(Float64)", "BOOLEAN": "Bool"}
    columns = ", ".join(f"{name} {types[sql_type]}" for name, sql_type in job.shape.types.items())
    settings = {
        "max_threads": job.cores,
        # With a hard limit as well, it fails while it merges. So it may use more than the others.
        "max_bytes_before_external_sort": job.memory_bytes // 2,
        "output_format_compression_level": 1,
        "output_format_parquet_compression_method": "zstd",
        "session_timezone": "UTC",
    }
    session = Session(str(job.spill))
    for name, value in settings.items():
        session.query(f"SET {name} = {value!r}")
    source = f"file('{job.source_files}', {formats[job.source_extension]}, '{columns}')"
    result = f"file('{job.result_file}', {formats[job.result_extension]})"
    ordered = f"SELECT * FROM {source} {job.shape.where} ORDER BY {job.order}"
    return lambda: session.query(f"INSERT INTO FUNCTION {result} {ordered}")


ENGINES = {engine.__name__: engine for engine in (skysort, duckdb, polars, datafusion, chdb)}
