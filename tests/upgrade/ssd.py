"""Objects that are known to be on SSD."""

from harness import save


def on_ssd(pool, client, prefix: str, count: int, size: int, fillers: int) -> dict[str, bytes]:
    """Saves `count` objects, and then more than fits in memory, until the index lists them all on SSD.

    A node whose SSD is behind may drop an object in place of demoting it. That one is saved again.
    """
    objects = save(client, prefix, count, size)
    for attempt in range(10):
        save(client, f"filler{attempt}", fillers, size)
        waiting = [key for key in objects if "SSD of" not in pool.run("explain", key, code=None).stdout]
        if not waiting:
            return objects
        for key in waiting:
            client.put(key, objects[key])
    raise AssertionError(f"{len(waiting)} of {count} objects have not reached the SSD")
