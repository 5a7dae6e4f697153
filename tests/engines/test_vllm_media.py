"""Media that reach vLLM already rendered: as tensors under a hash of the sender's, or as that hash alone."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import requests
import tiny_models
from harness import Pool
from vllm_server import CHUNK, Server, about_image, agree, connector, running


@pytest.fixture(scope="module")
def servers(tmp_path_factory: pytest.TempPathFactory, shared_pool: Pool) -> Iterator[tuple[Server, Server]]:
    """One with the connector, and one without."""
    folder = tmp_path_factory.mktemp("media")
    model = tiny_models.save_llava(folder / "model")
    settings = connector(shared_pool.address, wait_for_saves=True, staging_mib=64)
    flags = ("--dtype=float32", "--enable-scale-out")
    with running(
        Server(model, folder / "ours.log", settings, *flags),
        Server(model, folder / "plain.log", None, *flags),
    ) as both:
        yield both


def render(server: Server, colour: str) -> dict[str, Any]:
    return server.post("/v1/chat/completions/render", messages=about_image(colour)).json()


def generate(server: Server, rendered: dict[str, Any], **features: Any) -> list[int] | None:
    """Nothing, if the server fails the request."""
    request = {"token_ids": rendered["token_ids"], "features": rendered["features"] | features}
    request["sampling_params"] = {"max_tokens": 6, "temperature": 0, "ignore_eos": True}
    reply = requests.post(f"{server.url}/inference/v1/generate", json=request, timeout=300)
    return reply.json()["choices"][0]["token_ids"] if reply.ok else None


def test_tensors_under_another_images_hash_do_not_reach_the_pool(
    servers: tuple[Server, Server], shared_pool: Pool
) -> None:
    ours, plain = servers
    red, blue = render(ours, "red"), render(ours, "blue")
    ours.see("red", cache_salt="only to fill the cache of processed media")
    before = shared_pool.status()["objects"]
    assert generate(ours, blue, mm_hashes=red["features"]["mm_hashes"]) == plain.see("blue").tokens
    assert shared_pool.status()["objects"] == before

    ours.post("/reset_encoder_cache")
    assert agree(ours.see("red"), plain.see("red"))
    ours.forget()
    restored = ours.see("red")
    assert restored.cached_tokens == 3 * CHUNK and agree(restored, plain.see("red"))
    assert not agree(restored, plain.see("blue"))


def test_a_hash_stands_for_the_tensors_that_came_with_it(servers: tuple[Server, Server]) -> None:
    """vLLM 0.36 does not keep them, with the connector or without."""
    ours, plain = servers
    green = render(plain, "green")
    assert generate(ours, green) == generate(plain, green) == plain.see("green", uuid="apart").tokens
    assert generate(ours, green, kwargs_data=None) == generate(plain, green, kwargs_data=None)


def test_a_hash_stands_for_an_image_that_the_server_has_seen(servers: tuple[Server, Server]) -> None:
    for server in reversed(servers):
        seen = server.see("yellow")
        assert generate(server, render(server, "yellow"), kwargs_data=None) == seen.tokens


def test_a_uuid_does_not_take_the_place_of_an_images_hash(servers: tuple[Server, Server]) -> None:
    ours, plain = servers
    (name,) = render(ours, "pink")["features"]["mm_hashes"]["image"]
    ours.see("pink", cache_salt="only to fill the cache of processed media")
    for uuid in (name, f"contents:{name}"):
        ours.see("navy", uuid=uuid)
    ours.post("/reset_encoder_cache")
    assert agree(ours.see("pink"), plain.see("pink"))


@pytest.mark.parametrize("cache", ["lru", "shm"])
def test_an_image_has_one_name_whether_or_not_it_was_processed_before(
    tmp_path: Path, shared_pool: Pool, cache: str
) -> None:
    settings = connector(shared_pool.address, wait_for_saves=True, staging_mib=64)
    flags = "--dtype=float32", f"--mm-processor-cache-type={cache}", "--mm-processor-cache-gb=0.25"
    model = tiny_models.save_llava(tmp_path / "model")
    with running(Server(model, tmp_path / "log", settings, *flags)) as (server,):
        computed = server.see("red")
        server.forget()
        restored = server.see("red")
        assert (computed.cached_tokens, restored.cached_tokens) == (0, 3 * CHUNK)
        assert agree(restored, computed)
