"""A node runs, fills its drive and restarts, on each file system that a drive is likely to have."""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import KIB, MIB, Pool, free_address, missing, save, wait_until
from harness.marks import marked, marks_in

NODE = "node"
DRIVE_BYTES = 320 * MIB
FORMATTERS = {"ext4": ["mkfs.ext4", "-q"], "xfs": ["mkfs.xfs", "-q"], "btrfs": ["mkfs.btrfs", "-q"]}


@pytest.fixture(params=FORMATTERS)
def drive(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    image, mounted = tmp_path / "image", tmp_path / "drive"
    mounted.mkdir()
    image.touch()
    os.truncate(image, DRIVE_BYTES)
    try:
        if os.geteuid() != 0:
            pytest.skip("needs the right to mount a loop device")
        subprocess.run([*FORMATTERS[request.param], image], check=True, capture_output=True)
        if subprocess.run(["mount", "-o", "loop", image, mounted], capture_output=True).returncode != 0:
            pytest.skip(f"cannot mount {request.param} on a loop device")
        yield mounted
        subprocess.run(["umount", "--lazy", mounted], check=True)
    finally:
        image.unlink()


def fill_up(drive: Path) -> None:
    """As another program might."""
    for size in (MIB, 4 * KIB):
        with contextlib.suppress(OSError), open(drive / "hog", "ab", buffering=0) as hog:
            while True:
                hog.write(bytes(size))
                os.fsync(hog.fileno())


@pytest.mark.parametrize("share", [0.7, 100], ids=["most of it", "more than it has"])
def test_a_node_fills_its_drive_and_restarts(
    drive: Path, make_pool: Callable[..., Pool], share: float
) -> None:
    pool = make_pool(meta=1, nodes=0, replicas=1, memory="16MiB")
    listen, ssd_bytes = free_address(), int(share * shutil.disk_usage(drive).free)

    def start() -> subprocess.Popen[str]:
        return pool.add_node(
            NODE, f"--ssd={ssd_bytes}", "--keep-memory=0", listen=listen, folder=drive / "kvtarn"
        )

    node, client = start(), pool.client()
    capacity = pool.node_status(NODE)["ssd_bytes"]
    assert shutil.disk_usage(drive).free > capacity * 0.18  # Over 15% of the room is left for others.
    for batch in range(2 * capacity // (32 * MIB)):  # Every sector is overwritten.
        save(client, f"old{batch}", 32, MIB - batch * 12 * KIB)
    objects = save(client, "kept", 60, MIB)
    save(client, "filler", 20, MIB)
    wait_until(lambda: "SSD of" in pool.run("explain", "filler-0").stdout, "the objects to reach the SSD")
    assert "level=error" not in (pool.dir / NODE / "log").read_text()

    for stop, full in [
        (signal.SIGTERM, False),
        (signal.SIGKILL, False),
        (signal.SIGKILL, True),
        (signal.SIGTERM, True),
    ]:
        node.send_signal(stop)
        node.wait()
        if full:
            fill_up(drive)
        node = start()
        assert pool.node_status(NODE)["ssd_failed"] == 0, (stop, full)
        assert not missing(client, objects), (stop, full)


def test_a_full_drive_opens_as_an_earlier_release_left_it(
    drive: Path, make_pool: Callable[..., Pool]
) -> None:
    """Those deleted the catalogue's log at a clean stop."""
    pool = make_pool(meta=1, nodes=0, replicas=1, memory="16MiB")
    listen, folder = free_address(), drive / "kvtarn"
    flags = ["--ssd=64MiB", f"--memory-dir={pool.dir / NODE / 'memory'}"]
    node, client = pool.add_node(NODE, *flags, listen=listen, folder=folder), pool.client()
    objects = save(client, "kept", 40, MIB)
    node.terminate()
    node.wait()
    (folder / "catalogue.db-wal").unlink()
    lines = (folder / "clean").read_text().splitlines(keepends=True)
    (folder / "clean").write_text("".join(line for line in lines if "-wal" not in line))
    for _ in range(2):  # XFS frees a deleted file's space only once it runs short.
        fill_up(drive)
    pool.add_node(NODE, *flags, listen=listen, folder=folder)
    assert pool.node_status(NODE)["ssd_failed"] == 0
    assert not missing(client, objects)


def test_a_full_drive_erases_what_is_cleared(drive: Path, make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=0, replicas=1, memory="8MiB")
    pool.add_node(NODE, "--ssd=48MiB", "--keep-memory=0", folder=drive / "kvtarn")
    stays, client = save(pool.client(), "stays", 4, MIB), pool.client(namespace="clear")
    assert all(client.put(str(n), marked("clear", 256 * KIB)).cached for n in range(96))
    assert marks_in(drive / "kvtarn") == {"clear"}
    for _ in range(2):
        fill_up(drive)
    pool.run("clear", "clear")
    wait_until(lambda: not marks_in(drive / "kvtarn"), "the bytes to go", 30)
    assert not missing(pool.client(), stays)


def test_a_space_after_a_comma_is_no_part_of_a_folders_name(
    make_pool: Callable[..., Pool], tmp_path: Path
) -> None:
    """The folder would be a relative one, on the machine's own disk."""
    pool = make_pool(meta=1, nodes=0, replicas=1)
    (system := tmp_path / "system").mkdir()
    pool.add_node(NODE, "--ssd=3MiB", f"--dir={tmp_path / 'one'}, {tmp_path / 'two'}", cwd=system)
    assert not list(system.iterdir())
    assert (tmp_path / "two" / "segment-0000").exists()
