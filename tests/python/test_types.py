"""The type annotations and stubs are true, and the public names are documented."""

import inspect
import subprocess
import sys
from pathlib import Path

import kvtarn

PACKAGE = Path(__file__).parents[2] / "python" / "kvtarn"


def test_the_package_passes_a_strict_type_check(tmp_path):
    files = sorted(PACKAGE.glob("*.py"))
    command = [sys.executable, "-m", "mypy", "--strict", "--cache-dir", tmp_path, *files]
    checked = subprocess.run(command, capture_output=True, text=True)
    assert checked.returncode == 0, checked.stdout + checked.stderr
    assert (Path(kvtarn.__file__).parent / "py.typed").exists()
    assert (Path(kvtarn.__file__).parent / "_native.pyi").exists()


def test_everything_public_has_a_docstring():
    public = [getattr(kvtarn, name) for name in kvtarn.__all__ if name not in ("Buffer", "Key")]
    for cls in filter(inspect.isclass, list(public)):
        public += [member for name, member in vars(cls).items() if not name.startswith("_")]
    assert [
        item for item in public if (inspect.isclass(item) or inspect.isfunction(item)) and not item.__doc__
    ] == []
