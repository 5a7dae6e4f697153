#!/usr/bin/env python3
"""One process computes a prompt's attention state, and a second restores it from a pool instead.

    ./dev python && .venv/bin/pip install torch transformers
    .venv/bin/python examples/restore_prefix.py

It needs no GPU and no download: by default the model is a small Llama with seeded random weights. To use a
trained model with full attention, give --model and --revision.
"""

import argparse
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import kvtarn
import torch
import transformers

CHUNK_TOKENS = 256


def small_llama(dtype: torch.dtype = torch.float32) -> transformers.PreTrainedModel:
    torch.manual_seed(0)
    config = transformers.LlamaConfig(
        vocab_size=8192,
        hidden_size=512,
        intermediate_size=1536,
        num_hidden_layers=8,
        num_attention_heads=8,
        num_key_value_heads=4,
        max_position_embeddings=32768,
        initializer_range=0.05,
    )
    return transformers.LlamaForCausalLM(config).to(dtype).eval()


class PrefixCache:
    """Moves a DynamicCache to and from a pool. A chunk is one tensor: [layer, K or V, head, token, dim]."""

    def __init__(self, address: str, model: transformers.PreTrainedModel, revision: str) -> None:
        self.config, self.dtype = model.config, model.dtype
        layers = transformers.DynamicCache(config=self.config).layers
        if any(type(layer) is not transformers.DynamicLayer for layer in layers):
            raise ValueError("this example stores only models with full attention in every layer")
        head_dim = getattr(
            self.config, "head_dim", self.config.hidden_size // self.config.num_attention_heads
        )
        self.shape = (len(layers), 2, self.config.num_key_value_heads, CHUNK_TOKENS, head_dim)
        name = model.name_or_path or "small-llama"
        namespace = kvtarn.namespace_for(name, revision=revision, dtype=self.dtype, layout=str(self.shape))
        self.client = kvtarn.Client(address, namespace)

    def restore(self, prompt: list[int]) -> transformers.DynamicCache:
        """The state of the longest cached prefix, short of the last token, whose logits must be computed."""
        keys = kvtarn.group_keys(kvtarn.chunk_keys(prompt[:-1], CHUNK_TOKENS))
        chunks = torch.empty((len(keys), *self.shape), dtype=self.dtype)
        count = self.client.restore(keys, chunks).count
        state = transformers.DynamicCache(config=self.config)
        if count > 0:
            for index, layer in enumerate(torch.cat(list(chunks[:count]), dim=3)):
                state.update(layer[0:1], layer[1:2], index)
        return state

    def publish(self, prompt: list[int], state: transformers.DynamicCache, restored_tokens: int) -> None:
        """Saves the whole chunks that had to be computed."""
        keys = kvtarn.group_keys(kvtarn.chunk_keys(prompt, CHUNK_TOKENS))
        whole = torch.stack([torch.cat([layer.keys, layer.values]) for layer in state.layers])
        chunks = whole.split(CHUNK_TOKENS, dim=3)
        new = slice(restored_tokens // CHUNK_TOKENS, len(keys))
        self.client.publish(
            keys[new], [chunk.contiguous() for chunk in chunks[new]], prefix=keys[: new.start]
        )


@torch.inference_mode()
def next_logits(model: transformers.PreTrainedModel, prompt: list[int], state: transformers.DynamicCache):
    """Runs the model on the tokens that `state` lacks, and adds them to it."""
    tokens = torch.tensor([prompt[state.get_seq_length() :]])
    return model(tokens, past_key_values=state, logits_to_keep=1).logits[0, -1]


@dataclass
class Answer:
    restored_tokens: int
    first_token: int
    first_token_s: float


def serve(address: str, options: argparse.Namespace) -> Answer:
    """What an inference server does for one request."""
    if options.model:
        model = transformers.AutoModelForCausalLM.from_pretrained(options.model, revision=options.revision)
    else:
        model = small_llama()
    cache = PrefixCache(address, model, options.revision)
    seeded = torch.Generator().manual_seed(1)
    prompt = torch.randint(model.config.vocab_size, (options.tokens,), generator=seeded).tolist()
    next_logits(model, prompt[:16], transformers.DynamicCache(config=model.config))  # Warms the model up.

    began = time.perf_counter()
    state = cache.restore(prompt)
    restored_tokens = state.get_seq_length()
    token = int(next_logits(model, prompt, state).argmax())
    elapsed = time.perf_counter() - began

    cache.publish(prompt, state, restored_tokens)
    return Answer(restored_tokens, token, elapsed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tokens", type=int, default=4100, help="the length of the prompt")
    parser.add_argument("--model", help="a model's name or folder")
    parser.add_argument("--revision", default="main", help="which of its weights")
    options = parser.parse_args()

    with kvtarn.local_pool(nodes=1, memory="1GiB") as pool:
        for name in ("first", "second"):
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
                answer = process.submit(serve, pool.address, options).result()
            print(
                f"{name:>6} process: restored {answer.restored_tokens:>5} of {options.tokens} tokens, "
                f"first token {answer.first_token} after {answer.first_token_s * 1000:.0f} ms"
            )


if __name__ == "__main__":
    main()
