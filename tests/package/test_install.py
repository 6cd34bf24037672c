"""A wheel, and a git URL, each installed into a clean environment outside the checkout."""

import io
import json
import os
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
# Taken before the fixtures isolate this process, since pip and cargo need their registries and settings.
BUILDER = os.environ | {"CARGO_TARGET_DIR": str(ROOT / os.environ.get("CARGO_TARGET_DIR", "target"))}
FAULTS = pytest.mark.parametrize("stand_in", [["--bucket", "lake", "--kill", "5%"]], indirect=True, ids=[""])
MAIN_JOB = """
import skysort

result = skysort.sort("s3://lake/raw/", "s3://lake/from-python/")
skysort.verify(result.output, input="s3://lake/raw/")
print(result.checksum)
"""


def run(*command, env=BUILDER, **options):
    done = subprocess.run(command, env=env, capture_output=True, **options)
    assert done.returncode == 0, (done.stdout + done.stderr).decode(errors="replace")
    return done


@pytest.fixture(scope="module")
def wheel(tmp_path_factory):
    folder = tmp_path_factory.mktemp("wheel")
    run(sys.executable, "-m", "pip", "wheel", "--no-deps", "--wheel-dir", folder, ROOT)
    [built] = folder.iterdir()
    return built


@pytest.fixture
def programs(tmp_path):
    """The `bin` of an empty environment."""
    run(sys.executable, "-m", "venv", tmp_path / "an env")
    return tmp_path / "an env/bin"


def assert_works(programs, stand_in):
    # Nothing else is on the PATH, so no worker can be built.
    env = stand_in | {"PATH": str(programs)}
    made = json.loads(run("skysort", "gen", "s3://lake/raw/", "--size", "20MB", "--json", env=env).stdout)
    sorted_ = json.loads(run("skysort", "sort", "s3://lake/raw/", "s3://lake/from-shell/", "--json", env=env).stdout)
    assert sorted_["checksum"] == made["checksum"]
    # A notebook's kernel need not have its environment on the PATH.
    from_python = run(programs / "python", "-c", MAIN_JOB, env=env | {"PATH": ""})
    assert from_python.stdout.decode().strip() == made["checksum"]

    deployed = zipfile.ZipFile(io.BytesIO(run("skysort", "deploy", "--print", "worker", env=env).stdout))
    is_the_worker = deployed.read("bootstrap") == Path(os.environ["SKYSORT_WORKER"]).read_bytes()
    assert is_the_worker


@FAULTS
def test_a_wheel_installs_and_sorts(wheel, programs, stand_in):
    assert "skysort/py.typed" in zipfile.ZipFile(wheel).namelist()
    run(programs / "python", "-m", "pip", "install", "--no-index", wheel)
    assert_works(programs, stand_in)


@FAULTS
@pytest.mark.usefixtures("wheel")
def test_a_git_url_installs_and_sorts(programs, stand_in, tmp_path):
    repository = tmp_path / "skysort.git"
    run("git", "init", "--bare", repository)
    git = ["git", "--git-dir", repository, "--work-tree", ROOT, "-c", "user.name=test", "-c", "user.email=test@invalid"]
    run(*git, "add", "--all", cwd=ROOT)
    run(*git, "commit", "--no-verify", "--no-gpg-sign", "--message", "The files that the wheel was built from")

    # Cargo judges sources by their age. The clone's have just been built, so they are made older than that build.
    hook = tmp_path / "hooks/post-checkout"
    hook.parent.mkdir()
    hook.write_text("#!/bin/sh\ngit ls-files -z | xargs -0 touch -t 200001010000\n")
    hook.chmod(0o755)
    hooked = {"GIT_CONFIG_COUNT": "1", "GIT_CONFIG_KEY_0": "core.hooksPath", "GIT_CONFIG_VALUE_0": str(hook.parent)}

    pip = run(
        programs / "python", "-m", "pip", "install", "--verbose", f"git+file://{repository}", env=BUILDER | hooked
    )
    assert b"Finished `release`" in pip.stderr and b"Compiling" not in pip.stderr
    assert_works(programs, stand_in)
