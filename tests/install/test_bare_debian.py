"""What the README tells a new user to type, on a machine that has nothing else."""

import shutil
import subprocess
import time

import pytest
from harness.program import TREE

each_debian = pytest.mark.parametrize("version", [12, 13])


@each_debian
def test_from_pip_install_to_a_first_hit(make_root, version):
    root = make_root(version, "python3-venv")
    for file in (*TREE.glob("build/tested-wheel/*.whl"), TREE / "tests/install/first_hit.py"):
        shutil.copy(file, root.folder / "root")
    python = root.run("! command -v etcd; python3 -m venv venv; python3 --version").strip()

    began = time.monotonic()
    assert root.run("venv/bin/pip install --quiet --no-index *.whl; venv/bin/python first_hit.py") == "hit\n"
    print(f"Debian {version}, {python}: {time.monotonic() - began:.1f} s")

    root.run("""
        . venv/bin/activate
        trap 'kvtarn down --dir pool' EXIT
        kvtarn up --dir pool --memory 64MiB --ssd 256MiB --tls --detach
        kvtarn put key first_hit.py --dir pool
        kvtarn get key --dir pool | cmp - first_hit.py
        kvtarn bench floor --bytes 1MiB
    """)


@each_debian
def test_the_source_builds_and_its_package_installs(make_root, version):
    root = make_root(version)
    subprocess.run(
        ["git", "-C", TREE, "archive", "--output", root.folder / "root/tree.tar", "HEAD"], check=True
    )
    root.run("""
        mkdir kvtarn; cd kvtarn; tar --extract --file ../tree.tar
        ./dev package
        apt-get install --yes ./build/release/kvtarn_*.deb
        rm -r build
        trap 'kvtarn down --dir pool' EXIT
        kvtarn up --dir pool --memory 64MiB --detach
        kvtarn put key README.md --dir pool
        kvtarn get key --dir pool | cmp - README.md
        kvtarn bench floor --bytes 1MiB
    """)
