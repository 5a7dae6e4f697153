"""The two builds that tests/upgrade/run has made."""

import subprocess
from dataclasses import dataclass
from pathlib import Path

from harness.program import TREE


@dataclass(frozen=True)
class Release:
    tree: Path

    @property
    def program(self) -> Path:
        return self.tree / "build/release/kvtarn"

    @property
    def python_path(self) -> Path:
        return self.tree / "build/release/python"

    def run(self, *args: object, code: int = 0) -> subprocess.CompletedProcess:
        result = subprocess.run([self.program, *map(str, args)], capture_output=True, text=True, timeout=300)
        assert result.returncode == code, f"{self.program} {args}:\n{result.stdout}{result.stderr}"
        return result


OLD = Release(TREE / "build/last-release")
NEW = Release(TREE)
