"""PyTorch's tensors, and the example: a real model whose state crosses from one process to another."""

import multiprocessing
import re
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor

import pytest
import restore_prefix as example
import torch
from transformers import DynamicCache

PROMPT = torch.randint(8192, (800,), generator=torch.Generator().manual_seed(0)).tolist()
PREFIX = PROMPT[:768]


@pytest.mark.parametrize(
    "dtype", [torch.float32, torch.float16, torch.bfloat16, torch.float8_e4m3fn, torch.uint8]
)
def test_tensors_are_read_and_filled_in_place(shared_pool, dtype):
    client = shared_pool.client(namespace=str(dtype))
    source = (torch.rand(4, 8, 64) * 100).to(dtype)
    target = torch.zeros(6, 8, 64, dtype=dtype)
    assert client.put("key", source).cached
    assert client.restore(["key"], [[target[1:4], target[5]]]).count == 1
    assert torch.equal(target.float()[[1, 2, 3, 5]], source.float())
    assert not target.float()[[0, 4]].any()


def test_tensors_that_cannot_be_filled_in_place_are_refused(shared_pool):
    for tensor in (torch.zeros(4, 4).T, torch.zeros(1).expand(16), torch.zeros(16, device="meta")):
        with pytest.raises(ValueError):
            shared_pool.client().restore(["key"], [tensor])


def test_a_view_that_does_not_hold_its_own_values_is_refused(shared_pool):
    client = shared_pool.client()
    for view in (torch._neg_view(torch.ones(16)), torch.tensor([1j]).conj().imag, torch.tensor([1j]).conj()):
        with pytest.raises(ValueError, match="resolve_neg"):
            client.put("lazy", view)
        with pytest.raises(ValueError, match="resolve_neg"):
            client.restore(["lazy"], [view])
    assert client.get("lazy") is None


def compute_and_publish(address: str, dtype: torch.dtype) -> list[float]:
    """Returns the logits that come from state that was kept in place."""
    torch.set_num_threads(2)
    model = example.small_llama(dtype)
    state = DynamicCache(config=model.config)
    example.next_logits(model, PREFIX, state)
    example.PrefixCache(address, model, "test").publish(PREFIX, state, restored_tokens=0)
    return example.next_logits(model, PROMPT, state).tolist()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_restored_state_gives_the_same_logits_and_damaged_state_does_not(shared_pool, dtype):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as other_process:
        kept = other_process.submit(compute_and_publish, shared_pool.address, dtype).result()
    torch.set_num_threads(2)
    model = example.small_llama(dtype)
    cache = example.PrefixCache(shared_pool.address, model, "test")

    restored = cache.restore(PROMPT)
    assert restored.get_seq_length() == len(PREFIX)
    assert example.next_logits(model, PROMPT, restored).tolist() == kept

    damaged = cache.restore(PROMPT)
    damaged.layers[3].values[0, 1, 300:316] = 0
    assert example.next_logits(model, PROMPT, damaged).tolist() != kept

    assert (
        example.PrefixCache(shared_pool.address, model, "other weights").restore(PROMPT).get_seq_length() == 0
    )


def test_the_example_runs():
    command = [sys.executable, example.__file__, "--tokens", "1030"]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    first, second = re.findall(r"restored +(\d+) of 1030 tokens, first token (\d+) after", output)
    assert (first[0], second[0]) == ("0", "1024")
    assert first[1] == second[1]
