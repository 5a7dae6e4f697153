"""The connector accepts only what a test has compared with the same engine without it. These are the ways of
running a model, and the kinds of layer, that test_vllm_models.py leaves out."""

import contextlib
import json
import os
import subprocess
import sys
from dataclasses import dataclass
from unittest import mock

import pytest
import test_vllm_models
import tiny_models
import vllm
from harness import free_address
from kvtarn.engines.vllm import _reuse
from kvtarn.engines.vllm._settings import check_supported
from vllm_server import AS_ON_A_GPU, ENVIRONMENT, Server, agree, connector, new_prompt, running

IS_OLD = vllm.__version__.startswith("0.32.")
TP2 = "--tensor-parallel-size=2"
NGRAM = {"method": "ngram", "num_speculative_tokens": 3, "prompt_lookup_min": 1, "prompt_lookup_max": 2}


@dataclass
class Case:
    model: str
    # Of the server with the connector alone. The other has one rank, and does not speculate.
    flags: tuple[str, ...] = ()
    flags_of_both: tuple[str, ...] = ()


CASES = {
    # The ranks hold the same head of some layers, and different heads of others.
    "heads_that_differ_by_layer": Case("mimo", (TP2,)),
    "pipeline": Case("llama", ("--pipeline-parallel-size=2",)),
    "data_parallel": Case("llama", ("--data-parallel-size=2",)),
    "speculation": Case("llama", (f"--speculative-config={json.dumps(NGRAM)}",)),
    "fp8_cache": Case("llama", (), ("--dtype=bfloat16", "--kv-cache-dtype=fp8")),
    "chunked_attention": Case("llama4_text"),
    # The kernel for CPUs gives the state only at the end of a step.
    "mamba": Case("granitemoehybrid", (), ("--block-size=256", "--max-num-batched-tokens=256")),
}


def settings(pool) -> dict:
    return connector(pool.address, wait_for_saves=True, staging_mib=64)


@pytest.mark.parametrize("name", CASES)
def test_a_restored_prompt_is_answered_as_without_the_connector(name, tmp_path, shared_pool):
    case, model = CASES[name], tmp_path / "model"
    if name in ("speculation", "mamba") and not IS_OLD:
        pytest.skip("later versions cannot run this on the kernels of 0.32")
    if case.model == "mimo":
        tiny_models.save_mimo(model)
    else:
        tiny_models.save(tiny_models.build(case.model), model)
    # Unless this is set, to anything, each replica wants a NUMA node of its own.
    variables = AS_ON_A_GPU | {"VLLM_CPU_SIM_MULTI_NUMA": "0"}
    flags = ("--dtype=float32", *case.flags_of_both)
    with running(
        Server(model, tmp_path / "ours.log", settings(shared_pool), *flags, *case.flags, **variables),
        Server(model, tmp_path / "plain.log", None, *flags, **AS_ON_A_GPU),
    ) as (ours, plain):
        if (
            name == "pipeline" and IS_OLD
        ):  # On a CPU it skips the warm-up, in which a stage makes its buffers.
            ours.post("/collective_rpc", method="execute_dummy_batch")
        for n in range(4):
            prompt = new_prompt(1030, f"{name} {n}")
            assert agree(ours.ask(prompt), plain.ask(prompt))
            ours.forget()
            # The other server now hits in its own cache, and so rounds as a restore does.
            restored = ours.ask(prompt)
            assert restored.cached_tokens == 1024 and agree(restored, plain.ask(prompt))
        assert ours.metric("external_prefix_cache_hits_total") == 4 * 1024


# The kinds of layer beside attention, each with the model in tiny_models.py on which answers are compared.
COMPARED = {"MAMBA2": "granitemoehybrid", "GDN_ATTN": "qwen3_next", "MultiHeadLatentAttention": "deepseek_v2"}
NOT_COMPARED = pytest.mark.xfail(raises=AssertionError, strict=True, reason="accepted, and never run")


@pytest.mark.parametrize(
    "kind",
    [
        pytest.param(
            kind, marks=[NOT_COMPARED] if kind in ("MAMBA1", "LINEAR", "DeepseekV32IndexerCache") else []
        )
        for kind in (*_reuse._RECURRENT_KINDS, *_reuse._OTHER_CAUSAL_LAYERS)
    ],
)
def test_each_kind_of_layer_that_is_accepted_has_been_compared(kind):
    """LINEAR is MiniMax's linear attention."""
    assert COMPARED.get(kind) in {case.model for case in (*CASES.values(), *test_vllm_models.CASES.values())}


@NOT_COMPARED
def test_a_draft_model_is_refused_or_has_been_compared(tmp_path):
    model = str(tiny_models.save(tiny_models.build("llama"), tmp_path / "model"))
    draft = {"method": "draft_model", "model": model, "num_speculative_tokens": 3}
    transfer = vllm.config.KVTransferConfig(**connector("127.0.0.1:1"))
    arguments = vllm.EngineArgs(
        model=model, max_model_len=2048, enforce_eager=True, kv_transfer_config=transfer
    )
    with mock.patch.dict(os.environ):  # vLLM sets variables as it goes.
        config = arguments.create_engine_config()
        config.speculative_config = vllm.config.SpeculativeConfig(
            **draft, target_model_config=config.model_config, target_parallel_config=config.parallel_config
        )
    try:
        _reuse.check_model(config, [])
        check_supported(config, [])
    except ValueError:
        return
    assert any("draft_model" in flag for case in CASES.values() for flag in case.flags)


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
