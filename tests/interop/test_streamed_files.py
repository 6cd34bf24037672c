"""Files whose pieces a merger sends straight into their uploads."""

import re

import pytest
from killing import deliver, kill_at
from support import assert_result, upload_records
from test_joined_files import COMPLETION, SMALL, Job, assert_pieces, lines, rows_in, uploads
from test_joined_files import rows as rows

FIRST_COMPLETION = r"POST .*/part-\w+-0+\.\w+\?.*uploadId"
FIRST_PIECE = r"PUT .*/part-\w+-0+\.\w+\?.*partNumber=2"


def of_records(env, workers=1):
    """A lone merger has every file to itself, whatever the timing."""
    job = Job(env, "--file-size=40MB", "--passes=2")
    job.sort[job.sort.index("--workers=3")] = f"--workers={workers}"
    return job, upload_records(job.s3, job.bucket, ["in/a", "in/b"], 600_000)


def sent(requests):
    """The files that have been sent any bytes."""
    return uploads([it for it in requests if it.body], "/part-")


@pytest.mark.parametrize("store", ["stand_in", "minio", "moto"])
def test_records_go_straight_into_their_files(skysort, request, store):
    job, expected = of_records(request.getfixturevalue(store))
    _, requests = job.watch(skysort, *job.sort)
    assert_result(job.s3, job.bucket, "out/", expected)
    files = job.files()
    assert len(files) == 3 and not job.names("/_work/")
    assert files[0]["path"] in sent(requests) & {it["path"] for it in files}
    assert not [it for it in uploads(requests, "/pieces/") if it.endswith("/00000000")]
    for file in files:
        assert_pieces(file, job.read(file["path"]))
        assert [it["records"] * 100 for it in file["pieces"]] == [it["bytes"] for it in file["pieces"]]
    skysort(job.env, "verify", job.output, *SMALL)


@pytest.mark.parametrize("options", [[], ["--compress=gzip"], ["--to=parquet"], ["--unique"]], ids=" ".join)
def test_a_table_is_streamed(skysort, stand_in, tmp_path, rows, options):
    job = Job(stand_in, "--by=key:number", "--file-size=1GB", *options)
    job.sort[3:6] = ["--local", "--workers=1", "--memory=192MiB"]
    job.s3.put_object(Bucket=job.bucket, Key="in/a.csv", Body="key,day,number,text\n" + lines(rows))
    _, requests = job.watch(skysort, *job.sort)
    [file] = job.files()
    assert uploads(requests, "/labels/") and sent(requests) == {file["path"]}
    data = job.read(file["path"])
    assert_pieces(file, data)
    expected = sorted(((key, number, text) for key, _, number, text in rows), key=lambda row: row[0])
    if "--unique" in options:
        expected = sorted({row[0]: row for row in reversed(expected)}.values())
    assert rows_in(file["path"], data, tmp_path) == expected
    skysort(stand_in, "verify", job.output, *SMALL)


@pytest.mark.parametrize("options", [[], ["--compress=gzip"]], ids=" ".join)
def test_cells_that_are_too_small_for_a_piece_are_sent_together(skysort, stand_in, tmp_path, rows, options):
    """An eighth of the rows stay, so each cell is far below the least piece of an upload."""
    rows = [(key // 10, *rest) for key, *rest in rows]
    job = Job(stand_in, "--by=key:number", "--file-size=1GB", "--unique", *options)
    job.sort[3:6] = ["--local", "--workers=1", "--memory=192MiB"]
    job.s3.put_object(Bucket=job.bucket, Key="in/a.csv", Body="key,day,number,text\n" + lines(rows))
    _, requests = job.watch(skysort, *job.sort)
    [file] = job.files()
    assert uploads(requests, "/labels/") and not uploads(requests, "/pieces/")
    data = job.read(file["path"])
    assert_pieces(file, data)
    firsts = {key: (key, number, text) for key, _, number, text in reversed(rows)}
    assert rows_in(file["path"], data, tmp_path) == sorted(firsts.values())
    skysort(stand_in, "verify", job.output, *SMALL)


@pytest.mark.parametrize("held", [FIRST_COMPLETION, FIRST_PIECE])
def test_nothing_of_a_stream_lands_after_a_cancel(skysort, stand_in, held):
    job, _ = of_records(stand_in)
    late = kill_at(held, stand_in, *job.sort)
    skysort(stand_in, "cancel", job.output)
    assert deliver(late, stand_in) == 404
    assert not job.names("/part-|/_work/") and "Uploads" not in job.s3.list_multipart_uploads(Bucket=job.bucket)


@pytest.mark.parametrize("has_label", [True, False])
def test_a_resume_keeps_a_file_whose_merger_died_as_it_landed(skysort, stand_in, has_label):
    job, expected = of_records(stand_in)
    assert deliver(kill_at(FIRST_COMPLETION, stand_in, *job.sort), stand_in) == 200
    [first] = job.names(r"/part-\w+-0+\.")
    if not has_label:
        job.s3.delete_object(Bucket=job.bucket, Key=job.names("/labels/0+$")[0])
    _, requests = job.watch(skysort, *job.sort)
    assert_result(job.s3, job.bucket, "out/", expected)
    assert f"out/{job.files()[0]['path']}" == first
    merged_again = any(it.endswith("/00000000") for it in uploads(requests, "/pieces/"))
    assert merged_again != has_label and first.removeprefix("out/") not in sent(requests)


def test_a_late_completion_does_not_land_on_a_finished_job(skysort, stand_in):
    job, expected = of_records(stand_in)
    late = kill_at(COMPLETION, stand_in, *job.sort)
    skysort(stand_in, *job.sort)
    assert deliver(late, stand_in) == 404
    assert_result(job.s3, job.bucket, "out/", expected)


@pytest.mark.parametrize("step", [r"PUT .*\.outcome\.", r"PUT .*/_manifest\.json", r"PUT .*/_SUCCESS"])
def test_a_damaged_file_is_merged_again_alone(skysort, stand_in, step):
    job, expected = of_records(stand_in)
    kill_at(step, stand_in, *job.sort)
    job.s3.put_object(Bucket=job.bucket, Key=job.names("/part-")[0], Body=b"damaged")
    _, requests = job.watch(skysort, *job.sort)
    assert_result(job.s3, job.bucket, "out/", expected)
    cells = {int(re.search(r"\d+$", it)[0]) for it in uploads(requests, "/pieces/")}
    assert cells == set(range(len(job.files()[0]["pieces"]))) and len(job.names("/part-")) == 3


@pytest.mark.parametrize("store", ["stand_in", "minio"])
def test_neighbours_share_a_file(skysort, request, store):
    """Each of two mergers has two and a half files. MinIO copies no piece, so there the shared one is relayed."""
    job = Job(request.getfixturevalue(store), "--file-size=40MB", "--passes=2", "--workers=2")
    job.sort.remove("--workers=3")
    skysort(job.env, "gen", job.sort[1], "--size=200MB", "--keys=hot", *SMALL)
    skysort(job.env, *job.sort)
    skysort(job.env, "verify", job.output, "--input", job.sort[1], *SMALL)
    assert len(job.files()) == 5 and not job.names("/_work/")
    # MinIO lists other buckets' uploads too.
    own = job.files()[0]["path"].split("-")[1]
    assert not [it for it in job.s3.list_multipart_uploads(Bucket=job.bucket).get("Uploads", []) if own in it["Key"]]
    for file in job.files():
        assert_pieces(file, job.read(file["path"]))


@pytest.mark.parametrize("verb", ["clean", "sort"])
def test_a_lost_manifest_is_stored_again_though_the_labels_have_gone(skysort, stand_in, verb):
    job, _ = of_records(stand_in)
    skysort(stand_in, *job.sort)
    manifest = job.read("_manifest.json")
    for key in ["out/_manifest.json", *["in/a", "in/b"] * (verb == "clean")]:
        job.s3.delete_object(Bucket=job.bucket, Key=key)
    _, requests = job.watch(skysort, *(job.sort if verb == "sort" else ["clean", job.output]))
    assert job.read("_manifest.json") == manifest and not uploads(requests, "/part-")


def test_a_file_leaves_a_name_whose_store_is_slow(skysort, stand_in):
    """That store would take minutes over the file."""
    job, expected = of_records(stand_in)
    job.set_faults("--servers 1 --server-rate 200kB --fault-keys 00000002.dat")
    skysort(stand_in, *job.sort)
    assert_result(job.s3, job.bucket, "out/", expected)
    names = [re.sub(r"part-\w+-0{7}", "", it["path"]) for it in job.files()]
    assert names[2] in ("2-1.dat", "2-2.dat") and len(job.names("/part-")) == 3, names


def test_a_resume_keeps_a_file_that_had_left_its_first_name(skysort, stand_in):
    job, expected = of_records(stand_in)
    assert deliver(kill_at(FIRST_COMPLETION, stand_in, *job.sort), stand_in) == 200
    [first] = job.names(r"/part-\w+-0+\.")
    moved = first.replace(".dat", "-1.dat")
    job.s3.put_object(Bucket=job.bucket, Key=moved, Body=job.read(first.removeprefix("out/")))
    job.s3.delete_object(Bucket=job.bucket, Key=first)
    _, requests = job.watch(skysort, *job.sort)
    assert_result(job.s3, job.bucket, "out/", expected)
    assert f"out/{job.files()[0]['path']}" == moved
    assert not [it for it in uploads(requests, "/pieces/") if it.endswith("/00000000")]
