"""Jobs through the stand-in, on 32 workers of 128 MiB whose links are the limit."""

import time
from collections import Counter

from .product import DRIVER_SLOTS, QUICKLY, Json, Skysort
from .timeline import timeline

WORKERS = 32
LINK_MIB = 10
PASS_S_PER_GB = 1e9 / WORKERS / (LINK_MIB * 2**20)
CLOUD = f"--memory 128MiB --concurrency {WORKERS + DRIVER_SLOTS} --link {LINK_MIB}MiB"


def sort(skysort: Skysort, seed: int, gigabytes: float, passes: int, data: str, faults: str) -> Json:
    # Small files wait on the store's latency and not on the processor, so more workers write them.
    makers = "--local --workers 32 --memory 128MiB" if "--file-size" in data else QUICKLY
    with skysort.cloud(f"{CLOUD} --seed {seed} {faults}") as client:
        client.run(f"gen s3://bench/in/ --size {round(gigabytes * 1e9)} --seed {seed} {data} {makers}")
        start = time.time()
        job = client.run(f"sort s3://bench/in/ s3://bench/out/ --passes {passes} --workers {WORKERS}")
        end = time.time()
        client.run(f"verify s3://bench/out/ --input s3://bench/in/ {QUICKLY}")
        invocations = client.invocations(start)
    fates = Counter(invocation["fate"] for invocation in invocations)
    if fates["out-of-memory"]:
        raise RuntimeError(f"{fates['out-of-memory']} workers went over their memory")
    return {
        "seconds": job["seconds"],
        "of_floor": job["seconds"] / (passes * gigabytes * PASS_S_PER_GB),
        "cents": 100 * job["dollars"],
        "requests": sum(job["requests"].values()),
        "invocations": job["invocations"],
        "cpu_s_per_gb": sum(invocation["cpu_seconds"] for invocation in invocations) / gigabytes,
        "killed": fates["killed"],
        "peak_mib": max(invocation["peak_memory_bytes"] for invocation in invocations) / 2**20,
        "span": (start, end),
        "timeline": timeline(invocations, start),
    }


def gen_and_verify(skysort: Skysort, seed: int) -> Json:
    """`gen` and `verify` on the workers, against the floor of one pass."""
    with skysort.cloud(f"{CLOUD} --seed {seed}") as client:
        made = client.run(f"gen s3://bench/in/ --size 10GB --seed {seed}")["seconds"]
        client.run(f"sort s3://bench/in/ s3://bench/out/ {QUICKLY}")
        verified = client.run("verify s3://bench/out/")["seconds"]
    floor = 10 * PASS_S_PER_GB
    return {"gen_s": made, "gen_of_floor": made / floor, "verify_s": verified, "verify_of_floor": verified / floor}


def small(skysort: Skysort, seed: int) -> Json:
    """100 MB on cold workers with unlimited links, from the command to its exit."""
    with skysort.cloud(f"--link unlimited --seed {seed}") as client:
        client.run(f"gen s3://bench/in/ --size 100MB --seed {seed} {QUICKLY}")
        start = time.time()
        client.run("sort s3://bench/in/ s3://bench/out/")
        figures = {"seconds": time.time() - start, "timeline": timeline(client.invocations(start), start)}
        client.run("verify s3://bench/out/ --input s3://bench/in/")
    return figures
