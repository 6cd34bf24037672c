"""Jobs through the stand-in, whose input lies on servers of uneven speed."""

import time

from .product import DRIVER_SLOTS, QUICKLY, Json, Skysort

# Many workers with short splits, whose copies crowd the slowest servers.
CROWD = ("--memory 64MiB --link 3MiB --kill 1% --slow 1%", 100, 3, "15MB", "--servers 125 --server-rate 20MB")
# A few with long splits, and files on servers that are often slower than a link.
FEW = ("--memory 256MiB --link 20MiB", 8, 2, "100MB", "--servers 100 --server-rate 25MB --slowest-server 15%")


def sort(skysort: Skysort, seed: int, job: tuple[str, int, int, str, str]) -> Json:
    cloud, workers, passes, file_size, servers = job
    with skysort.cloud(f"{cloud} --concurrency {workers + DRIVER_SLOTS} --seed {seed}") as client:
        client.run(f"gen s3://bench/in/ --size 6GB --file-size {file_size} --keys clickstream --seed {seed} {QUICKLY}")
        client.s3().put_object(Bucket="local-cloud-control", Key="faults", Body=f"{servers} --fault-keys in/")
        start = time.time()
        figures = client.run(f"sort s3://bench/in/ s3://bench/out/ --passes {passes} --workers {workers}")
        invocations = client.invocations(start)
        client.s3().put_object(Bucket="local-cloud-control", Key="faults", Body="")
        client.run(f"verify s3://bench/out/ --input s3://bench/in/ {QUICKLY}")
    if any(invocation["fate"] == "out-of-memory" for invocation in invocations):
        raise RuntimeError("a worker went over its memory")
    return {"seconds": figures["seconds"], "cents": 100 * figures["dollars"], "invocations": figures["invocations"]}
