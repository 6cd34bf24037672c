"""S3 keeps the answer to a slow copy alive with white space."""

import random

from support import client, serving


def test_white_space_before_the_answer_to_a_copy_fails_none(skysort, stand_in):
    s3 = client("s3", stand_in)
    s3.create_bucket(Bucket="lake")
    s3.put_object(Bucket="lake", Key="in/a.dat", Body=random.Random(1).randbytes(80_000_000))
    answered, repeated, read_back = [], [], []

    def answer(exchange):
        is_copy = "x-amz-copy-source" in exchange.headers
        # A second try beside a slow one is no failure.
        if is_copy and exchange.path in answered:
            repeated.append(exchange.path)
        is_read_back = exchange.command == "GET" and exchange.path.startswith("/lake/out/part-")

        def change(body):
            read_back.append(len(body) * is_read_back)
            if not is_copy:
                return body
            # The answer keeps its length.
            assert b' encoding="UTF-8"' in body
            return body.replace(b' encoding="UTF-8"', b"").rjust(len(body))

        exchange.forward(stand_in["AWS_ENDPOINT_URL"], change=change)
        if is_copy:
            answered.append(exchange.path)

    with serving(answer) as url:
        options = ["--record-size=100", "--local", "--memory=128MiB", "--file-size=80MB", "--workers=1"]
        skysort(stand_in | {"AWS_ENDPOINT_URL": url}, "sort", "s3://lake/in/", "s3://lake/out/", *options)
    assert answered and not repeated
    assert sum(read_back) < 1_000_000
    skysort(stand_in, "verify", "s3://lake/out/", "--input=s3://lake/in/", "--local")
