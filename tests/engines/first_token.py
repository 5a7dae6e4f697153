"""Times the first token in real vLLM on a CPU, with a small Llama, behind a shaped link.

It shapes the loopback device, so `./dev test engines first-token` runs it in a network namespace of its own.
"""

import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import kvtarn
import restore_prefix as example
import tiny_models
from stepped_engine import FirstToken, SteppedEngine
from vllm_server import connector, new_prompt

SHORT, MEDIUM, LONG = 1025, 4097, 8193
REPEATS = 7
SIZES = {
    "max_model_len": 8448,
    "max_num_batched_tokens": 8448,
    "kv_cache_memory_bytes": 1 << 30,
    "threads": 4,
}


def shape_link(mbit_s: int) -> None:
    shaping = f"tbf rate {mbit_s}mbit burst 256kb latency 20ms"
    subprocess.run(f"tc qdisc replace dev lo root {shaping}".split(), check=True)


def report(what: str, answers: list[FirstToken]) -> None:
    times = [1000 * answer.seconds for answer in answers]
    figures = (f"{pick(times):.0f} |" for pick in (statistics.median, min, max))
    print(
        f"| {what} |", *figures, f"{sum(answer.cached_tokens > 0 for answer in answers)} of {len(answers)} |"
    )


def main(model: Path, address: str) -> None:
    prompts = {
        length: [new_prompt(length, (length, n)) for n in range(REPEATS)] for length in (SHORT, MEDIUM, LONG)
    }
    with SteppedEngine(model, connector(address, wait_for_saves=True), **SIZES) as engine:
        expected = {tuple(prompt): engine.ask(prompt).token for some in prompts.values() for prompt in some}

    def consumer(**settings) -> SteppedEngine:
        return SteppedEngine(
            model, connector(address, timeout=30, **settings) | {"kv_role": "kv_consumer"}, **SIZES
        )

    def finish(name: str, prompt: list[int]) -> FirstToken:
        answer = engine.finish(name)
        assert answer.token == expected[tuple(prompt)]
        return answer

    shape_link(2000)
    with consumer() as engine:
        engine.ask(prompts[SHORT][0])
        steps = [engine.ask(new_prompt(300, ("miss", n))).steps for n in range(200)]
        alone, behind = [], []
        for short, long in zip(prompts[SHORT], prompts[LONG], strict=True):
            engine.forget()
            alone.append(finish(engine.add(short), short))
            engine.forget()
            first, until = engine.add(long), time.perf_counter() + 0.1
            while time.perf_counter() < until:
                engine.step()
            behind.append(finish(engine.add(short), short))
            finish(first, long)

    shape_link(50)
    with consumer(always_load=False) as engine:
        recomputed, slow = [], []
        engine.ask(new_prompt(MEDIUM, "warm"))
        for n, prompt in enumerate(prompts[MEDIUM]):
            recomputed.append(engine.ask(new_prompt(MEDIUM, ("miss", n))))
            slow.append(finish(engine.add(prompt), prompt))

    print(f"\n{steps.count(1)} of {len(steps)} misses had their first token in one step.\n")
    print("| First token, ms | Median | Least | Most | Restored, wholly or in part |\n|---|--:|--:|--:|--:|")
    report(f"2 Gbit/s: a hit of {SHORT} tokens, alone", alone)
    report(f"2 Gbit/s: the same, behind a hit of {LONG}", behind)
    report(f"50 Mbit/s: a miss of {MEDIUM} tokens", recomputed)
    report("50 Mbit/s: the first hit, before anything is known of the link", slow[:1])
    report("50 Mbit/s: later hits", slow[1:])
    # A prompt is computed in one step. So this compares each hit with itself, however the load varies.
    ratios = (f"{answer.seconds / answer.last_step_s:.3f}" for answer in slow)
    print("\nAt 50 Mbit/s, each hit's time over that of the step that recomputed it:", *ratios)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, kvtarn.local_pool(nodes=5, memory="1GiB") as pool:
        main(tiny_models.save(example.small_llama(), Path(folder)), pool.address)
