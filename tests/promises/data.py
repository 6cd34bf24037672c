"""Seeded fixed-width records, and what a plain stable sort makes of them."""

import hashlib
import random
import zlib
from dataclasses import asdict, dataclass, field, replace

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from .record import Json, Layout

Rows = NDArray[np.uint8]

KEY_SHAPES = ("uniform", "zipf", "hot", "equal", "few", "sorted", "reversed", "long-prefix", "edge-bytes")
#: How records that can be packed may differ from those of the sample.
DRIFTS = ("none", "other words", "noise")
STANDARD = Layout(record_size=100, key_offset=0, key_size=10)

# Bytewise path order differs here from the order by locale, by folder, by number and by URL encoding.
AWKWARD_NAMES = ("a/b", "a.b", "a-b", "a b", "a+b", "a%2Fb", "A", "Z", "é", "日本", "10", "9", "a/b/c", "x&<y>", "q?#=")
MOST_RECORDS = 500_000


@dataclass(frozen=True)
class Ties:
    """What the command asks for records with equal keys."""

    unique: bool = False
    keep_together: bool = False

    @property
    def flags(self) -> list[str]:
        return [f"--{name.replace('_', '-')}" for name, is_set in asdict(self).items() if is_set]


@dataclass
class Dataset:
    """Files of fixed-width records by relative path, and the only result that the promises allow for them."""

    layout: Layout
    files: dict[str, bytes]
    description: str
    ties: Ties = field(default_factory=Ties)
    #: How the result is compressed.
    codec: str = "none"

    @property
    def options(self) -> dict[str, str]:
        layout = {f"--{name.replace('_', '-')}": str(value) for name, value in asdict(self.layout).items()}
        return layout | ({} if self.codec == "none" else {"--compress": self.codec})

    @property
    def claims(self) -> Json:
        """What the manifest must say of the layout."""
        return asdict(self.layout) | ({} if self.codec == "none" else {"compression": self.codec})

    def recut(self, file_bytes: int) -> "Dataset":
        """The same records, in files of that size."""
        whole = b"".join(self.files.values())
        files = {f"{at}.dat": whole[at : at + file_bytes] for at in range(0, len(whole), file_bytes)}
        return replace(self, files=files, description=f"{self.description}, recut into {len(files)} files")

    def expected(self) -> Json:
        rows = self._rows()
        rows = rows[stable_order(self._keys(rows))]
        repeats = np.zeros(len(rows), bool)
        if self.ties.unique:
            repeats[1:] = (self._keys(rows)[1:] == self._keys(rows)[:-1]).all(axis=1)
        kept = rows[~repeats].tobytes()
        digest, counted = hashlib.sha256(kept).hexdigest(), self._totals(kept)
        expected = counted | {"sum": counted["checksum"], "sha256": digest, "cat": digest}
        expected |= {"bytes": len(kept)} if self.codec == "none" else {}
        expected["last_key"] = self._keys(rows)[-1:].tobytes().hex()
        return expected | ({"dropped": self._totals(rows[repeats].tobytes())} if self.ties.unique else {})

    def read(self, stored: bytes) -> tuple[bytes, Json]:
        """The records of a file of the result, as `expected` hashes them, and a summary of it."""
        try:
            file = decompress(stored, self.codec)
        except OSError as error:
            return b"", {"bytes": len(stored), "records": 0, "sum": "0", "unreadable": str(error)}
        summary = self._totals(file) | {"bytes": len(stored)}
        summary["sum"] = summary["checksum"]
        if count := summary["records"]:
            keys = self._keys(np.frombuffer(file, np.uint8, count * self.layout.record_size).reshape(count, -1))
            first, last = keys[0].tobytes().hex(), keys[-1].tobytes().hex()
            summary |= {"first_key": first, "last_key": last}
            if self.ties.keep_together:
                equals = int((self._keys(self._rows()) == keys[-1]).all(axis=1).sum())
                summary |= {"starts": first, "ends": last, "ending_bytes": equals * self.layout.record_size}
        return file, summary | {"crc32": zlib.crc32(stored)}

    def _rows(self) -> Rows:
        joined = b"".join(self.files[name] for name in sorted(self.files, key=str.encode))
        return np.frombuffer(joined, np.uint8).reshape(-1, self.layout.record_size)

    def _keys(self, rows: Rows) -> Rows:
        return rows[:, self.layout.key_offset : self.layout.key_offset + self.layout.key_size]

    def _totals(self, data: bytes) -> Json:
        size = self.layout.record_size
        return totals([data[at : at + size] for at in range(0, len(data) - size + 1, size)])


def decompress(file: bytes, codec: str) -> bytes:
    return file if codec == "none" else bytes(pa.CompressedInputStream(pa.BufferReader(file), codec).read())


def stable_order(keys: Rows) -> NDArray[np.intp]:
    """The permutation that sorts keys as unsigned bytes and keeps equal ones in place."""
    padded = np.zeros((len(keys), -(-keys.shape[1] // 8) * 8), np.uint8)
    padded[:, : keys.shape[1]] = keys
    order: NDArray[np.intp] = np.lexsort(padded.view(">u8").astype(np.uint64).T[::-1])
    return order


def totals(records: list[bytes]) -> Json:
    """Counts records as a manifest does, with valsort's checksum: the sum of their CRC-32s."""
    return {"records": len(records), "checksum": f"{sum(map(zlib.crc32, records)):x}"}


def draw(rng: random.Random, size_bytes: int, layout: Layout | None = None, keys: str | None = None) -> Dataset:
    """Draws whatever is not given. Records end in random bytes, so any reordering of equal keys changes the bytes."""
    if layout is None:
        layout = _layout(rng)
        size_bytes = min(size_bytes, MOST_RECORDS * layout.record_size)
    shape = keys or rng.choice(KEY_SHAPES)
    source = np.random.default_rng(rng.getrandbits(64))
    rows = source.integers(0, 256, (size_bytes // layout.record_size, layout.record_size), np.uint8)
    payload = rng.choice(("random", "random", "compressible", "mixed"))
    if payload != "random":
        rows[: len(rows) // (2 if payload == "mixed" else 1), :-4] = 0x20
    if len(rows):
        _shape_keys(source, rows[:, layout.key_offset : layout.key_offset + layout.key_size], shape)
    files = _split(rng, rows)
    return Dataset(layout, files, f"{len(rows)} records, {shape} keys, {payload} payload, {len(files)} files, {layout}")


def draw_packable(
    rng: random.Random, size_bytes: int, layout: Layout | None, keys: str | None, kinds: tuple[str, ...] = DRIFTS
) -> Dataset:
    """Records that pack well at the start of each third, where a sort takes its sample, and may not in between."""
    layout = layout or _layout(rng, (48, 64, 100, 101, 255), (1, 2, 8, 10, 17))
    shape, count = keys or rng.choice(KEY_SHAPES), size_bytes // layout.record_size
    source = np.random.default_rng(rng.getrandbits(64))
    rows = _events(source, count, layout.record_size)
    drifts = [rng.choice(kinds) for _ in range(3)]
    for third, drift in zip(np.array_split(rows, 3), drifts, strict=True):
        stretch = third[len(third) // 10 : -len(third) // 10]
        if drift == "other words":
            stretch[:] = _events(source, *stretch.shape)
        elif drift == "noise":
            stretch[:] = source.integers(0, 256, stretch.shape, np.uint8)
    _shape_keys(source, rows[:, layout.key_offset : layout.key_offset + layout.key_size], shape)
    files = _split(rng, rows)
    return Dataset(layout, files, f"{count} records, {shape} keys, drifting to {drifts}, {len(files)} files, {layout}")


def _events(source: np.random.Generator, count: int, record_size: int) -> Rows:
    """Each is one of a few texts, with two random digits at each end to tell it from its like."""
    texts = source.integers(ord("a"), ord("z") + 1, (8, record_size), np.uint8)
    rows: Rows = texts[source.integers(0, len(texts), count)]
    rows[:, [0, 1, -2, -1]] = source.integers(ord("0"), ord("9") + 1, (count, 4), np.uint8)
    return rows


def _layout(
    rng: random.Random,
    record_sizes: tuple[int, ...] = (16, 33, 64, 100, 101, 257, 1000, 4096, 30_000),
    key_sizes: tuple[int, ...] = (1, 2, 7, 8, 9, 10, 16, 17, 33, 64),
) -> Layout:
    if rng.random() < 0.4:
        return STANDARD
    record_size = rng.choice(record_sizes)
    key_size = min(record_size, rng.choice(key_sizes))
    room = record_size - key_size
    return Layout(record_size, rng.choice((0, room, rng.randint(0, room))), key_size)


def _shape_keys(source: np.random.Generator, keys: Rows, shape: str) -> None:
    count = len(keys)
    keys[:] = source.integers(0, 256, keys.shape, np.uint8)
    match shape:
        case "zipf":
            keys[:] = keys[source.zipf(1.3, count) % count]
        case "hot":
            keys[source.random(count) < 0.3] = keys[0].copy()
        case "equal":
            keys[:] = keys[0].copy()
        case "few":
            keys[:] = keys[source.integers(0, min(5, count), count)]
        case "sorted":
            keys[:] = keys[stable_order(keys)]
        case "reversed":
            keys[:] = keys[stable_order(keys)[::-1]]
        case "long-prefix":
            keys[:, :-1] = keys[0, :-1].copy()
        case "edge-bytes":
            keys[:] = source.choice(np.array([0x00, 0x00, 0xFF, 0xFF, 0x7F, 0x80], np.uint8), keys.shape)


def _split(rng: random.Random, rows: Rows) -> dict[str, bytes]:
    count = rng.choice((1, 2, 3, 7, 15, 40))
    names = [f"{rng.choice(AWKWARD_NAMES)}{number}.dat" for number in range(count)]
    cuts = [0, *sorted(rng.randint(0, len(rows)) for _ in range(count - 1)), len(rows)]
    files = {name: rows[cuts[n] : cuts[n + 1]].tobytes() for n, name in enumerate(sorted(names, key=str.encode))}
    if rng.random() < 0.3:
        files["empty.dat"] = b""
    return files
