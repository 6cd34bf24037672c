"""Earlier results among the INPUTs, which are merged in one pass. A hot key lies on every side."""

import subprocess
from dataclasses import dataclass

import numpy as np

from ..data import STANDARD, Dataset, Rows
from ..job import Job
from ..steps import reaches
from ..trial import Trial, scenario
from . import tables  # noqa: F401 (so that these get no other forms)

#: The order of the INPUTs.
PLACES = (("old", "in"), ("in", "old"), ("in", "old", "later"))


@dataclass
class Scattered(Dataset):
    """Records of which only the new ones are in `files`."""

    whole: bytes = b""

    def _rows(self) -> Rows:
        return np.frombuffer(self.whole, np.uint8).reshape(-1, self.layout.record_size)


def _result_of(trial: Trial, records: bytes, codec: str) -> dict[str, bytes]:
    """The files of a result, without its job's records."""
    folder = trial.folder / "earlier"
    folder.mkdir()
    (folder / "records").write_bytes(records)
    options = f"--record-size 100 --workers 2 --file-size 2MB --compress {codec}"
    command = [str(trial.binary), "sort", "records", "old/", *options.split()]
    env = {"HOME": str(folder), "AWS_EC2_METADATA_DISABLED": "true"}
    subprocess.run(command, cwd=folder, env=env, check=True, capture_output=True)
    return {path.name: path.read_bytes() for path in (folder / "old").iterdir() if path.is_file()}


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
    job.protect({f"{root}old/{name}": file for name, file in _result_of(trial, shares["old"], codec).items()})
    job.protect({f"{root}later/a": shares["later"]} if "later" in shares else {})
    job.sources = [f"{root}{place}/" for place in places]
    return job


def _was_merged(trial: Trial, job: Job) -> None:
    trial.struck["merged"] += any("is merged as it is" in sort.stderr for sort in job.record.sorts)


@scenario(repeats=6, needs="merged")
def merge_outlasts_its_workers_and_driver(trial: Trial) -> None:
    job = _merging_job(trial, "--kill 10% --invoke-twice 20% --kill-after-put 5%", ("none", "zstd")[trial.seed % 2])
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
