"""`cat` against ten boto3 threads, from a client that is 80 ms from the store."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from .product import QUICKLY, Json, Skysort

THREADS = 10


def against_boto3(skysort: Skysort, seed: int, size: str, file_size: str) -> Json:
    """boto3 neither checks the files nor keeps their order, and its start-up is not counted."""
    with skysort.cloud(f"--client-round-trip 80ms --link unlimited --seed {seed}") as client:
        client.run(f"gen s3://bench/in/ --size {size} --seed {seed} {QUICKLY}")
        client.run(f"sort s3://bench/in/ s3://bench/out/ --file-size {file_size}")

        start = time.time()
        subprocess.run([client.binary, "cat", "s3://bench/out/"], env=client.env, stdout=subprocess.DEVNULL, check=True)
        cat_s = time.time() - start

        s3 = client.s3()

        def get(name: str) -> bytes:
            body: bytes = s3.get_object(Bucket="bench", Key=f"out/{name}")["Body"].read()
            return body

        start = time.time()
        names = [file["path"] for file in json.loads(get("_manifest.json"))["files"]]
        with ThreadPoolExecutor(THREADS) as pool:
            size_bytes = sum(pool.map(lambda name: len(get(name)), names))
        boto3_s = time.time() - start
    return {"files": len(names), "gigabytes": size_bytes / 1e9, "cat_s": cat_s, "boto3_s": boto3_s}
