"""The wheel needs next to nothing of the machine, and keeps out of the way of an engine's own libraries.

`./dev test install` tries it on machines that really have nothing.
"""

import re
import subprocess
import sys
from pathlib import Path

import kvtarn
import pytest
from harness import run
from harness.program import TREE

PACKAGE = Path(kvtarn.__file__).parent
MODULE = PACKAGE / "_native.abi3.so"
CARRIED = PACKAGE.with_name("kvtarn.libs")
# What the manylinux standard promises that every distribution has.
EVERYWHERE = {"libc.so.6", "libm.so.6", "libresolv.so.2", "libgcc_s.so.1", "libstdc++.so.6", "libz.so.1"}

pytestmark = pytest.mark.skipif(
    PACKAGE.parent.name != "installed", reason="a preset's package is not a wheel"
)


def output(*command: object, **options) -> str:
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def libraries_of(file: Path) -> set[Path]:
    return {Path(path) for path in re.findall(r"=> (/\S+|not found)", output("ldd", file))}


def exports_of(file: Path) -> set[str]:
    rows = [line.split() for line in output("nm", "--dynamic", "--defined-only", file).splitlines()]
    return {name.split("@")[0] for _, kind, name in rows if kind != "A"}


def test_it_suits_ubuntu_2204_and_every_python_from_311():
    (wheel,) = (TREE / "build/tested-wheel").glob("*.whl")
    output(sys.executable, "-m", "abi3audit", "--strict", wheel)
    assert "-cp311-abi3-manylinux_2_" in wheel.name
    if (
        'VERSION_ID="12"' in Path("/etc/os-release").read_text()
    ):  # A later Debian makes a wheel for later systems.
        assert int(re.search(r"manylinux_2_(\d+)", wheel.name)[1]) <= 35


def test_it_loads_only_its_own_libraries_and_those_that_are_everywhere():
    for file in (MODULE, *PACKAGE.glob("bin/*")):
        assert {path.name for path in libraries_of(file) if path.resolve().parent != CARRIED} <= EVERYWHERE


def test_it_exports_no_other_librarys_symbols():
    assert exports_of(MODULE) == {"PyInit__native"}
    carried = {path for path in libraries_of(MODULE) if path.resolve().parent == CARRIED}
    shared = set().union(*map(exports_of, libraries_of(MODULE) - carried))
    assert any("protobuf" in library.name for library in carried)
    for library in carried:
        assert {name for name in exports_of(library) - shared if not name.startswith("kvtarn_")} == set()


def test_a_pool_starts_with_no_etcd_installed_and_a_hostile_openssl_loaded(tmp_path):
    """As when an engine has loaded, for all to see, a version of a library that ours cannot work with."""
    trap = "".join(
        f"void {name}() {{ __builtin_trap(); }}\n" for name in ("EVP_DigestUpdate", "SHA256", "RAND_bytes")
    )
    output("cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "hostile.so", input=trap)
    script = f"""if True:
        import ctypes, hashlib, random, runpy
        ctypes.CDLL({str(tmp_path / "hostile.so")!r}, ctypes.RTLD_GLOBAL)
        runpy.run_path({str(TREE / "tests/install/first_hit.py")!r})
    """
    (tmp_path / "rm").symlink_to("/bin/rm")
    environment = {"PATH": tmp_path, "PYTHONPATH": PACKAGE.parent}
    assert output(sys.executable, "-c", script, env=environment) == "hit\n"


def test_the_benchmarks_run():
    assert "floor_ms" in run("bench", "floor", "--bytes=1MiB").stdout


def test_it_carries_the_licences():
    (folder,) = PACKAGE.parent.glob("kvtarn-*.dist-info/licenses/debian")
    assert "Apache" in (folder / "etcd-server.copyright").read_text()
    assert all(
        any(folder.glob(f"{name}*.copyright")) for name in ("libssl", "libprotobuf", "libabsl", "libcurl")
    )
