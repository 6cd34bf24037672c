"""`cat` names the early days of Spark's legacy calendar as Spark does. `tests/spark` compares the two."""

import io
import json
from datetime import date, datetime

import places
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

place = places.place


def put(place, columns, **notes):
    notes = {f"org.apache.spark.{name}": value for name, value in notes.items()}
    pq.write_table(pa.table(columns, metadata=notes), file := io.BytesIO(), use_deprecated_int96_timestamps=True)
    place.put("a.parquet", file.getvalue())


def test_cat_prints_and_seeks_such_a_day_by_sparks_name(place):
    days = [date(1500, 3, 11), date(1582, 10, 14), date(1582, 10, 15)]
    put(place, {"d": days, "ts": [datetime(*it.timetuple()[:3], 9) for it in days]}, version="2.4.8")
    rows = [{"d": it, "ts": f"{it}T09:00:00Z"} for it in ["1500-03-01", "1582-10-04", "1582-10-15"]]
    assert place.rows("--by d") == rows
    assert [json.loads(place.run("cat", "out", "--key", it["d"])) for it in rows] == rows


@pytest.mark.parametrize(
    ("zone", "stored", "printed"),
    [
        ("America/Los_Angeles", datetime(1800, 1, 1, 8), "1800-01-01T07:52:58Z"),
        ("America/Los_Angeles", datetime(1582, 10, 15, 7), "1582-10-05T06:52:58Z"),
        ("America/Los_Angeles", datetime(1890, 1, 1, 8), "1890-01-01T08:00:00Z"),
        ("Europe/Paris", datetime(1890, 1, 1), "1890-01-01T00:50:39Z"),
        ("Europe/Paris", datetime(1901, 1, 1), "1901-01-01T00:00:00Z"),
        ("America/New_York", datetime(1883, 11, 18, 17, 1), "1883-11-18T17:01:00Z"),
        ("Asia/Manila", datetime(1890, 1, 1), "1889-12-31T23:56:00Z"),
        ("Africa/Casablanca", datetime(1890, 1, 1), "1890-01-01T00:30:20Z"),
        ("+08:00", datetime(1582, 10, 14, 17), "1582-10-14T17:00:00Z"),
    ],
)
def test_cat_follows_javas_old_rules_for_a_zone_before_1900(place, zone, stored, printed):
    put(place, {"ts": [stored]}, version="3.5.1", legacyINT96="", timeZone=zone)
    assert place.rows("--by ts") == [json.loads(place.run("cat", "out", "--key", printed))] == [{"ts": printed}]


def test_a_timestamp_without_a_zone_is_never_in_that_calendar(place):
    notes = {"org.apache.spark.version": "3.5.1", "org.apache.spark.legacyDateTime": ""}
    pq.write_table(pa.table({"ts": [datetime(1500, 3, 11)]}, metadata=notes), file := io.BytesIO())
    place.put("a.parquet", file.getvalue())
    printed = {"ts": "1500-03-11T00:00:00"}
    assert place.rows("--by ts") == [json.loads(place.run("cat", "out", "--key", printed["ts"]))] == [printed]


@pytest.mark.parametrize(
    ("short", "full"),
    [
        ("PST", "America/Los_Angeles"),
        ("IST", "Asia/Kolkata"),
        ("CAT", "Africa/Harare"),
        ("EST", "-05:00"),
        ("GMT+8", "+08:00"),
    ],
)
def test_a_short_name_of_a_zone_is_the_zone_that_java_takes_it_for(place, short, full):
    printed = []
    for zone in (short, full, "UTC"):
        put(
            place,
            {"ts": [datetime(1850, 6, 1, 12), datetime(1582, 10, 14, 20), datetime(1582, 10, 15, 2)]},
            version="3.5.1",
            legacyINT96="",
            timeZone=zone,
        )
        printed.append(place.rows("--by ts", output=f"out{len(printed)}"))
    assert printed[0] == printed[1] != printed[2]


@pytest.mark.parametrize("zone", ["Mars/Olympus", "Mars/Olympus-08"])
def test_an_unknown_zone_stops_only_the_printing_of_a_time_before_1900(place, zone):
    put(place, {"ts": [datetime(1950, 1, 1)]}, version="3.5.1", legacyINT96="", timeZone=zone)
    assert place.rows("--by ts", output="late") == [{"ts": "1950-01-01T00:00:00Z"}]
    put(place, {"ts": [datetime(1850, 1, 1)]}, version="3.5.1", legacyINT96="", timeZone=zone)
    place.sort("--by ts")
    for options in ([], ["--key", "1850-01-01"]):
        said = place.run("cat", "out", *options, status=2 if options else 1)
        assert f"`{zone}`" in said
        assert '"ts"' not in said
