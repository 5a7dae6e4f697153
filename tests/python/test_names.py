"""Keys and namespaces."""

import hashlib

import numpy as np
import pytest
from kvtarn import Client, chunk_keys, group_keys, namespace_for

FACTS = {"revision": "abc123", "dtype": "float16", "layout": "layer-major", "rank": 0, "world_size": 2}


def test_keys_follow_the_documented_recipe():
    """Changing it would orphan what every pool holds."""
    root = hashlib.sha256(b"kvtarn chunk keys 1:").digest()
    first = hashlib.sha256(root + (7).to_bytes(8, "little") + (70000).to_bytes(8, "little")).digest()
    assert chunk_keys([7, 70000, 9], 2) == [first]


def test_prompts_share_keys_exactly_as_far_as_they_share_a_prefix():
    prompt = list(range(1100))
    edited = [*prompt[:511], 0, *prompt[512:]]
    assert [a == b for a, b in zip(chunk_keys(prompt), chunk_keys(edited), strict=True)] == [True] + [
        False
    ] * 3
    assert chunk_keys(prompt[:767]) == chunk_keys(prompt)[:2]
    assert chunk_keys([]) == []


def test_grouped_keys_name_objects_of_their_own(client: Client) -> None:
    plain = chunk_keys(range(40), 1)
    keys = group_keys(plain)
    assert group_keys(plain[:21]) == keys[:21]
    assert all(put.cached for put in client.publish(keys, plain))
    assert [client.get(key) for key in keys] == plain
    assert client.lookup(plain) == 0
    with pytest.raises(TypeError):
        group_keys("one key")


def test_salt_and_chunk_size_change_every_key():
    prompt = list(range(1024))
    keys = chunk_keys(prompt) + chunk_keys(prompt, salt="user") + chunk_keys(prompt, 128)
    assert len(set(keys)) == 4 + 4 + 8


def test_arrays_give_the_same_keys_unless_they_are_batches():
    assert chunk_keys(np.arange(512, dtype=np.int32)) == chunk_keys(range(512))
    with pytest.raises(TypeError):
        chunk_keys(np.zeros((1, 512), np.int64))


def test_every_fact_changes_the_namespace():
    changes = {
        "revision": "abc124",
        "dtype": "bfloat16",
        "layout": "",
        "rank": 1,
        "world_size": 4,
        "tenant": "t",
    }
    names = {namespace_for("org/model", **FACTS | {name: value}) for name, value in changes.items()}
    names |= {namespace_for("org/model", **FACTS), namespace_for("other/model", **FACTS)}
    assert len(names) == len(changes) + 2


def test_a_dtype_may_be_spelled_in_any_way():
    names = {namespace_for("m", **FACTS | {"dtype": d}) for d in ("float16", np.float16, np.dtype("f2"))}
    assert len(names) == 1


def test_any_model_name_makes_a_usable_namespace(shared_pool):
    assert (
        shared_pool.client(namespace=namespace_for("/odd path/é" + "x" * 1000, **FACTS))
        .put("key", b"x")
        .cached
    )
