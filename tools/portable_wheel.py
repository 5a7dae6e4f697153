"""Turns the wheel that pip builds, which needs this machine's libraries, into one that needs only glibc and
libstdc++. `./dev wheel` runs it, as: portable_wheel.py WHEEL FOLDER

1. auditwheel copies the libraries in, under names of their own, and works out the oldest glibc that will do.
2. The symbols of the libraries that the Python module loads get names of their own too.
3. The licences of all that was copied or compiled in are added.
"""

import platform
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

SYMBOL_PREFIX = "kvtarn_"
# Debian packages whose code is in the wheel though no library of theirs is.
OTHER_PACKAGES = [
    "etcd-server",
    "libasio-dev",
    "libboost1.[0-9][0-9]-dev",
    "libcli11-dev",
    "libdlpack-dev",
    "libhwy-dev",
    "nlohmann-json3-dev",
]


def run(*command: object) -> str:
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"{command[0]} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def unpack(wheel: Path, folder: Path) -> Path:
    run("wheel", "unpack", wheel, "--dest", folder)
    return next(folder.iterdir())


def compiled_files(root: Path) -> list[Path]:
    return [*root.glob("kvtarn/*.so"), *root.glob("kvtarn/bin/*"), *root.glob("kvtarn.libs/*")]


def libraries_of(*files: Path) -> set[Path]:
    """All that the loader would load for these."""
    return {Path(path).resolve() for path in re.findall(r"=> (/\S+)", run("ldd", *files))}


def exports_of(libraries: set[Path]) -> set[str]:
    rows = (line.split() for line in run("nm", "--dynamic", "--defined-only", *libraries).splitlines())
    return {
        row[2].split("@")[0] for row in rows if len(row) == 3 and row[1] != "A"
    }  # "A" is a version's name.


def rename_symbols(root: Path, scratch: Path) -> None:
    """An engine's process may hold another protobuf, Abseil or OpenSSL. The loader binds a symbol to the
    first library that has its name, whichever file was linked, so under their usual names the two would mix.
    """
    loaded = libraries_of(*root.glob("kvtarn/*.so"))
    carried = {library for library in loaded if library.is_relative_to(root)}
    # What the system's libraries define too, such as the templates of libstdc++, is meant to be shared.
    names = exports_of(carried) - exports_of(loaded - carried)
    table = scratch / "symbols"
    table.write_text("".join(f"{name} {SYMBOL_PREFIX}{name}\n" for name in sorted(names)))
    for file in compiled_files(root):
        if file in carried or carried & libraries_of(file):
            run("patchelf", "--rename-dynamic-symbols", table, file)


def add_licences(root: Path, originals: set[Path]) -> None:
    copied = {library.name.split(".")[0].rsplit("-", 1)[0] for library in root.glob("kvtarn.libs/*")}
    patterns = [
        f"*/{path.parent.name}/{path.name}" for path in originals if path.name.split(".")[0] in copied
    ]
    owners = {line.split(":")[0] for line in run("dpkg-query", "--search", *patterns).splitlines()}
    states = run("dpkg-query", "--show", "--showformat=${Package} ${Version}\n", *owners, *OTHER_PACKAGES)
    packages = sorted({row[0] for row in map(str.split, states.splitlines()) if len(row) == 2})

    folder = next(root.glob("*.dist-info")) / "licenses" / "debian"
    shutil.copytree("/usr/share/common-licenses", folder / "common-licenses")
    for package in packages:
        shutil.copy(f"/usr/share/doc/{package}/copyright", folder / f"{package}.copyright")
    row = "${Package}: built from ${source:Package} (= ${source:Version}) ${Built-Using}\n"
    (folder / "README").write_text(
        "This wheel carries code from these Debian packages. Their licences are beside this file, and\n"
        "`apt-get source NAME=VERSION` fetches their sources.\n"
        "Only the names of files and symbols were changed.\n\n"
        + run("dpkg-query", "--show", f"--showformat={row}", *packages)
    )


def main(plain: Path, destination: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name).resolve()
        originals = libraries_of(*compiled_files(unpack(plain, scratch / "plain")))
        # Built on Debian 12, this comes to manylinux_2_35: Ubuntu 22.04, Debian 12 and anything newer.
        run("auditwheel", "repair", "--zip-compression-level=0", "--wheel-dir", scratch, plain)
        root = unpack(next(scratch.glob(f"*{platform.machine()}.whl")), scratch / "portable")
        rename_symbols(root, scratch)
        add_licences(root, originals)
        destination.mkdir(parents=True, exist_ok=True)
        run("wheel", "pack", root, "--dest-dir", destination)
    print(*destination.glob("kvtarn-*.whl"))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
