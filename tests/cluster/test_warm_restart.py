"""A node's memory outlives its process. Whatever goes wrong with that costs hits, and nothing else."""

import re
import resource
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BINARY, KIB, MIB, SANITIZED, free_address, missing, run, save, wait_until
from harness.program import peak_memory
from harness.wire import NodeLine, ask, key_field, key_of

NODE = "store-a"


@pytest.fixture
def lone(make_pool):
    return make_pool(meta=1, nodes=1, replicas=1, memory="32MiB")


def image_of(pool) -> Path:
    return Path(f"/dev/shm/kvtarn-memory-{NODE}-{pool[NODE].listen}")


def watchers_of(image: Path) -> list[str]:
    command = ["pgrep", "--full", f"release-memory .* {image}$"]
    return subprocess.run(command, capture_output=True, text=True).stdout.split()


def stop(pool) -> None:
    pool.kill(NODE, number=signal.SIGTERM)


def start(pool) -> None:
    pool.restart(NODE)
    pool.wait_healthy()


@pytest.mark.parametrize("ssd", ["0", "64MiB"])
def test_with_one_replica_a_restart_of_every_node_in_turn_keeps_every_object(make_pool, ssd):
    pool = make_pool(replicas=1, memory="16MiB" if ssd != "0" else "64MiB", ssd=ssd)
    client = pool.client()
    objects = save(client, "key", 80, MIB + 1)
    for name in 2 * pool.names("node"):
        pool.restart(name)
        pool.wait_healthy()
    assert not missing(client, objects)


def test_the_order_of_eviction_is_kept_too(lone):
    client = lone.client()
    old, new = save(client, "old", 12, MIB), save(client, "new", 12, MIB)
    wait_until(lambda: not missing(client, old), "the old objects to be the last used")
    start(lone)
    save(client, "later", 13, MIB)
    assert not missing(client, old)
    assert missing(client, new)


def test_what_was_removed_or_cleared_stays_gone_even_if_the_index_is_lost_too(lone):
    client, other = lone.client(), lone.client(namespace="other")
    removed, kept = save(client, "removed", 10, 100 * KIB), save(client, "kept", 10, 100 * KIB)
    cleared = save(other, "cleared", 10, 100 * KIB)
    assert client.lookup(list(removed)) == len(removed)  # The leases keep their bytes on the node.
    assert all(client.remove(key) for key in removed)
    stop(lone)
    assert other.clear()
    lone.kill("meta-a")
    lone.restart("meta-a")
    start(lone)
    assert not missing(client, kept)
    assert missing(client, removed) == list(removed)
    assert missing(other, cleared) == list(cleared)


def test_a_crash_does_not_bring_back_the_image_of_an_earlier_stop(lone):
    client = lone.client()
    objects = save(client, "key", 10, 100 * KIB)
    start(lone)
    assert all(client.remove(key) for key in objects)
    lone.kill(NODE)
    start(lone)
    assert missing(client, objects) == list(objects)
    assert not image_of(lone).exists()


def test_pages_that_the_old_process_lent_are_not_reused_by_the_new(lone):
    client = lone.client()
    ((key, data),) = save(client, "first", 1, MIB).items()
    lookup = f"lookups {{ tag: 1 {key_field(key)} term_us: 1000 }}"
    (location,) = ask(lone.address, lookup)["lookup_answers"][0]["locations"]
    with NodeLine(location["node"]) as line:
        flow = line.open_lent_read(key=key_of(key, "default"), replica=location["replica"], length=MIB)
        start(lone)
        assert client.get(key) == data
        assert client.remove(key)
        save(client, "later", 64, MIB)
        received = line.hear_rest(flow)
    assert len(received) > 16384
    assert data.startswith(received)


@pytest.mark.parametrize("damaged", ["table", "part"])
def test_a_damaged_image_costs_only_hits(lone, damaged):
    client = lone.client()
    objects = save(client, "key", 10, MIB)
    stop(lone)
    head = objects["key-0"][:64]
    [path] = (p for p in image_of(lone).glob(f"{damaged}*") if damaged == "table" or head in p.read_bytes())
    with open(path, "r+b") as file:
        file.seek(0 if damaged == "table" else path.read_bytes().index(head))
        file.write(b"damage")
    start(lone)
    lost = missing(client, objects)
    assert len(lost) == (10 if damaged == "table" else 1)
    assert all(client.put(key, objects[key]).value == "stored" for key in lost)
    assert not missing(client, objects)
    assert not image_of(lone).exists()


@pytest.mark.parametrize(("memory", "survivors"), [("128MiB", 20), ("8MiB", 8)])
def test_a_changed_size_keeps_what_fits(lone, memory, survivors):
    client = lone.client()
    objects = save(client, "key", 20, MIB - 64 * KIB)
    stop(lone)
    lone.add_node(NODE, "--memory", memory, listen=lone[NODE].listen)
    assert missing(client, objects) == list(objects)[:-survivors]


def test_another_pools_image_is_not_offered(lone, make_pool):
    objects = save(lone.client(), "key", 5, MIB)
    stop(lone)
    other = make_pool(meta=1, nodes=0, replicas=1)
    other.add_node(NODE, "--memory-dir", image_of(lone))
    assert missing(other.client(), objects) == list(objects)
    assert other.total("replicas") == 0


@pytest.mark.parametrize("emptied", [False, True])
def test_memory_that_nobody_comes_for_is_given_back(make_pool, emptied):
    pool = make_pool(meta=1, nodes=1, replicas=1, node_flag=["--keep-memory=1s"])
    save(pool.client(), "key", 5, MIB)
    if emptied:
        assert pool.client().clear()
        wait_until(lambda: pool.total("replicas") == 0, "the node to be empty")
    stop(pool)
    assert "memory is kept" in (pool[NODE].dir / "log").read_text()
    wait_until(lambda: not image_of(pool).exists() and not watchers_of(image_of(pool)), "the release")


@pytest.mark.parametrize("ending", ["interrupt", "down", "stop and down", "stop and release", "restart"])
def test_nothing_is_left_behind(lone, ending):
    save(lone.client(), "key", 5, MIB)
    image = image_of(lone)
    if ending.startswith("stop"):
        stop(lone)
        assert sum(path.stat().st_blocks * 512 for path in image.iterdir()) >= 5 * MIB
    if ending == "interrupt":
        lone.kill(NODE, number=signal.SIGINT)
    elif ending == "restart":
        start(lone)
    elif ending.endswith("down"):
        lone.down()
    else:
        run("release-memory", image)
    assert not image.exists()
    wait_until(lambda: not watchers_of(image), "the watcher to end", timeout=30)


@pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")
def test_a_start_takes_no_more_memory_for_having_an_image(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="512MiB")
    objects = save(pool.client(), "key", 100, 4 * MIB)
    start(pool)
    assert not missing(pool.client(), objects)
    assert peak_memory(pool[NODE].pid) <= 512 * MIB * 1.03 + 128 * MIB


def test_an_unusable_folder_is_refused():
    where = ["--listen", free_address(), "--address", free_address()]
    assert "--memory-dir" in run("node", *where, "--memory-dir", "/dev/null/memory", code=2).stderr


@pytest.mark.skipif(SANITIZED, reason="a sanitizer needs more address space")
def test_more_memory_than_is_available_is_refused_before_any_is_taken():
    sizes = dict(re.findall(r"(\w+): +(\d+) kB", Path("/proc/meminfo").read_text()))
    # All but what the node needs for itself. Some of that is in use, if only by the kernel and this test.
    memory = (int(sizes["MemTotal"]) * KIB - 65 * MIB) * 100 // 101
    result = subprocess.run(
        [BINARY, "node", "--listen", free_address(), "--address", free_address(), f"--memory={memory}"],
        capture_output=True,
        text=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (memory, memory)),  # Should the check fail.
    )
    assert result.returncode in (2, 3)
    assert re.search("--memory asks for .* has only", result.stderr)


def test_the_ssd_does_not_seem_just_used_after_a_restart(make_pool):
    """Placement goes by this age, and would shun a node that seems to evict what is new."""
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="16MiB", ssd="64MiB")
    save(pool.client(), "key", 120, MIB)
    wait_until(lambda: pool.node_status(NODE)["eviction_age_us"] > 10e6, "the SSD's coldest replica to age")
    start(pool)
    assert pool.node_status(NODE)["eviction_age_us"] > 10e6
