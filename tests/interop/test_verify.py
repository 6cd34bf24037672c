"""`verify` and the other checks of a result pass what is sound, and nothing else."""

import itertools

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support import client, serving


def write(folder, **files):
    folder.mkdir()
    for name, column in files.items():
        pq.write_table(pa.table({"k": [name], "took": column}), folder / f"{name}.parquet")
    return folder


@pytest.mark.parametrize("nest", [lambda it: it, lambda it: pa.StructArray.from_arrays([it], ["inner"])])
@pytest.mark.parametrize("other", [pa.duration("ms"), pa.int64()])
def test_an_input_in_another_unit_is_not_the_results(skysort, isolated, tmp_path, nest, other):
    nulls = nest(pa.array([None], other))
    own = write(tmp_path / "own", a=nest(pa.array([5], pa.duration("s"))), b=nulls)
    skysort(isolated, "sort", own, tmp_path / "out", "--by=k")
    skysort(isolated, "verify", tmp_path / "out", "--input", own)
    unlike = write(tmp_path / "unlike", a=nest(pa.array([5], other)), b=nulls)
    assert "took" in skysort(isolated, "verify", tmp_path / "out", "--input", unlike, status=1).stderr


@pytest.mark.parametrize("true", [b".jsonl</Key>", b"0.csv</Key>", b'-1&quot;</ETag>|-1"</ETag>'])
def test_one_misread_listing_blames_no_sound_result(skysort, stand_in, true):
    s3 = client("s3", stand_in)
    s3.create_bucket(Bucket="job")
    s3.put_object(Bucket="job", Key="in/a.csv", Body=b"k,v\n2,a\n1,b\n3,c\n1,2,3\n")
    sort = ["sort", "s3://job/in/", "s3://job/out/", "--by=k", "--max-bad-rows=1", "--local"]
    skysort(stand_in, *sort)

    def is_misread(command, number):
        found = []

        def flip(body):
            found.extend(ends := [it for it in true.split(b"|") if it in body and b"<Prefix>out/" in body])
            is_due = ends and len(found) == number
            return body.replace(ends[0], ends[0][:1] + b"3" + ends[0][2:]) if is_due else body

        with serving(lambda it: it.forward(stand_in["AWS_ENDPOINT_URL"], change=flip)) as url:
            skysort(stand_in | {"AWS_ENDPOINT_URL": url}, *command)
        return len(found) >= number

    commands = [["verify", "s3://job/out/", "--local"], sort, ["clean", "s3://job/out/"]]
    tried = [next(n for n in itertools.count() if not is_misread(command, n + 1)) for command in commands]
    assert all(tried)


def test_clean_asks_no_more_once_its_patience_has_ended(skysort, stand_in):
    s3, refused = client("s3", stand_in), []
    s3.create_bucket(Bucket="job")
    s3.put_object(Bucket="job", Key="in/a.csv", Body=b"k\n1\n")
    skysort(stand_in, "sort", "s3://job/in/", "s3://job/out/", "--by=k", "--local")

    def answer(exchange):
        if not refused and ".probe" not in exchange.path:
            return exchange.forward(stand_in["AWS_ENDPOINT_URL"])
        refused.append(exchange.path)
        return exchange.reply(500, b"<Error><Code>InternalError</Code></Error>")

    with serving(answer) as url:
        skysort(stand_in | {"AWS_ENDPOINT_URL": url}, "clean", "s3://job/out/", "--patience=10s", status=1)
    assert refused and not [path for path in refused if "_manifest" in path]
