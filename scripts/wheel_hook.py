"""Puts the programs in the wheel, so that pip installs the workers beside `skysort`, where `deploy` looks."""

import os
import subprocess
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Programs(BuildHookInterface[Any]):
    """Builds the programs for this machine, unless `scripts/release wheel` names some that it has gathered."""

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        folder = os.environ.get("SKYSORT_WHEEL_PROGRAMS") or self.build()
        platform = os.environ.get("SKYSORT_WHEEL_PLATFORM") or sysconfig.get_platform()
        build_data["shared_scripts"] = {str(program): program.name for program in Path(folder).iterdir()}
        build_data["tag"] = "py3-none-" + platform.replace("-", "_").replace(".", "_")
        build_data["pure_python"] = False

    def build(self) -> str:
        # The folder is deleted with this object.
        self.built = tempfile.TemporaryDirectory()
        subprocess.run([Path(self.root, "scripts/release"), "programs", self.built.name], check=True)
        return self.built.name
