"""probe and prefetch, as a router uses them."""

from collections.abc import Callable

import kvtarn
import pytest
from harness import KIB, MIB, Pool, payload, save, scrape, wait_until


@pytest.mark.parametrize("grouped", [False, True])
@pytest.mark.parametrize("kind", ["prefetch", "read_ahead"])
def test_a_prefetched_prompt_is_restored_from_memory(
    make_pool: Callable[..., Pool], kind: str, grouped: bool
) -> None:
    pool = make_pool(nodes=5, memory="16MiB", ssd="128MiB", token="a token for the whole pool")
    writer = pool.client(namespace="chat/model")
    router = pool.client(namespace="chat/model", token=pool.token("--read=chat/*"))
    keys = kvtarn.chunk_keys(range(256 * 24))
    keys = kvtarn.group_keys(keys) if grouped else keys
    chunks = [payload(f"chunk-{n}", 512 * KIB) for n in range(24)]
    writer.publish(keys, chunks)
    found = router.probe([*keys, "absent", keys[0]])
    assert (found.count, found.in_memory, found.stopped_by) == (24, 24, "miss")

    save(writer, "filler", 160, MIB)
    wait_until(lambda: router.probe(keys).in_memory == 0, "the demotions")

    def metric(series: str) -> float:
        servers, token = pool.servers("meta"), str(pool.settings["token"])
        return sum(scrape(each.http, token)[f"kvtarn_meta_{series}"] for each in servers)

    def fetched() -> bool:
        if kind == "prefetch":
            router.prefetch(keys)
        else:
            router.start_lookup(keys, read_ahead=True).result()
        return router.probe(keys).in_memory == 24

    assert metric("leases") == metric('lookup_hits_total{tier="memory"}') == 0
    wait_until(fetched, "the promotions")
    assert metric(f'hints_total{{kind="{kind}"}}') > 0
    buffers = [bytearray(512 * KIB) for _ in keys]
    assert router.restore(keys, buffers).count == 24
    assert buffers == chunks


def test_bad_keys_are_refused_at_once(pool: Pool) -> None:
    client = pool.client()
    for call in client.probe, client.prefetch:
        with pytest.raises(ValueError, match="a key is 1 to 512 bytes"):
            call([""])
    client.prefetch([])
    assert client.probe([]).count == 0
