"""The ways to install kvtarn, and the documents and examples that name its settings."""

import json
import re
import shutil
import subprocess
import tomllib

import pytest
from harness import BINARY, free_address, run, start, wait_until
from harness.program import TREE

only_release = pytest.mark.skipif(
    BINARY.parent.name != "release", reason="only the release build is packaged"
)


def shell(*command: object) -> str:
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


def use_installation(prefix, scratch) -> None:
    """Starts a pool with the installed program, and uses it through the installed library."""
    shell(
        "cmake",
        "-GNinja",
        "-S",
        TREE / "tests/cluster/consumer",
        "-B",
        scratch,
        f"-DCMAKE_PREFIX_PATH={prefix}",
    )
    shell("cmake", "--build", scratch)
    program, pool = prefix / "bin/kvtarn", scratch / "pool"
    shell(program, "up", "--dir", pool, "--meta=1", "--nodes=2", "--memory=8MiB", "--detach")
    try:
        assert (
            shell(scratch / "consumer", json.loads((pool / "pool.json").read_text())["address"]) == "stored\n"
        )
    finally:
        shell(program, "down", "--dir", pool)
        shutil.rmtree(pool)


@only_release
def test_cmake_install(tmp_path):
    shell("cmake", "--install", BINARY.parent, "--prefix", tmp_path / "prefix")
    use_installation(tmp_path / "prefix", tmp_path / "consumer")


@only_release
def test_the_debian_package(tmp_path):
    shell("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("kvtarn_*.deb")
    assert "libprotobuf" in shell("dpkg-deb", "--field", package, "Depends")

    # A private root, whose dpkg believes that it has this machine's packages, so dependencies are checked.
    root = tmp_path / "root"
    database = root / "var/lib/dpkg"
    (database / "info").mkdir(parents=True)
    (root / "etc").mkdir()
    for file in ("status", "info/format"):
        shutil.copy(f"/var/lib/dpkg/{file}", database / file)
    (tmp_path / "ldconfig").symlink_to("/bin/true")  # The real one would rewrite this machine's cache.
    path = f"PATH={tmp_path}:/usr/sbin:/usr/bin:/sbin:/bin"
    dpkg = ["env", path, "dpkg", f"--root={root}", "--force-not-root"]
    shell(*dpkg, "--log=/dev/null", "--no-triggers", "--force-script-chrootless", "--install", package)
    use_installation(root / "usr", tmp_path / "consumer")

    for unit in ("kvtarn-meta.service", "kvtarn-node.service"):
        text = (root / "usr/lib/systemd/system" / unit).read_text()
        (tmp_path / unit).write_text(text.replace("/usr/bin/kvtarn", f"{root}/usr/bin/kvtarn"))
        assert not shutil.which("systemd-analyze") or unit not in shell(
            "systemd-analyze", "verify", tmp_path / unit
        )


def settings(role: str) -> dict[str, str | None]:
    """Each flag in a server's --help, with its default."""
    entries = re.split(r"\n  --", run(role, "--help").stdout)[1:]
    default = re.compile(r"\(default: (.*)\)$|\((required)\)$", re.MULTILINE)
    return {
        entry.split()[0]: (found := default.search(entry)) and (found[1] or found[2]) for entry in entries
    }


@pytest.mark.parametrize(("role", "heading"), [("meta", "Metadata servers"), ("node", "Storage nodes")])
def test_the_reference_lists_every_setting_with_its_default(role, heading):
    sections = dict(part.split("\n", 1) for part in (TREE / "docs/settings.md").read_text().split("\n## "))
    rows = re.findall(
        r"^\| `([a-z-]+)` \| *(.*?) *\|", sections["Both servers"] + sections[heading], re.MULTILINE
    )
    assert {name: default.strip("`") or None for name, default in rows} == settings(role)


@pytest.mark.parametrize("role", ["meta", "node"])
def test_a_server_starts_from_the_example_settings(make_pool, role, tmp_path):
    """Only what describes the example's machines is overridden."""
    pool = make_pool(meta=1, nodes=0)
    example, address = TREE / f"deploy/systemd/{role}.toml", free_address()
    here = {"listen": address, "advertise": address, "http": free_address(), "address": pool.address}
    here |= {"etcd": pool["etcd-a"].listen, "memory": "8MiB", "ssd": "64MiB", "dir": tmp_path / "ssd"}
    flags = [f"--{name}={here[name]}" for name in tomllib.loads(example.read_text()) if name in here]
    with start(role, "--config", example, "--name=example", *flags) as server:
        try:
            wait_until(lambda: '"example"' in json.dumps(pool.status()) or server.poll(), "it to join")
        finally:
            server.terminate()
        assert server.wait(60) == 0, server.stderr.read()
