"""Kept memory that a node must not take up."""

from fleet import NODES
from harness import free_address, run, wait_until
from kept_memory import write_table
from stored_pool import Load


def test_unsigned_memory_is_refused_once_the_first_rebuild_is_over(load: Load) -> None:
    """Otherwise a forger would only have to leave out the signature."""
    pool = load("7b3d991-absent")
    fleet = pool.fleet
    fleet.start(NODES[2], *fleet.metas)
    fleet.wait_ready(1)
    fleet.start(*NODES[:2])
    fleet.wait_ready()
    for node in NODES[:2]:
        fleet.run("release", node)
    on_ssd = [item for item in pool.items if item.key.startswith("ssd") and not item.gone]
    wait_until(lambda: not pool.misread(on_ssd), "the released objects")
    assert not pool.misread([item for item in pool.items if item.key.startswith("memory")], all_miss=True)


def test_memory_of_a_later_format_stops_the_node_and_is_left_alone(load: Load) -> None:
    image = load("3cd7f4d-stopped").fleet.dir / NODES[0] / "memory"
    format_5 = b"\x50\x05"
    write_table(image, format_5)
    before = {path: path.read_bytes() for path in image.iterdir()}
    where = [f"--listen={free_address()}", f"--address={free_address()}", f"--memory-dir={image}"]
    error = run("node", f"--name={NODES[0]}", "--memory=4MiB", *where, code=3, timeout=30).stderr
    assert "has format 5" in error
    assert f"kvtarn release-memory {image}" in error
    assert {path: path.read_bytes() for path in image.iterdir()} == before
    run("release-memory", image)
    assert not image.exists()
