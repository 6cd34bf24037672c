#!/usr/bin/env python3
"""Runs `gen` or `sort` on a fleet of processes of which one store has a thin link, and counts the uploads in vain.

All that the last store sends and receives passes a relay. For `gen` that is thin from the start, and for `sort` from
the first upload of a part. Several `--binary` take turns. Every sort is verified.
"""

import argparse
import asyncio
import json
import math
import secrets
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from rig.product import DRIVER_SLOTS, QUICKLY, Json, Skysort

# A group has eleven voters, so the last store has no vote.
STORES = 12
WORKERS = 32
CLOUD = (
    f"--copies 2 --scratch-buckets 8 --memory 128MiB --link 2.5MiB --concurrency {WORKERS + DRIVER_SLOTS} "
    "--secret-file secret"
)
JOB = f"--workers {WORKERS} --worker-link 2.5MiB"
TURN_BYTES = 16 << 10
LARGE_BYTES = 64 << 10


@dataclass
class Lane:
    """One direction of a link. Its connections take turns."""

    bytes_per_s: float = math.inf
    free_at: float = 0.0
    thin_bytes: int = 0

    async def carry(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while data := await source.read(TURN_BYTES if self.bytes_per_s < math.inf else 1 << 20):
                if self.bytes_per_s < math.inf:
                    self.thin_bytes += len(data)
                    self.free_at = max(self.free_at, time.monotonic() - 0.05) + len(data) / self.bytes_per_s
                    await asyncio.sleep(self.free_at - time.monotonic())
                sink.write(data)
                await sink.drain()
        sink.close()


class Link:
    """Relays on loopback that share two lanes."""

    def __init__(self) -> None:
        self.inward, self.outward = Lane(), Lane()
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def relay(self, port: int, there: Lane, back: Lane) -> int:
        """Returns a port that leads to `port`."""

        async def serve(near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
            try:
                far_in, far_out = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                return near_out.close()
            await asyncio.gather(there.carry(near_in, far_out), back.carry(far_in, near_out))

        listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, sock=listener), self.loop).result()
        return int(listener.getsockname()[1])

    def limit(self, bytes_per_s: float) -> None:
        self.inward.bytes_per_s = self.outward.bytes_per_s = bytes_per_s


def free_ports(count: int) -> list[int]:
    """Below those of outgoing connections, which could take one before its member does."""
    ports: set[int] = set()
    while len(ports) < count:
        port = 14_000 + secrets.randbelow(16_000)
        with suppress(OSError), socket.socket() as probe:
            probe.bind(("127.0.0.1", port))
            ports.add(port)
    return list(ports)


@contextmanager
def fleet(skysort: Skysort, link: Link) -> Iterator[Skysort]:
    """A client of the stores and one launcher, which is the last member."""
    folder, slow, ports = skysort.scratch, STORES - 1, free_ports(STORES + 1)
    (folder / "secret").write_text(secrets.token_hex())
    usual = [link.relay(it, link.inward, link.outward) if it == ports[slow] else it for it in ports]
    of_slow = [it if it == ports[slow] else link.relay(it, link.outward, link.inward) for it in ports]
    with ExitStack() as stack:
        for member, port in enumerate(ports):
            roles = zip(of_slow if member == slow else usual, ["store"] * STORES + ["launcher"], strict=True)
            (folder / f"list-{member}").write_text("".join(f"127.0.0.1:{at} {role}\n" for at, role in roles))
            own = f"--listen 127.0.0.1:{port} --fleet list-{member} --dir disk-{member} --request-log requests"
            command = [str(skysort.binary), "local-cloud", *f"{CLOUD} {own}".split()]
            server = subprocess.Popen(command, cwd=folder, env=skysort.env, stdout=subprocess.PIPE)
            stack.enter_context(server)
            stack.callback(server.kill)
            assert server.stdout
            env = json.loads(server.stdout.readline())["env"]
        client = replace(skysort, env=skysort.env | env)
        # The stores take a moment to choose their leader.
        time.sleep(5)
        client.s3().create_bucket(Bucket="bench")
        yield client


def watch(folder: Path, thin: partial[None], moment: bytes, ended: threading.Event, peaks: list[int]) -> None:
    """Thins the link once the log shows `moment`, and notes the most that each store has had on its disk."""
    with (folder / "requests").open("rb") as log:
        while not ended.wait(0.2):
            if moment in log.read():
                thin()
            for store in range(STORES):
                with suppress(FileNotFoundError):
                    blobs = (folder / f"disk-{store}" / "blobs").iterdir()
                    peaks[store] = max(peaks[store], sum(it.stat().st_size for it in blobs))


def measure(args: argparse.Namespace, binary: Path, seed: int) -> Json:
    link, ended, peaks = Link(), threading.Event(), [0] * STORES
    data = f"gen s3://bench/in/ --size {args.size} --file-size {args.file_size} --keys hot --seed {seed}"
    command, moment = {
        "gen": (data, b""),
        "sort": (f"sort s3://bench/in/ s3://bench/out/ --passes 2 {args.sort}", b"out/part-"),
    }[args.command]
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch, fleet(Skysort(binary, Path(scratch)), link) as client:
        if args.command == "sort":
            client.run(f"{data} {QUICKLY}")
        thin = partial(link.limit, args.megabytes_per_s * 1e6)
        watcher = threading.Thread(target=watch, args=(client.scratch, thin, moment, ended, peaks))
        start = time.time()
        watcher.start()
        try:
            job = client.run(f"{command} {JOB}")
        except RuntimeError as error:
            job = {"seconds": math.nan, "invocations": math.nan}
            print(f"failed after {time.time() - start:.0f} s: {str(error)[-300:]}")
        finally:
            ended.set()
            watcher.join()
        link.limit(math.inf)
        if args.command == "sort" and not math.isnan(job["seconds"]):
            client.run(f"verify s3://bench/out/ --input s3://bench/in/ {QUICKLY}")
        log = (client.scratch / "requests").read_text()
        if args.keep:
            args.keep.write_text(log)
    requests = [json.loads(line) for line in log.splitlines()]
    uploads = [it for it in requests if it["op"] in ("put", "put-part") and it["began"] > start]
    vain = [it["bytes"] for it in uploads if it["bytes"] > LARGE_BYTES and it["status"] != 200]
    return {
        "seconds": job["seconds"],
        "invocations": job.get("invocations", math.nan),
        "vain_uploads": len(vain),
        "vain_mb": sum(vain) / 1e6,
        "thin_in_mb": link.inward.thin_bytes / 1e6,
        "thin_out_mb": link.outward.thin_bytes / 1e6,
        "fullest_of_median_disk": max(peaks) / statistics.median(peaks),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["gen", "sort"])
    parser.add_argument("--binary", type=Path, nargs="+", default=[Path("target/release/skysort")])
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--size", default="600MB", help="of the data [default: %(default)s]")
    parser.add_argument("--file-size", default="10MB", help="of its files [default: %(default)s]")
    parser.add_argument("--sort", default="", help="more options of the sort")
    parser.add_argument("--megabytes-per-s", type=float, default=1.5, help="or inf [default: %(default)s]")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="[default: 1 2 3]")
    parser.add_argument("--keep", type=Path, help="a file for the last run's log of requests")
    args = parser.parse_args()
    for seed in args.seeds:
        for binary in args.binary:
            figures = measure(args, binary.resolve(), seed)
            print(binary, f"seed={seed}", *(f"{key}={value:.4g}" for key, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
