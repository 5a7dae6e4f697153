"""Debian with nothing on it, as a folder or as the base of an image."""

import os
import shutil
import ssl
import subprocess
from pathlib import Path

import pytest

CODE_NAMES = {12: "bookworm", 13: "trixie"}
# pip trusts there whom it trusts here, which matters behind a company's proxy.
AUTHORITIES = os.environ.get("PIP_CERT") or ssl.get_default_verify_paths().cafile


class Root:
    ENVIRONMENT = ("HOME=/root", "PATH=/usr/sbin:/usr/bin", "PIP_CERT=/etc/pip-authorities.crt")

    def __init__(self, folder: Path, version: int, packages: tuple[str, ...]) -> None:
        self.folder = folder
        extras = [f"--include={package}" for package in packages]
        subprocess.run(
            ["mmdebstrap", "--quiet", "--variant=minbase", *extras, CODE_NAMES[version], folder], check=True
        )
        shutil.copy(AUTHORITIES, folder / "etc/pip-authorities.crt")

    def run(self, script: str) -> str:
        """Its mounts are in a namespace of its own, and so end with it."""
        enter = 'mount --rbind /dev "$0/dev" && mount -t proc proc "$0/proc" && exec chroot "$0" "$@"'
        shell = ["env", "--ignore-environment", *self.ENVIRONMENT, "bash", "-ec", f"cd; {script}"]
        result = subprocess.run(
            ["unshare", "--mount", "sh", "-c", enter, self.folder, *shell], capture_output=True, text=True
        )
        assert result.returncode == 0, result.stdout[-4000:] + result.stderr[-4000:]
        return result.stdout


@pytest.fixture
def make_root(tmp_path):
    """make_root(13, "python3")"""
    yield lambda version, *packages: Root(tmp_path / "root", version, packages)
    shutil.rmtree(tmp_path / "root", ignore_errors=True)
