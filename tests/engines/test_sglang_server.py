"""SGLang's real server, on a CPU. Its answers are compared with those of one that has no HiCache."""

import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
import tiny_models
from harness import Pool, all_paused, all_stopped, free_address, wait_until
from vllm_server import Answer, agree, new_prompt

PAGE = 64


class Server(contextlib.AbstractContextManager):
    def __init__(
        self,
        model: Path,
        log: Path,
        pool,
        *flags: str,
        ranks: int = 1,
        patience_s: float = 4,
        module: str = "kvtarn.engines.sglang",
    ) -> None:
        host, port = free_address().split(":")
        self.url, self.log = f"http://{host}:{port}", log
        command = [sys.executable, Path(__file__).with_name("sglang_on_cpu.py"), f"--model-path={model}"]
        command += [f"--host={host}", f"--port={port}", "--device=cpu", "--attention-backend=torch_native"]
        command += ["--dtype=float32", "--max-total-tokens=4096", f"--page-size={PAGE}"]
        command += ["--chunked-prefill-size=512", "--disable-overlap-schedule", "--sleep-on-idle"]
        command += ["--max-running-requests=4", f"--tp-size={ranks}", *flags]
        if pool is not None:
            ours = {"address": pool.address, "revision": "test"}
            ours |= {"timeout": patience_s, "lookup_timeout": patience_s / 2}
            extra = {"backend_name": "kvtarn", "module_path": module, "kvtarn": ours}
            extra |= {
                "class_name": "KvtarnStorage",
                "interface_v1": 1,
                "hicache_storage_pass_prefix_keys": True,
            }
            command += ["--enable-hierarchical-cache", "--hicache-io-backend=direct"]
            command += ["--hicache-mem-layout=page_first_direct", "--hicache-storage-backend=dynamic"]
            command += [f"--hicache-storage-backend-extra-config={json.dumps(extra)}"]
            command += ["--hicache-storage-prefetch-policy=wait_complete"]
        variables = os.environ | {
            "OMP_NUM_THREADS": "1",
            "GLOO_SOCKET_IFNAME": "lo",
            "SGLANG_HOST_IP": "127.0.0.1",
            # Or each rank wants a NUMA node of its own.
            "SGLANG_CPU_OMP_THREADS_BIND": "|".join([",".join(map(str, os.sched_getaffinity(0)))] * ranks),
            "TORCHDYNAMO_DISABLE": "1",
        }
        variables["SGLANG_MAMBA_CONV_DTYPE"] = "float32"  # Or it rounds that state to bfloat16 at each step.
        with log.open("w") as output:
            self.process = subprocess.Popen(
                command, env=variables, stdout=output, stderr=output, start_new_session=True
            )

    def __exit__(self, *exception) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def is_up(self) -> bool:
        assert self.process.poll() is None, self.log.read_text()[-6000:]
        return "ready to roll" in self.log.read_text()

    def ask(self, prompt: list[int], **options) -> Answer:
        sampling = {"temperature": 0, "max_new_tokens": 6, "ignore_eos": True}
        request = {"input_ids": prompt, "sampling_params": sampling, "return_logprob": True, **options}
        reply = requests.post(f"{self.url}/generate", json=request, timeout=300)
        assert reply.ok, self.log.read_text()[-6000:]
        facts = reply.json()["meta_info"]
        logprobs, tokens, _ = map(list, zip(*facts["output_token_logprobs"], strict=True))
        return Answer(tokens, logprobs, facts["cached_tokens"])

    def forget(self) -> None:
        """Empties its own caches, which it refuses while it saves."""
        wait_until(lambda: requests.post(f"{self.url}/flush_cache").ok, "its caches are empty", timeout=300)


# On a CPU, SGLang has latent attention only with this kind of RoPE.
YARN = {"rope_type": "yarn", "factor": 1.0, "original_max_position_embeddings": 4096}
# One for each kind of host pool: full attention, a window, latent attention, its indexer, and a state.
MODELS = {
    "llama": {},
    "gemma3_text": {},
    "deepseek_v2": {"rope_parameters": YARN, "moe_layer_freq": 1},
    "deepseek_v32": {"rope_parameters": YARN, "moe_layer_freq": 1},
    "qwen3_next": {"mlp_only_layers": []},
}


@pytest.mark.parametrize("kind", MODELS)
def test_a_second_server_restores_and_answers_as_one_without_the_pool(kind, tmp_path, make_pool):
    """The first starts before its pool, and lastly goes on through two outages."""
    pool = make_pool(meta=1, nodes=2)
    model = tiny_models.save(tiny_models.build(kind, **MODELS[kind]), tmp_path / "model")
    # On a CPU it keeps a recurrent state only with pages of one token.
    flags = ["--page-size=1", "--max-mamba-cache-size=32"] if kind == "qwen3_next" else []
    # transformers leaves this out, and SGLang wants it.
    config = json.loads((model / "config.json").read_text()) | {"full_attention_interval": 4}
    (model / "config.json").write_text(json.dumps(config))
    with contextlib.ExitStack() as stack:
        with all_stopped(pool):
            first, second, plain = servers = [
                stack.enter_context(Server(model, tmp_path / f"{n}.log", used, *flags))
                for n, used in enumerate([pool, pool, None])
            ]
            wait_until(lambda: all(server.is_up() for server in servers), "SGLang is up", timeout=600)
            assert agree(first.ask(prompt := new_prompt(1030, "no pool")), plain.ask(prompt))

        seeds = itertools.count()

        def restores() -> bool:
            """Whether a conversation's next turn hits. Whatever does, the answers must be right."""
            prompt = new_prompt(1030, next(seeds))
            assert agree(reply := first.ask(prompt), plain.ask(prompt))
            expected = plain.ask(prompt := prompt + reply.tokens + new_prompt(9, "the next turn"))
            first.ask(new_prompt(9, "gives the save some time"))
            assert agree(answer := second.ask(prompt), expected)
            return answer.cached_tokens >= 1024

        for _ in range(4):
            wait_until(restores, "a whole prompt is restored", timeout=120)
        explained = (
            r"kvtarn: request (\S+): \d+ of \d+ pages in the pool.*request \1: \d+ pages; load "
            r"[^\n]*(near|memory) [\d.]+ ms for [\d.]+ MB"
        )
        assert re.search(explained, second.log.read_text(), re.DOTALL)
        for outage in (all_paused, all_stopped):
            with outage(pool):
                assert not restores()
            wait_until(restores, "the servers share state again", timeout=120)


@pytest.mark.parametrize("kind", ["llama", "gemma3_text"])
def test_pages_that_the_pool_did_not_take_are_saved_with_a_later_turn(kind, tmp_path, make_pool):
    pool, model = make_pool(meta=1, nodes=2), tiny_models.save(tiny_models.build(kind), tmp_path / "model")
    with Server(model, tmp_path / "log", pool) as server:
        wait_until(server.is_up, "SGLang is up", timeout=600)
        with all_stopped(pool):
            server.ask(prompt := new_prompt(300, "first turn"))
            wait_until(lambda: "wrote 0 of 256 tokens" in server.log.read_text(), "the save has failed")

        def saves_again() -> bool:
            server.ask(new_prompt(PAGE + 1, next(seeds)))
            return pool.status()["objects"] > 0

        seeds = itertools.count()
        wait_until(saves_again, "it has found the pool again", timeout=120)
        for turn in range(4):
            server.ask(prompt := prompt + new_prompt(4 * PAGE, f"turn {turn}"))
        server.forget()
        restored = server.ask(prompt)
        assert restored.cached_tokens >= 1024 and agree(
            restored, server.ask(prompt, cache_salt="computed afresh")
        )


def test_a_save_in_which_only_the_indexers_pages_failed_is_repeated(
    tmp_path: Path, shared_pool: Pool
) -> None:
    model = tiny_models.save(tiny_models.build("deepseek_v32", **MODELS["deepseek_v32"]), tmp_path / "model")
    with Server(model, tmp_path / "log", shared_pool, patience_s=60, module="faulty_sglang") as server:
        wait_until(server.is_up, "SGLang is up", timeout=600)
        server.forget()
        before = shared_pool.status()["objects"]
        (tmp_path / "refuse").touch()
        server.ask(prompt := new_prompt(300, "first turn"))
        wait_until(lambda: shared_pool.status()["objects"] >= before + 4, "the main pool's pages are saved")
        (tmp_path / "refuse").unlink()
        for turn in range(4):
            server.ask(prompt := prompt + new_prompt(4 * PAGE, f"turn {turn}"))
        server.forget()
        restored = server.ask(prompt)
        assert restored.cached_tokens >= 1024
        assert agree(restored, server.ask(prompt, cache_salt="computed afresh"))


@pytest.mark.parametrize(("kind", "ranks"), [("llama", 1), ("gemma3_text", 2), ("deepseek_v32", 2)])
def test_more_hits_at_once_than_host_memory_holds_are_all_restored(
    kind: str, ranks: int, tmp_path: Path, shared_pool: Pool
) -> None:
    model = tiny_models.save(tiny_models.build(kind, **MODELS[kind]), tmp_path / "model")
    with Server(model, tmp_path / "log", shared_pool, ranks=ranks, patience_s=60) as server:
        wait_until(server.is_up, "SGLang is up", timeout=600)
        prompts, computed = [new_prompt(2060, f"{kind} {n}") for n in range(8)], []
        for prompt in prompts:
            computed.append(server.ask(prompt))
            server.forget()
        with ThreadPoolExecutor(len(prompts)) as threads:
            restored = list(threads.map(server.ask, prompts))
        assert [answer.cached_tokens for answer in restored] == [2048] * len(prompts)
        assert all(map(agree, restored, computed))


def restores_in_the_end(server: Server, prompt: list[int], tokens: int) -> None:
    """It refuses to empty its caches while it saves, so whatever it will offer has been by then."""
    server.forget()
    restored = server.ask(prompt)
    assert restored.cached_tokens == tokens
    assert agree(restored, server.ask(prompt, cache_salt="computed afresh"))


@pytest.mark.parametrize(("kind", "ranks"), [("llama", 1), ("llama", 2), ("deepseek_v32", 2)])
def test_the_very_next_turn_makes_up_for_pages_that_were_refused_or_evicted(
    kind: str, ranks: int, tmp_path: Path, shared_pool: Pool
) -> None:
    model = tiny_models.save(tiny_models.build(kind, **MODELS[kind]), tmp_path / "model")
    options = {"ranks": ranks, "patience_s": 60, "module": "losing_sglang"}
    with Server(model, tmp_path / "log", shared_pool, **options) as server:
        wait_until(server.is_up, "SGLang is up", timeout=600)
        for fault in ("refuse", "evict"):
            server.forget()
            (tmp_path / fault).touch()
            server.ask(prompt := new_prompt(300, f"{kind} {ranks} {fault}"))
            wait_until(lambda fault=fault: not (tmp_path / fault).exists(), "the first turn has lost pages")
            server.ask(prompt := prompt + new_prompt(4 * PAGE, "second turn"))
            restores_in_the_end(server, prompt, 8 * PAGE)


def test_a_short_prompt_does_not_wait_for_the_restores_of_others(tmp_path: Path, shared_pool: Pool) -> None:
    model = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    options = {"patience_s": 60, "module": "losing_sglang"}
    with (
        ThreadPoolExecutor(4) as threads,
        Server(model, tmp_path / "log", shared_pool, **options) as server,
    ):
        wait_until(server.is_up, "SGLang is up", timeout=600)
        prompts = [new_prompt(2060, f"stalled {n}") for n in range(3)]
        for prompt in prompts:
            server.ask(prompt)
            server.forget()
        (tmp_path / "stall").touch()
        long = [threads.submit(server.ask, prompt) for prompt in prompts]
        wait_until((tmp_path / "stalled").exists, "a restore has begun")
        assert threads.submit(server.ask, [5, 6, 7]).result(timeout=60).tokens
        (tmp_path / "stall").unlink()
        assert [one.result().cached_tokens for one in long] == [2048] * len(prompts)
