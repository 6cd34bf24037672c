"""Three passes on four workers as Lambda gives them: TLS, links of 75 MiB/s, the sizes that `deploy` makes, and a share
of a processor that goes with the size."""

import time

from .product import QUICKLY, Json, Skysort
from .timeline import timeline

CLOUD = "--tls --limit-cpu --link 75MiB --concurrency 4 --scratch-buckets 0"


def sort(skysort: Skysort, seed: int, gigabytes: float, keys: str, cloud: str = "") -> Json:
    with skysort.cloud(f"{CLOUD} {cloud} --seed {seed}") as client:
        client.run(f"gen s3://bench/in/ --size {round(gigabytes * 1e9)} --keys {keys} --seed {seed} {QUICKLY}")
        start = time.time()
        job = client.run("sort s3://bench/in/ s3://bench/out/ --passes 3 --workers 4")
        invocations = client.invocations(start)
        client.run(f"verify s3://bench/out/ --input s3://bench/in/ {QUICKLY}")
    if any(invocation["fate"] == "out-of-memory" for invocation in invocations):
        raise RuntimeError("a worker went over its memory")
    return {
        "seconds": job["seconds"],
        "gb_seconds": job["gb_seconds"],
        "cpu_s_per_gb": sum(invocation["cpu_seconds"] for invocation in invocations) / gigabytes,
        "requests": sum(job["requests"].values()),
        "peak_mib": max(invocation["peak_memory_bytes"] for invocation in invocations) / 2**20,
        "timeline": timeline(invocations, start),
    }
