"""A node takes several SSDs, and the loss of one costs only its share."""

import os
import shutil
import signal
import subprocess

import pytest
from harness import KIB, MIB, free_address, missing, run, save, wait_until

NODE = "store-a"
SIZE = 300 * KIB


class Drives:
    """One node with three drives, and 150 objects that are on them and nowhere else."""

    def __init__(self, pool) -> None:
        self.pool, self.client = pool, pool.client()
        self.folders = [pool.dir / NODE / f"drive-{i}" for i in range(3)]
        self._listen = free_address()
        self.start(self.folders)
        self.objects = save(self.client, "old", 150, SIZE)
        save(self.client, "filler", 10, MIB)

    def start(self, folders) -> None:
        first, *rest = folders
        flags = ["--ssd=192MiB", "--dir", ",".join(map(str, rest)), "--keep-memory=0"]
        self.node = self.pool.add_node(NODE, *flags, listen=self._listen, folder=first)

    def stop(self) -> None:
        self.node.send_signal(signal.SIGTERM)
        self.node.wait()

    def held_by(self, index: int) -> list[str]:
        """The keys whose bytes are in that drive's file."""
        stored = (self.folders[index] / "segment-0000").read_bytes()
        beginnings = {stored[at : at + 64] for at in range(0, len(stored), 4 * KIB)}
        return [key for key, data in self.objects.items() if data[:64] in beginnings]

    def log(self) -> str:
        return (self.pool.dir / NODE / "log").read_text()


@pytest.fixture
def drives(make_pool):
    return Drives(make_pool(meta=1, nodes=0, replicas=1, memory="8MiB"))


def test_the_drives_share_the_objects_and_may_come_back_in_any_order(drives):
    shares = [len(drives.held_by(i)) for i in range(3)]
    assert sum(shares) == len(drives.objects)
    assert min(shares) >= 25
    assert drives.pool.total("ssd_bytes") == 192 * MIB
    drives.stop()
    drives.start(drives.folders[::-1])
    assert not missing(drives.client, drives.objects)
    assert drives.pool.total("ssd_bytes_scrubbed") == 0


def test_a_node_whose_drive_was_lent_by_a_slip_starts_as_its_error_advises(drives: Drives) -> None:
    drives.stop()
    borrower = drives.pool.add_node("store-b", "--ssd=64MiB", "--keep-memory=0", folder=drives.folders[0])
    borrower.terminate()
    borrower.wait()
    flags = [
        f"--name={NODE}",
        f"--listen={free_address()}",
        f"--address={drives.pool.address}",
        "--memory=8MiB",
    ]
    refused = run("node", *flags, "--ssd=192MiB", *(f"--dir={each}" for each in drives.folders), code=3)
    assert "lent by a slip" in refused.stderr and "delete the file `node` in each" in refused.stderr
    for folder in drives.folders:
        (folder / "node").unlink()
    drives.start(drives.folders)
    wait_until(lambda: not missing(drives.client, drives.objects), "the drives to be served")


def test_every_drive_fills(drives):
    save(drives.client, "more", 800, SIZE)
    assert drives.pool.total("ssd_used_bytes") > 0.95 * 192 * MIB


def test_a_node_with_an_empty_drive_among_full_ones_says_that_it_has_room(drives):
    """Placement gives more to a node that reports no age, and less to one whose age is low."""
    save(drives.client, "more", 800, SIZE)
    assert drives.pool.total("eviction_age_us") > 0
    drives.stop()
    shutil.rmtree(drives.folders[1])
    drives.start(drives.folders)
    assert drives.pool.total("ssd_used_bytes") > 0.6 * 192 * MIB
    assert drives.pool.total("eviction_age_us") == 0


@pytest.mark.parametrize("fate", ["wiped", "gone"])
def test_a_drive_lost_while_its_node_was_down_costs_only_its_share(drives, fate):
    share = drives.held_by(1)
    drives.stop()
    shutil.rmtree(drives.folders[1])
    if fate == "gone":
        drives.folders[1].symlink_to("/dev/null/gone")
    drives.start(drives.folders)
    assert missing(drives.client, drives.objects) == share
    assert drives.pool.total("ssd_failed") == (fate == "gone")
    assert not missing(drives.client, save(drives.client, "new", 100, SIZE))


def test_a_drive_that_fails_costs_only_its_share(drives):
    share = drives.held_by(1)
    os.truncate(drives.folders[1] / "segment-0000", 0)
    doomed = {key: drives.objects[key] for key in share}
    wait_until(lambda: missing(drives.client, doomed) and "SSD has failed" in drives.log(), "the failure")
    assert f"folder={drives.folders[1]} " in drives.log().split("SSD has failed")[1]

    wait_until(lambda: missing(drives.client, drives.objects) == share, "only its share to be missing", 20)
    status = drives.pool.node_status(NODE)
    assert (status["ssd_failed"], status["ssd_bytes"]) == (1, 128 * MIB)
    assert any("SSD" in problem for problem in drives.pool.status()["problems"])
    assert not missing(drives.client, save(drives.client, "new", 100, SIZE))


def test_a_drive_that_is_a_copy_of_another_adds_nothing(drives):
    share = drives.held_by(1)
    drives.stop()
    shutil.rmtree(drives.folders[1])
    subprocess.run(["cp", "--archive", drives.folders[0], drives.folders[1]], check=True)
    for prefix in ("new", "newer"):
        drives.start(drives.folders)
        assert missing(drives.client, drives.objects) == share
        assert not missing(drives.client, save(drives.client, prefix, 60, SIZE))
        drives.stop()


def test_a_folder_given_twice_is_refused(tmp_path):
    flags = ["--address", free_address(), "--ssd=1MiB", "--dir", tmp_path, "--dir", f"{tmp_path}/./"]
    assert "given twice" in run("node", *flags, code=2).stderr
