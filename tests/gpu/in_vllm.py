"""Times real vLLM on a GPU, with the connector and without, on a model of Llama-3-8B's shape.

It needs 40 GB on the GPU, and 50 GB of memory for the pool that it starts. Other flags go to vLLM.
"""

import argparse
import dataclasses
import itertools
import os
import random
import statistics
import tempfile
import time

import kvtarn
import llama
import torch
import transformers
import vllm
from benchmark import DECODE_CONTEXT, DECODERS, LONG, SHORT, show
from vllm.utils.argparse_utils import FlexibleArgumentParser

TOKEN_BYTES = 128 << 10
OBJECT_TOKENS = 256 // llama.KV_HEADS
# While others decode, a long prompt that is cached arrives this often. Its state is 4 GiB.
ARRIVAL_S = 0.5
MOST_DECODED = 2048
DECODERS_TOKENS = DECODERS * (DECODE_CONTEXT + MOST_DECODED)


def new_prompt(length: int, seed: object) -> list[int]:
    return random.Random(str(seed)).choices(range(llama.VOCABULARY), k=length)


def randomize(model: torch.nn.Module) -> None:
    """vLLM's own random weights are so small that its answers would not depend on the state."""
    torch.manual_seed(0)
    for weights in model.parameters():
        if weights.dim() == 2:
            weights.data.normal_(std=weights.shape[1] ** -0.5)
        else:
            weights.data.fill_(1)


class Engine:
    def __init__(self, arguments: vllm.EngineArgs, cache_tokens: int) -> None:
        arguments = dataclasses.replace(arguments, kv_cache_memory_bytes=cache_tokens * TOKEN_BYTES)
        self.engine = vllm.LLMEngine.from_engine_args(arguments)
        self.engine.apply_model(randomize)
        self._names = map(str, itertools.count())

    def add(self, prompt: list[int], tokens: int = 1, **options) -> str:
        sampling = vllm.SamplingParams(temperature=0, max_tokens=tokens, ignore_eos=True, **options)
        self.engine.add_request(name := next(self._names), {"prompt_token_ids": prompt}, sampling)
        return name

    def ask(self, prompt: list[int], cached: int) -> tuple[float, dict[int, float]]:
        """The seconds to the first token, and the likeliest tokens' log-probabilities."""
        began = time.perf_counter()
        self.add(prompt, logprobs=5)
        while not (outputs := self.engine.step()):
            pass
        seconds = time.perf_counter() - began
        assert outputs[0].num_cached_tokens == cached, (
            f"{outputs[0].num_cached_tokens} tokens hit, not {cached}"
        )
        return seconds, {token: p.logprob for token, p in outputs[0].outputs[0].logprobs[0].items()}

    def forget(self) -> None:
        while not self.engine.reset_prefix_cache():
            time.sleep(0.1)

    def gaps(self, hits: list[list[int]], seconds: float) -> list[float]:
        """Between the tokens of other requests, by the clock of the engine's own process."""
        decoders = [
            self.add(new_prompt(DECODE_CONTEXT, (len(hits), n)), MOST_DECODED) for n in range(DECODERS)
        ]
        began = next_arrival = time.monotonic() + 1.5
        prompts, ends, waiting = itertools.cycle(hits), [], None
        while time.monotonic() < began + seconds or waiting:
            if hits and not waiting and time.monotonic() >= next_arrival:
                waiting, next_arrival = self.add(next(prompts)), next_arrival + ARRIVAL_S
            for output in self.engine.step():
                if output.request_id == decoders[0] and output.metrics.last_token_ts > began:
                    ends.append(output.metrics.last_token_ts)
                elif output.request_id == waiting:
                    assert output.num_cached_tokens == LONG, f"only {output.num_cached_tokens} tokens hit"
                    waiting = None
        self.engine.abort_request(decoders)
        return [b - a for a, b in itertools.pairwise(ends)]


def measure(arguments: vllm.EngineArgs, options: argparse.Namespace, pool: kvtarn.LocalPool | None):
    """Three long prompts take turns. With a pool, vLLM's cache is too small to keep one until its next."""
    how = "with kvtarn" if pool else "without kvtarn"
    engine = Engine(arguments, DECODERS_TOKENS // 2 + (LONG * 3 // 2 if pool else LONG * 5))
    times: dict[int, dict[str, list[float]]] = {SHORT: {}, LONG: {}}
    objects = 0
    for tokens, turn in itertools.product(times, range(options.repeats + 1)):
        prompt, seconds = new_prompt(tokens + 1, (tokens, turn)), {}
        seconds[f"recomputed, {how}"], _ = engine.ask(prompt, cached=0)
        objects += tokens // OBJECT_TOKENS
        until = time.monotonic() + 30
        while pool and pool.status()["objects"] < objects:
            assert time.monotonic() < until, "the prompt was not saved in full"
            time.sleep(0.1)
        seconds[f"from vLLM's own cache, {how}"], expected = engine.ask(prompt, cached=tokens)
        if pool:
            engine.forget()
            seconds["restored from the pool"], restored = engine.ask(prompt, cached=tokens)
            assert restored == expected, f"the restored state gave {restored}, not {expected}"
        for what in seconds if turn > 0 else ():
            times[tokens].setdefault(what, []).append(seconds[what])

    hits = [new_prompt(LONG + 1, (LONG, options.repeats - n)) for n in (2, 1, 0)]
    gaps = {
        f"beside long hits, {how}": engine.gaps(hits, options.seconds),
        f"alone, {how}": engine.gaps([], options.seconds),
    }
    for metric in engine.engine.get_metrics():
        if metric.name == "vllm:kvtarn_loads":
            print(f"{metric.value} loads ended as {metric.labels['outcome']}.")
    engine.engine.engine_core.shutdown()
    return times, gaps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, choices=(2, 3), default=3)
    parser.add_argument("--seconds", type=float, default=6, help="for each measurement of decoding")
    options, flags = parser.parse_known_args()
    os.environ |= {"VLLM_ALLOW_INSECURE_SERIALIZATION": "1", "VLLM_WORKER_MULTIPROC_METHOD": "spawn"}

    with tempfile.TemporaryDirectory() as model, kvtarn.local_pool(nodes=5, memory="10GiB") as pool:
        transformers.LlamaConfig(
            architectures=["LlamaForCausalLM"],
            vocab_size=llama.VOCABULARY,
            intermediate_size=llama.MLP,
            num_key_value_heads=llama.KV_HEADS,
            max_position_embeddings=2 * LONG,
            dtype="bfloat16",
        ).save_pretrained(model)
        flags = [f"--model={model}", "--load-format=dummy", "--skip-tokenizer-init", *flags]
        flags = [f"--max-model-len={LONG + 16}", "--max-num-seqs=32", "--max-num-batched-tokens=8192", *flags]
        plain = vllm.EngineArgs.from_cli_args(
            vllm.EngineArgs.add_cli_args(FlexibleArgumentParser()).parse_args(flags)
        )
        connector = vllm.config.KVTransferConfig(
            kv_connector="KvtarnConnector",
            kv_connector_module_path="kvtarn.engines.vllm",
            kv_role="kv_both",
            kv_load_failure_policy="recompute",
            kv_connector_extra_config={"address": pool.address, "revision": "random"},
        )
        times, gaps = measure(dataclasses.replace(plain, kv_transfer_config=connector), options, pool)
        plain_times, plain_gaps = measure(plain, options, None)

    print(f"\n{torch.cuda.get_device_name()}, PyTorch {torch.__version__}, vLLM {vllm.__version__}")
    for tokens in times:
        show(f"First token after {tokens} tokens", plain_times[tokens] | times[tokens])
    print("\n| Gaps between tokens, ms | Median | p99 | Longest |\n|---|--:|--:|--:|")
    for what, seconds in sorted((plain_gaps | gaps).items()):
        p99 = statistics.quantiles(seconds, n=100, method="inclusive")[-1]
        print(f"| {what} |", *(f"{1000 * s:.2f} |" for s in (statistics.median(seconds), p99, max(seconds))))


if __name__ == "__main__":
    main()
