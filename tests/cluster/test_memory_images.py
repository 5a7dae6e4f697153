"""Others on a node's machine can neither forge its memory image nor get in its way."""

import os
import shutil
import signal
import tempfile
from pathlib import Path
from typing import Any

import pytest
from harness import BINARY, KIB, free_address, missing, save
from harness.forgery import forge

NODE = "store-a"
TOKEN = "the-pool's-own-token"
NODES_USER, STRANGER = 65534, 4242


def stop(pool) -> Path:
    """Returns its image."""
    pool.kill(NODE, number=signal.SIGTERM)
    return Path(f"/dev/shm/kvtarn-memory-{NODE}-{pool[NODE].listen}")


def start(pool) -> None:
    pool.restart(NODE)
    pool.wait_healthy()


@pytest.mark.parametrize("as_last_release", [False, True])
def test_a_forged_image_is_refused(make_pool, as_last_release):
    pool = make_pool(meta=1, nodes=1, replicas=1, token=TOKEN)
    client = pool.client()
    save(client, "genuine", 1, 64 * KIB)
    forge(stop(pool), "never-put", as_last_release=as_last_release)
    start(pool)
    assert client.get("never-put") is None


def test_so_is_one_that_is_offered_to_a_later_rebuild(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, token=TOKEN)
    save(pool.client(), "genuine", 1, 64 * KIB)
    forge(stop(pool), "never-put", as_last_release=True)
    pool.kill("meta-a")
    pool.restart(NODE)
    pool.restart("meta-a")
    pool.wait_healthy()
    assert pool.client().get("never-put") is None
    assert pool.total("replicas") == 0


def test_with_no_token_only_the_files_permissions_stand_in_the_way(make_pool):
    """This also shows that the forgery is good enough to need a signature to stop it."""
    pool = make_pool(meta=1, nodes=1, replicas=1)
    client = pool.client()
    save(client, "genuine", 1, 64 * KIB)
    image = stop(pool)
    assert {path.stat().st_mode & 0o777 for path in image.iterdir()} == {0o600}
    forge(image, "never-put", as_last_release=False)
    start(pool)
    assert client.get("never-put") == b"F" * 64 * KIB


def test_memory_outlives_many_restarts_and_none_lets_a_forger_in(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, token=TOKEN)
    client = pool.client()
    objects = save(client, "genuine", 1, 64 * KIB)
    for _ in range(4):
        start(pool)
        assert not missing(client, objects)
    forge(stop(pool), "never-put", as_last_release=True)
    start(pool)
    assert client.get("never-put") is None


def test_memory_is_kept_through_a_change_of_token(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, token=TOKEN)
    objects = save(pool.client(), "key", 5, 64 * KIB)
    new = "the-pool's-next-token"
    for tokens in ([TOKEN, new], [new, TOKEN], [new]):
        stop(pool)
        (pool.dir / "token").write_text("\n".join(tokens))
        start(pool)
    assert not missing(pool.client(token=new), objects)


@pytest.fixture
def shm():
    """Like /dev/shm, with a program in it that any user can run."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        os.chmod(folder, 0o1777)
        shutil.copy(BINARY, Path(folder) / "kvtarn")
        yield Path(folder)


@pytest.mark.skipif(os.geteuid() != 0, reason="it acts as two other users")
@pytest.mark.parametrize("squat", ["closed folder", "open folder", "file", "link", "root's folder", "parent"])
def test_another_user_who_takes_the_folders_name_does_not_stop_the_node(make_pool, shm, squat):
    pool, listen, taken = make_pool(meta=1, nodes=0, replicas=1), free_address(), shm / "memory"
    if squat == "file":
        taken.touch()
    elif squat == "link":
        taken.symlink_to("/nowhere")
    else:
        taken.mkdir()
        taken.chmod(0o777 if squat == "open folder" else 0o700)
    if squat != "root's folder":
        os.lchown(taken, STRANGER, STRANGER)

    def start_node():
        folder = taken / "within" if squat == "parent" else taken
        user = {"user": NODES_USER, "group": NODES_USER, "extra_groups": []}
        return pool.add_node(NODE, "--memory-dir", folder, listen=listen, executable=shm / "kvtarn", **user)

    node = start_node()
    client = pool.client()
    objects = save(client, "key", 5, 64 * KIB)
    node.terminate()
    assert node.wait() == 0
    assert not list(taken.glob("**/table"))
    start_node()
    assert missing(client, objects) == (list(objects) if squat == "parent" else [])
    assert sorted(path.name for path in shm.iterdir()) == ["kvtarn", "memory"]


def test_an_image_that_was_refused_is_gone_once_its_node_has_served_the_pool(make_pool: Any) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1)
    objects = save(pool.client(), "key", 5, 64 * KIB)
    image = stop(pool)
    (image / "table").chmod(0o666)
    start(pool)
    assert not image.exists()
    assert missing(pool.client(), objects) == list(objects)
