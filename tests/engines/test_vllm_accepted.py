"""The connector accepts only what a test has compared with the same engine without it. These are the ways of
running a model, and the kinds of layer, that test_vllm_models.py leaves out."""

import contextlib
import fcntl
import json
import os
import re
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import pytest
import ray_on_cpu
import test_vllm_models
import tiny_models
import torch
import vllm
from harness import free_address
from kvtarn.engines.vllm import _reuse
from vllm_server import (
    AS_ON_A_GPU,
    ENVIRONMENT,
    Answer,
    Server,
    agree,
    connector,
    new_prompt,
    plug_in,
    running,
)

IS_OLD = vllm.__version__.startswith("0.32.")
TP2 = "--tensor-parallel-size=2"
ASYNC = "--async-scheduling"
DYNAMO = "--scheduler-cls=dynamo.vllm.instrumented_scheduler.InstrumentedScheduler"
GUESSES = {"num_speculative_tokens": 3}
NGRAM = {"method": "ngram", "prompt_lookup_min": 1, "prompt_lookup_max": 2} | GUESSES


def bit_for_bit(one: Answer, other: Answer) -> bool:
    return (one.tokens, one.logprobs) == (other.tokens, other.logprobs)


@dataclass
class Case:
    model: str
    # Of the server with the connector alone. The other has one rank, and does not speculate.
    flags: tuple[str, ...] = ()
    flags_of_both: tuple[str, ...] = ()
    draft: str | None = None  # How the server with the connector speculates with a second model.
    hit: int = 1024
    # Some of DeepSeek-V4's caches move an answer by less than `agree` allows.
    same: Callable[[Answer, Answer], bool] = agree
    flags_of_plain: tuple[str, ...] = ()


DRAWN = "--load-format=dummy"
V4 = (DRAWN, "--dtype=bfloat16", "--kv-cache-dtype=fp8", "--max-model-len=4096")
V41 = (*V4, "--no-swa-bounded-replay", "--language-model-only", "--tokenizer-mode=hf")
# Servers round alike only if their hits are as long. By itself, vLLM keeps no window from inside an answer.
WINDOWS_EXACTLY = {"same": bit_for_bit, "flags_of_plain": ("--prefix-cache-retention-interval=1024",)}
QWEN4 = (DRAWN, "--dtype=bfloat16", "--block-size=512")
CASES = {
    # The ranks hold the same head of some layers, and different heads of others.
    "heads_that_differ_by_layer": Case("mimo", (TP2,)),
    # The ranks hold the same head, and different tokens. The other server has vLLM's own attention.
    "context_parallel": Case("one_head", (TP2, "--decode-context-parallel-size=2")),
    "pipeline": Case("llama", ("--pipeline-parallel-size=2",)),
    "data_parallel": Case("llama", ("--data-parallel-size=2",)),
    "ray": Case("llama", (TP2, "--distributed-executor-backend=ray")),
    "speculation": Case("llama", (f"--speculative-config={json.dumps(NGRAM)}",)),
    "fp8_cache": Case("llama", (), ("--dtype=bfloat16", "--kv-cache-dtype=fp8")),
    "chunked_attention": Case("llama4_text"),
    # The kernel for CPUs gives the state only at the end of a step.
    "mamba": Case("granitemoehybrid", (), ("--block-size=256", "--max-num-batched-tokens=256")),
    "mamba_1": Case("jamba", (), ("--block-size=256",)),
    "lightning_attention": Case(
        "bailing", (), ("--block-size=256", "--mamba-block-size=256", *test_vllm_models.MLA[1:])
    ),
    "sparse_indexer": Case("deepseek_v32", (), test_vllm_models.MLA[1:]),
    "sparse_indexer_on_two_ranks": Case("deepseek_v32", (TP2,), test_vllm_models.MLA[1:]),
    "short_convolutions": Case("lfm2", (), ("--block-size=256", *test_vllm_models.MLA[1:])),
    "short_convolutions_on_two_ranks": Case("lfm2", (TP2,), ("--block-size=256", *test_vllm_models.MLA[1:])),
    "mistral_large_4": Case("mistral_large_4", (), (DRAWN, *test_vllm_models.MLA[1:])),
    "minimax_m3_on_two_ranks": Case("minimax_m3", (), (DRAWN, TP2)),
    "deepseek_v4": Case("deepseek_v4", (), V4, hit=3072, **WINDOWS_EXACTLY),
    "deepseek_v4_on_two_ranks": Case("deepseek_v4", (), (*V4, TP2), hit=3072, **WINDOWS_EXACTLY),
    "deepseek_v41": Case("deepseek_v41", (), V41, **WINDOWS_EXACTLY),
    "deepseek_v41_on_two_ranks": Case("deepseek_v41", (), (*V41, TP2), **WINDOWS_EXACTLY),
    "qwen4": Case("qwen4", (), QWEN4, same=bit_for_bit),
    "qwen4_on_two_ranks": Case("qwen4", (), (*QWEN4, TP2), same=bit_for_bit),
    "draft_model": Case("llama", draft="draft_model"),
    "eagle": Case("llama", draft="eagle"),
    "eagle_planned_ahead": Case("llama", (ASYNC,), draft="eagle"),
    "dynamo": Case("llama", (DYNAMO,)),
    "dynamo_planned_ahead": Case("gemma3_text", (DYNAMO, ASYNC)),
    "two_ranks_planned_ahead": Case("gemma3_text", (TP2, ASYNC)),
}
KERNELS = dict.fromkeys(["jamba", "bailing", "deepseek_v32", "mistral_large_4"], "missing_kernels")
KERNELS |= {model: f"{model}_on_cpu" for model in ("deepseek_v4", "deepseek_v41", "minimax_m3", "qwen4")}
# Those of the recurrent models, which end with the last whole block of the prompt.
HITS_WITHOUT_THE_ANSWER = dict.fromkeys(["granitemoehybrid", "jamba", "bailing", "lfm2"], 768) | {
    "qwen4": 512
}
SAVERS = {
    "one_head": lambda folder: tiny_models.save(tiny_models.build("llama", num_key_value_heads=1), folder),
    "mimo": tiny_models.save_mimo,
    "bailing": tiny_models.save_bailing,
    "deepseek_v4": tiny_models.save_deepseek_v4,
    "deepseek_v41": tiny_models.save_deepseek_v41,
    "minimax_m3": tiny_models.save_minimax_m3,
    "mistral_large_4": tiny_models.save_mistral_large_4,
    "qwen4": tiny_models.save_qwen4,
}


def settings(pool) -> dict:
    return connector(pool.address, wait_for_saves=True, staging_mib=64)


def drafting(method: str | None, model: Path) -> list[str]:
    if method is None:
        return []
    draft = tiny_models.save_eagle(model.with_name("draft")) if method == "eagle" else model
    return [f"--speculative-config={json.dumps({'method': method, 'model': str(draft)} | GUESSES)}"]


@pytest.fixture
def ray_cluster(tmp_path):
    with ray_on_cpu.cluster(tmp_path / "ray.log", devices=2) as variables:
        yield variables | plug_in("ray_on_cpu", tmp_path)


@pytest.mark.parametrize("name", CASES)
def test_a_restored_prompt_is_answered_as_without_the_connector(name, tmp_path, shared_pool, request):
    case, model = CASES[name], tmp_path / "model"
    if (name in ("speculation", "mamba") or case.draft) and not IS_OLD:
        pytest.skip("later versions cannot run this on the kernels of 0.32")
    if name == "mamba_1" and not IS_OLD:
        pytest.skip("later versions have no Mamba-1")
    if name == "context_parallel" and IS_OLD:
        pytest.skip("it is refused on 0.32")
    if name == "mistral_large_4" and IS_OLD:
        pytest.skip("0.32 lacks this model")
    if case.model in ("qwen4", "deepseek_v41") and IS_OLD:
        pytest.skip("its ring is refused on 0.32")
    if case.model == "deepseek_v4" and not torch.cpu._is_avx512_bf16_supported():
        pytest.skip("its kernels need AVX-512 with bfloat16")
    if name == "fp8_cache" and not torch.cpu._is_avx512_supported():
        pytest.skip("vLLM refuses it without AVX-512")
    if case.model in SAVERS:
        SAVERS[case.model](model)
    else:
        tiny_models.save(tiny_models.build(case.model), model)
    # Unless this is set, to anything, each replica wants a NUMA node of its own.
    variables = AS_ON_A_GPU | {"VLLM_CPU_SIM_MULTI_NUMA": "0"}
    kernels = plug_in(KERNELS[case.model], tmp_path) if case.model in KERNELS else {}
    if DYNAMO in case.flags:
        variables |= plug_in("dynamo_without_runtime", tmp_path)
        variables["PYTHONPATH"] += f":{os.environ['DYNAMO_FOLDER']}"
        variables["DYN_FORWARDPASS_METRIC_PORT"] = free_address().split(":")[1]
    elif ASYNC in case.flags:
        variables |= plug_in("async_on_cpu", tmp_path)
    if name == "context_parallel":
        variables |= plug_in("context_parallel_on_cpu", tmp_path)
    if name == "ray":
        variables |= request.getfixturevalue("ray_cluster")
    flags = ("--dtype=float32", *case.flags_of_both)
    own = (*case.flags, *drafting(case.draft, model))
    with running(
        Server(model, tmp_path / "ours.log", settings(shared_pool), *flags, *own, **variables, **kernels),
        Server(model, tmp_path / "plain.log", None, *flags, *case.flags_of_plain, **AS_ON_A_GPU, **kernels),
    ) as (ours, plain):
        if (
            name == "pipeline" and IS_OLD
        ):  # On a CPU it skips the warm-up, in which a stage makes its buffers.
            ours.post("/collective_rpc", method="execute_dummy_batch")
        for n in range(4):
            prompt = new_prompt(case.hit + 6, f"{name} {n}")
            assert agree(ours.ask(prompt), plain.ask(prompt))
            ours.forget()
            # The other server now hits in its own cache, and so rounds as a restore does.
            restored = ours.ask(prompt)
            assert restored.cached_tokens == case.hit and case.same(restored, plain.ask(prompt))
        assert ours.metric("external_prefix_cache_hits_total") == 4 * case.hit
        if case.draft:
            guessed, taken = (ours.metric(f"spec_decode_num_{x}_tokens_total") for x in ("draft", "accepted"))
            # A model that is its own draft guesses right, unless the draft's state came back wrong.
            assert guessed > 0 and (taken == guessed or case.draft != "draft_model")

        history = new_prompt(1010, f"{name} answers")
        history += ours.ask(history, max_tokens=15).tokens + new_prompt(9, "next turn")
        if name == "data_parallel":
            ours.forget()  # Which waits for both replicas to have begun their saves.
        ours.wait_for_saves()
        ours.forget()
        restored = ours.ask(history)
        assert restored.cached_tokens == HITS_WITHOUT_THE_ANSWER.get(case.model, 1024)
        # Both must go on from the same token. In bfloat16, Qwen4's choice of groups magnifies other rounding.
        plain.ask(history[:1010], max_tokens=1 if case.model == "qwen4" else 16)
        assert case.same(restored, plain.ask(history))


# The kinds of layer beside attention, each with the model in tiny_models.py on which answers are compared.
COMPARED = {
    "MAMBA1": "jamba",
    "MAMBA2": "granitemoehybrid",
    "LINEAR": "bailing",
    "GDN_ATTN": "qwen3_next",
    "MultiHeadLatentAttention": "deepseek_v2",
    "DeepseekV32IndexerCache": "deepseek_v32",
    "DeepseekV4SWACache": "deepseek_v4",
    "vllm.models.deepseek_v4.": "deepseek_v4",
    "vllm.models.deepseek_v41.": "deepseek_v41",
    "MistralIndexerCache": "mistral_large_4",
    "MiniMaxM3SparseAttention": "minimax_m3",
    "MiniMaxM3IndexerCache": "minimax_m3",
    "ShortConv": "lfm2",
    **dict.fromkeys(["Qwen4ExpQSAAttention", "Qwen4ExpPLELayer"], "qwen4"),
    **dict.fromkeys(["QSARawKeyCache", "QSACompressedKeyCache"], "qwen4"),
}


@pytest.mark.parametrize(
    "kind",
    [
        *_reuse._RECURRENT_KINDS,
        *_reuse._OTHER_CAUSAL_LAYERS,
        *_reuse._FAMILY_LAYERS,
        *_reuse._FAMILY_PACKAGES,
    ],
)
def test_each_kind_of_layer_that_is_accepted_has_been_compared(kind):
    """LINEAR is MiniMax's linear attention."""
    assert COMPARED.get(kind) in {case.model for case in (*CASES.values(), *test_vllm_models.CASES.values())}


def test_one_rank_in_the_schedulers_process_shares_with_two(tmp_path, shared_pool):
    """Such a worker writes to the configuration from which the scheduler makes the namespace."""
    folder = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    with running(
        Server(folder, tmp_path / "one.log", settings(shared_pool), "--dtype=float32", **AS_ON_A_GPU),
        Server(folder, tmp_path / "two.log", settings(shared_pool), "--dtype=float32", TP2),
    ) as (one, two):
        compare = [sys.executable, "-m", "kvtarn.engines", "diff", one.log, two.log]
        diff = subprocess.run(compare, capture_output=True, text=True).stdout
        for saver, loader in [(one, two), (two, one)]:
            computed = saver.ask(prompt := new_prompt(1030, saver.log))
            restored = loader.ask(prompt)
            assert restored.cached_tokens == 1024 and agree(restored, computed), diff


RANK = """
import json, sys, vllm
vllm.LLM(
    sys.argv[1], tensor_parallel_size=2, distributed_executor_backend="external_launcher", seed=0,
    dtype="float32", enforce_eager=True, max_model_len=2048, kv_cache_memory_bytes=64 << 20,
    kv_transfer_config=vllm.config.KVTransferConfig(**json.loads(sys.argv[2])))
"""


def test_ranks_that_each_have_a_scheduler_are_refused(tmp_path, shared_pool):
    """As under torchrun. Each would hear from the pool at its own time, and they would add up parts of
    different batches, and save that."""
    model = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    host, port = free_address().split(":")
    variables = ENVIRONMENT | AS_ON_A_GPU | {"WORLD_SIZE": "2", "MASTER_ADDR": host, "MASTER_PORT": port}
    with contextlib.ExitStack() as stack:
        # On a CPU, all such ranks give their shared memory one name, so this machine's tests take turns.
        fcntl.flock(
            stack.enter_context(open(f"/tmp/kvtarn-external-launcher.{os.getuid()}", "a")), fcntl.LOCK_EX
        )
        ranks = {}
        for n in "01":
            output = stack.enter_context((log := tmp_path / f"{n}.log").open("w"))
            ranks[log] = subprocess.Popen(
                [sys.executable, "-c", RANK, model, json.dumps(settings(shared_pool))],
                env=os.environ | variables | {"RANK": n, "LOCAL_RANK": n},
                stdout=output,
                stderr=output,
            )
            stack.callback(ranks[log].kill)
        for log, rank in ranks.items():
            assert rank.wait(timeout=600) != 0
            assert "ValueError: kvtarn cannot run under external_launcher" in log.read_text()


@pytest.mark.skipif(IS_OLD, reason="its ring is refused on 0.32")
@pytest.mark.parametrize("name", ["qwen4", "deepseek_v41"])
def test_each_group_that_is_stored_beside_a_ring_decides_the_answer(name, tmp_path, shared_pool):
    """Or the comparison above would prove nothing of it."""
    model, prompt = SAVERS[name](tmp_path / "model"), new_prompt(1030, name)
    (damage := tmp_path / "damage").write_text("")
    damaging = connector(shared_pool.address, "damaging_connector", wait_for_saves=True, staging_mib=64)
    variables = AS_ON_A_GPU | plug_in(KERNELS[name], tmp_path) | {"DAMAGED_GROUP": str(damage)}
    with running(Server(model, tmp_path / "log", damaging, *CASES[name].flags_of_both, **variables)) as (
        server,
    ):

        def restored(damaged_group: str, salt: str) -> Answer:
            damage.write_text(damaged_group)
            server.ask(prompt, cache_salt=salt)
            server.forget()
            return server.ask(prompt, cache_salt=salt)

        sound, groups = restored("", "sound"), re.findall(r"stage0.group(\d+).shards", server.log.read_text())
        assert sound.cached_tokens == 1024 and restored("", "again") == sound and len(groups) >= 2
        for group in groups:
            assert not agree(restored(group, group), sound), group


@pytest.mark.skipif(IS_OLD, reason="its ring is refused on 0.32")
def test_deepseek_v41_is_told_which_flag_it_lacks(tmp_path, shared_pool):
    model = tiny_models.save_deepseek_v41(tmp_path / "model")
    flags = (flag for flag in V41 if flag != "--no-swa-bounded-replay")
    variables = AS_ON_A_GPU | plug_in(KERNELS["deepseek_v41"], tmp_path)
    with Server(model, tmp_path / "log", settings(shared_pool), *flags, **variables) as server:
        assert not server.starts()
    assert "only approximates after a hit. Add --no-swa-bounded-replay" in server.log.read_text()
