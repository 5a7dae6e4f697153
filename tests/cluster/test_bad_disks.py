"""A bad disk costs misses and leaves a log line. It never costs a wrong byte, a hang or the node."""

import contextlib
import fcntl
import itertools
import os
import resource
import shutil
import signal
import struct
import subprocess
from pathlib import Path

import pytest
from harness import KIB, MIB, free_address, missing, payload, repeatedly, run, save, wait_until

NODE = "store-a"
SIZE = 300 * KIB


@pytest.fixture
def lone(make_pool):
    """One node, so that no second replica hides what its disk does."""
    return make_pool(meta=1, nodes=1, replicas=1, memory="8MiB", ssd="64MiB")


def save_on_ssd(client, prefix: str, count: int) -> dict[str, bytes]:
    objects = save(client, prefix, count, SIZE)
    save(client, f"{prefix}-filler", 10, MIB)
    return objects


def disk_files(folder: Path) -> list[Path]:
    return [path for path in folder.iterdir() if path.name.startswith(("pool", "catalogue", "segment"))]


def wait_for_log(folder: Path, words: str) -> None:
    wait_until(lambda: words in (folder / "log").read_text(), f"'{words}' in the log")


def heal(client, objects: dict[str, bytes]) -> None:
    """No key stays poisoned: whatever misses can be written again."""
    for key, data in objects.items():
        wait_until(lambda k=key, d=data: client.put(k, d) and client.get(k) == d, f"{key} to be whole again")


def overwrite(path: Path, offset: int, data: bytes) -> None:
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)


def flip_payload_bits(folder: Path) -> None:
    for offset in range(1000, 10 * MIB, MIB):
        with open(folder / "segment-0000", "rb") as file:
            file.seek(offset)
            overwrite(folder / "segment-0000", offset, bytes([file.read(1)[0] ^ 4]))


def wipe(folder: Path) -> None:
    for path in disk_files(folder):
        path.unlink()


DAMAGES = {  # What is done, what the log then says, and how many of 60 objects must survive it.
    "bit_flipped": (flip_payload_bits, "no longer matches its checksum", 50),
    "torn": (lambda folder: os.truncate(folder / "segment-0000", 10 * MIB + 1), "shorter than", 25),
    "wiped": (wipe, "starting empty", 0),
}


@pytest.mark.without_near_copies("its reads must come from the drives")
@pytest.mark.parametrize("name", DAMAGES)
def test_a_disk_damaged_while_its_node_was_down(lone, name):
    damage, words, survivors = DAMAGES[name]
    client, folder = lone.client(), lone[NODE].dir
    objects = save_on_ssd(client, "old", 60)
    lone.kill(NODE)
    (folder / "log").write_text("")
    damage(folder)
    lone.restart(NODE)
    wait_for_log(folder, "SSD is open")
    lone.wait_healthy()

    assert 0 < len(missing(client, objects)) <= 60 - survivors
    wait_for_log(folder, words)
    heal(client, objects)
    assert not missing(client, save_on_ssd(client, "new", 30))


@pytest.mark.without_near_copies("its reads must come from the drives")
@pytest.mark.parametrize("rolled_back", ["catalogue*", "segment*", "[cs]*"])
def test_a_disk_rolled_back_in_whole_or_in_part(lone, rolled_back, tmp_path):
    client, folder = lone.client(), lone[NODE].dir
    objects = save_on_ssd(client, "old", 100)
    (snapshot := tmp_path / "snapshot").mkdir()
    with lone.paused(NODE):
        for path in folder.glob(rolled_back):
            shutil.copy(path, snapshot)
    lone.wait_healthy()
    objects |= save_on_ssd(client, "new", 250)  # These take the old ones' space.

    lone.kill(NODE)
    for path in list(folder.glob(rolled_back)):
        path.unlink()
    for path in snapshot.iterdir():
        shutil.move(path, folder)
    (folder / "log").write_text("")
    lone.restart(NODE)
    wait_for_log(folder, "SSD is open")
    lone.wait_healthy()

    assert missing(client, objects)
    heal(client, objects)
    shutil.rmtree(snapshot)


@pytest.mark.parametrize("stop", [signal.SIGKILL, signal.SIGTERM])
def test_a_pool_that_is_called_healthy_after_a_torn_disk_outlives_another_node(make_pool, stop):
    """Nobody reads until the second node is dead, so the first must find its damage by itself."""
    pool = make_pool(nodes=3, memory="8MiB", ssd="128MiB")
    client, segment = pool.client(), pool[NODE].dir / "segment-0000"
    objects = save(client, "old", 100, SIZE)
    early_copy = segment.read_bytes()
    objects |= save(client, "new", 150, SIZE)

    pool.kill(NODE, number=stop)
    overwrite(segment, 0, early_copy)
    pool.restart(NODE)
    pool.wait_healthy()
    damaged = pool.node_status(NODE)["damaged_replicas"]

    pool.kill("store-b")
    assert not missing(client, objects)
    assert damaged > 0
    assert pool.node_status(NODE)["damaged_replicas"] == damaged


def test_only_an_unclean_start_has_the_whole_disk_read_back(lone):
    objects = save_on_ssd(lone.client(), "old", 60)
    for stop, checks in [(signal.SIGTERM, False), (signal.SIGKILL, True), (signal.SIGTERM, False)]:
        lone.kill(NODE, number=stop)
        lone.restart(NODE)
        lone.wait_healthy()
        assert (lone.total("ssd_bytes_scrubbed") >= len(objects) * SIZE) == checks
    assert not missing(lone.client(), objects)


def test_a_node_whose_reads_fail_goes_on_from_memory_and_the_pool_repairs(make_pool):
    pool = make_pool(nodes=3, memory="8MiB", ssd="128MiB")
    client, folder = pool.client(), pool[NODE].dir
    objects = save(client, "old", 150, SIZE)
    # The limit comes first: a demotion could lengthen the file again, and reads would then give zeros.
    resource.prlimit(pool[NODE].pid, resource.RLIMIT_FSIZE, (MIB, MIB))
    os.truncate(folder / "segment-0000", 0)

    def read_all_until_failed() -> bool:
        assert not missing(client, objects)
        return "SSD has failed" in (folder / "log").read_text()

    wait_until(read_all_until_failed, "the disk to be given up")
    wait_until(
        lambda: [problem[:16] for problem in pool.status()["problems"]] == [f"{NODE}: its SSD"], "the repair"
    )
    assert not missing(client, objects)
    assert [node["ssd_bytes"] > 0 for node in pool.status()["nodes"]] == [False, True, True]
    assert not missing(client, save(client, "new", 10, SIZE))


def test_a_node_whose_writes_fail_goes_on_from_memory(lone):
    client = lone.client()
    objects = save_on_ssd(client, "old", 20)
    resource.prlimit(lone[NODE].pid, resource.RLIMIT_FSIZE, (MIB, MIB))
    batches = itertools.count()

    def write_until_failed() -> bool:
        key = f"new-{next(batches)}"
        client.put(key, bytes(MIB))
        return "SSD takes no writes" in (lone[NODE].dir / "log").read_text()

    wait_until(write_until_failed, "the disk's writes to be given up")
    heal(client, {f"later-{i}": payload(f"later-{i}", MIB) for i in range(20)})
    assert not missing(client, objects)


def test_a_folder_in_use_or_of_another_pool_is_refused_untouched(lone, make_pool):
    client, folder = lone.client(), lone[NODE].dir
    objects = save_on_ssd(client, "old", 10)

    where = ["--listen", free_address(), "--address", lone.address, "--dir", folder]
    intruder = run("node", "--name", "intruder", *where, "--memory", "8MiB", "--ssd", "16MiB", code=3)
    assert "in use by another node" in intruder.stderr
    lone.kill(NODE)
    before = {path: path.read_bytes() for path in folder.iterdir()}
    other = make_pool(meta=1, nodes=0, replicas=1)
    stranger = other.add_node("stranger", "--ssd=16MiB", folder=folder)
    assert other.node_status("stranger")["ssd_failed"] == 1
    wait_for_log(other.dir / "stranger", "belongs to another pool")
    stranger.terminate()
    assert stranger.wait() == 0
    assert {path: path.read_bytes() for path in folder.iterdir()} == before

    lone.restart(NODE)
    wait_until(lambda: not missing(client, objects), "the rightful node to serve")


class OwnFileSystem:
    """Runs the pool's node on a small ext4 of its own, which a test can fill, freeze or cut off."""

    def __init__(self, pool, folder: Path, size: int) -> None:
        self._pool, self._image, self.path, self.node = pool, folder / "image", folder / "mounted", None
        self.path.mkdir()
        self._image.touch()
        os.truncate(self._image, size)

    def __enter__(self):
        script = f"mkfs.ext4 -q -m 0 {self._image} && mount -o loop {self._image} {self.path}"
        if subprocess.run(script, shell=True, capture_output=True).returncode != 0:
            pytest.skip("needs the right to mount a loop device")
        self._pool.kill(NODE)
        return self

    def start_node(self, ssd: str = "64MiB") -> None:
        self.node = self._pool.add_node(NODE, "--ssd", ssd, listen=self._pool[NODE].listen, folder=self.path)

    def cut_power(self) -> None:
        """What has not reached the device is lost, ext4's own journal included. Then it is mounted again."""
        shut_down, without_flushing = 0x8004587D, struct.pack("I", 2)
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, shut_down, without_flushing)
        os.close(folder)
        self.node.kill()
        self.node.wait()
        wait_until(
            lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0, "umount"
        )
        # A mount namespace that anyone made meanwhile keeps the dead file system alive, and mounting the same
        # file again would only bring that one back.
        survivor = self._image.with_name("survivor")
        subprocess.run(["cp", "--sparse=always", self._image, survivor], check=True)
        survivor.replace(self._image)
        subprocess.run(["mount", "-o", "loop", self._image, self.path], check=True)

    def __exit__(self, *_) -> None:
        subprocess.run(["fsfreeze", "--unfreeze", self.path], capture_output=True)
        if self.node:
            self.node.kill()
            self.node.wait()
        subprocess.run(["umount", "--lazy", self.path], check=True)
        self._image.unlink()


def put_all(client, prefix: str, count: int) -> None:
    """Refusals are allowed, but must end."""
    for i in range(count):
        wait_until(lambda i=i: client.put(f"{prefix}-{i}", bytes(SIZE)).value == "stored", "a Put to succeed")


def test_a_full_disk(lone, tmp_path):
    with OwnFileSystem(lone, tmp_path, 56 * MIB) as disk:
        disk.start_node()
        wait_for_log(lone[NODE].dir, "too full")
        client = lone.client()
        objects = save_on_ssd(client, "old", 20)
        with contextlib.suppress(OSError), open(disk.path / "hog", "wb", buffering=0) as hog:
            while True:
                hog.write(bytes(KIB))
        put_all(client, "new", 100)
        wait_for_log(lone[NODE].dir, "SSD is full")
        missing(client, objects)

        (disk.path / "hog").unlink()
        written = lone.total("ssd_bytes_written")
        batches = itertools.count()
        wait_until(
            lambda: (
                put_all(client, f"more{next(batches)}", 10)
                or lone.total("ssd_bytes_written") > written + 64 * MIB
            ),
            "the disk to be used again",
        )


def test_a_disk_that_stops_answering(lone, tmp_path):
    with OwnFileSystem(lone, tmp_path, 128 * MIB) as disk:
        disk.start_node()
        client = lone.client()
        objects = save_on_ssd(client, "old", 20)
        subprocess.run(["fsfreeze", "--freeze", disk.path], check=True)
        put_all(client, "new", 100)
        wait_for_log(lone[NODE].dir, "SSD is slow")
        missing(client, objects)
        wait_for_log(lone[NODE].dir, "SSD has failed")
        heal(client, objects)


def test_what_was_published_on_ssd_survives_power_cuts_in_mid_write(lone, tmp_path):
    size, numbers, written, on_ssd = 100 * KIB, itertools.count(), [], {}
    writer = lone.client(timeout=1)

    def write():
        key = f"object-{next(numbers)}"
        if len(written) < 2000 and writer.put(key, payload(key, size)).value == "stored":
            written.append(key)

    with OwnFileSystem(lone, tmp_path, 384 * MIB) as disk:
        disk.start_node("256MiB")
        for _ in range(3):
            before = len(written)
            with repeatedly(*[write] * 4):
                wait_until(lambda before=before: len(written) > before + 200, "some writes")
                disk.node.send_signal(signal.SIGSTOP)
                disk.cut_power()
            # The leader still knows what it had published.
            published = [
                key
                for key in written[before:]
                if "ssd of" in lone.run("explain", key, code=None).stdout.lower()
            ]
            assert len(published) > 100
            on_ssd |= {key: payload(key, size) for key in published}

            disk.start_node("256MiB")
            assert not missing(lone.client(), on_ssd)
            missing(lone.client(), {key: payload(key, size) for key in written})
