"""Earlier results among the INPUTs, which are merged in one pass. A hot key lies on every side."""

import subprocess
from dataclasses import dataclass, replace

import numpy as np

from .. import table
from ..data import STANDARD, Dataset, Rows, Ties
from ..job import Job
from ..steps import reaches
from ..trial import Trial, scenario
from . import tables  # noqa: F401 (so that these get no other forms)

KILLS = "--kill 10% --invoke-twice 20% --kill-after-put 5%"
#: The order of the INPUTs.
PLACES = (("old", "in"), ("in", "old"), ("in", "old", "later"))


@dataclass
class Scattered(Dataset):
    """Records of which only the new ones are in `files`."""

    whole: bytes = b""

    def _rows(self) -> Rows:
        return np.frombuffer(self.whole, np.uint8).reshape(-1, self.layout.record_size)


def _result_of(trial: Trial, files: dict[str, bytes], options: str) -> dict[str, bytes]:
    """The files of a result, without its job's records."""
    folder = trial.folder / "earlier"
    for name, file in files.items():
        (folder / "in" / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / "in" / name).write_bytes(file)
    command = [str(trial.binary), "sort", "in/", "old/", "--workers", "2", *options.split()]
    env = {"HOME": str(folder), "AWS_EC2_METADATA_DISABLED": "true"}
    subprocess.run(command, cwd=folder, env=env, check=True, capture_output=True)
    paths = (path for path in (folder / "old").rglob("*") if path.is_file() and path.parent.name != "_job")
    return {str(path.relative_to(folder / "old")): path.read_bytes() for path in paths}


def _merging_job(trial: Trial, faults: str = "", codec: str = "none") -> Job:
    trial.start_cloud(faults)
    dataset, places = trial.dataset(30, STANDARD, "hot"), PLACES[trial.seed % 3]
    assert isinstance(dataset, Dataset)
    whole, shares, start = dataset._rows().tobytes(), {}, 0
    for place in places:
        size = len(whole) // 10 * (11 - len(places) if place == "old" else 1)
        shares[place], start = whole[start : start + size], start + size
    scattered = Scattered(STANDARD, {"a": shares["in"]}, f"{dataset.description}, as {places}", whole=whole)
    job = trial.job(scattered, f"--workers 4 --passes {len(places)} --file-size 3MB")
    root = job.record.root
    old = _result_of(trial, {"records": shares["old"]}, f"--record-size 100 --file-size 2MB --compress {codec}")
    job.protect({f"{root}old/{name}": file for name, file in old.items()})
    job.protect({f"{root}later/a": shares["later"]} if "later" in shares else {})
    job.sources = [f"{root}{place}/" for place in places]
    return job


def _was_merged(trial: Trial, job: Job) -> None:
    trial.struck["merged"] += any("is merged as it is" in sort.stderr for sort in job.record.sorts)


@scenario(repeats=6, needs="merged")
def merge_outlasts_its_workers_and_driver(trial: Trial) -> None:
    _outlast(trial, _merging_job(trial, KILLS, ("none", "zstd")[trial.seed % 2]))


@scenario(repeats=8, needs="merged")
def merge_of_rows_outlasts_its_workers_and_driver(trial: Trial) -> None:
    """The result is Parquet in three histories of four, and one of those has partitions."""
    trial.start_cloud(f"{KILLS} --memory {trial.rng.choice((128, 192))}MiB")
    ties = trial.rng.choice((Ties(), Ties(), Ties(unique=True)))
    whole = trial.draw_table(("to-parquet", "parquet", "jsonl", "to-parquet")[trial.seed % 4], "hot")
    whole = table.partitioned(whole) if trial.seed % 4 == 3 else whole
    count, is_first = len(whole.rows), trial.rng.random() < 0.5
    old_rows, new_rows = (whole.rows[: count * 9 // 10], whole.rows[count * 9 // 10 :])
    old, new = (replace(whole, rows=rows, cuts=[0, len(rows) // 2, len(rows)]) for rows in (old_rows, new_rows))
    whole = replace(whole, rows=old_rows + new_rows if is_first else new_rows + old_rows, ties=ties)
    vars(whole)["files"] = new.files
    job = trial.job(whole, "--workers 4 --file-size 1MB --worker-link 1MiB")
    options = " ".join(f"{name} {value}" for name, value in old.options.items())
    files = _result_of(trial, old.files, f"{options} --file-size 500kB")
    job.protect({f"{job.record.root}old/{name}": file for name, file in files.items()})
    job.sources = [f"{job.record.root}{place}/" for place in PLACES[not is_first]]
    _outlast(trial, job)


def _outlast(trial: Trial, job: Job) -> None:
    trial.cloud.set_faults("--cut-body 10% --lost-reply 10% --slow-down 10%")
    run = job.start("sort")
    if reaches(job, run, "part-", 2):
        run.kill()
        run = job.start("resume")
    job.finish(run)
    _was_merged(trial, job)


@scenario(repeats=6, needs="merged")
def merge_refuses_exchanged_equal_keys(trial: Trial) -> None:
    """No order and no sum of records shows that. Once the file is put right, `--restart` must succeed."""
    job = _merging_job(trial)
    stored = ((key, job.store.get(key) or b"") for key in sorted(job.protected) if "/old/part-" in key)
    key, sound = next((key, file) for key, file in stored if file[:10] == file[-100:-90])
    job.protect({key: sound[100:200] + sound[:100] + sound[200:]})
    job.fails(job.run("sort"), key.rpartition("/")[2])
    job.expect(not job.keys("^_manifest"), "it should not commit")
    trial.cloud.wait_for_workers()
    job.protect({key: sound})
    job.finish(job.start("sort", "--restart"))
    _was_merged(trial, job)


@scenario(repeats=4, needs="band")
def merge_of_a_band_outlasts_its_workers_and_driver(trial: Trial) -> None:
    """The input is a log in which some records are late, and workers are so small that three passes are planned."""
    trial.start_cloud(f"{KILLS} --memory 32MiB")
    source, count = np.random.default_rng(trial.seed), 3_000_000
    rows = source.integers(0, 256, (count, STANDARD.record_size), np.uint8)
    times = (np.arange(count) + source.integers(0, trial.rng.choice((1, 40_000)), count)) // 70
    rows[:, :2], rows[:, 2:10] = 0, times.astype(">u8").view(np.uint8).reshape(-1, 8)
    files = {f"{number}": part.tobytes() for number, part in enumerate(np.array_split(rows, 7))}
    job = trial.job(Dataset(STANDARD, files, "a log"), "--workers 4")
    _outlast(trial, job)
    trial.struck["band"] += any("nearly in order" in sort.stderr for sort in job.record.sorts)
