"""The rest of what docs/using/vllm.md says is refused or kept apart, on vLLM's own configurations,
requests and layers. Most cannot be served on a CPU."""

import contextlib
import dataclasses
import os
from types import SimpleNamespace
from unittest import mock

import pytest
import tiny_models
import torch
import transformers
import vllm
from kvtarn.engines._parts import Group, Keeps
from kvtarn.engines.vllm import KvtarnConnector
from kvtarn.engines.vllm._reuse import check_layers, check_recurrent_blocks
from kvtarn.engines.vllm._settings import VllmSettings, check_supported, namespace
from kvtarn.engines.vllm._shards import Shards, heads_of_layers, shards_of
from kvtarn.engines.vllm._worker import watched_steps
from stepped_engine import SteppedEngine
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.model_executor.layers import attention
from vllm.model_executor.layers.mamba.short_conv import ShortConv
from vllm.v1 import kv_cache_interface
from vllm.v1.core import single_type_kv_cache_manager
from vllm.v1.engine import EngineCoreRequest
from vllm.v1.request import Request
from vllm.v1.worker.worker_base import WorkerBase
from vllm_server import CHUNK, connector, new_prompt

DYNAMO = "dynamo.vllm.instrumented_scheduler.InstrumentedScheduler"
POOLING = {"runner": "pooling", "convert": "embed"}


@pytest.fixture(scope="module")
def llama(tmp_path_factory):
    return tiny_models.save(tiny_models.build("llama"), tmp_path_factory.mktemp("model"))


@pytest.fixture(scope="module")
def running_engine(llama, shared_pool):
    with SteppedEngine(llama, connector(shared_pool.address)) as made:
        yield made


def configured(model, settings: dict | None = None, role="kv_both", **options) -> vllm.config.VllmConfig:
    transfer = vllm.config.KVTransferConfig(**connector("127.0.0.1:1", **settings or {}) | {"kv_role": role})
    options = {"max_model_len": 2048, "enforce_eager": True} | options
    with mock.patch.dict(os.environ):  # vLLM sets variables as it goes.
        return vllm.EngineArgs(
            model=str(model), kv_transfer_config=transfer, **options
        ).create_engine_config()


def start(engine, config, groups=None, role=KVConnectorRole.SCHEDULER) -> KvtarnConnector:
    cache = engine.scheduler.kv_cache_config
    return KvtarnConnector(
        config, role, cache if groups is None else dataclasses.replace(cache, kv_cache_groups=groups)
    )


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({"prefix_caching_hash_algo": "xxhash"}, "use --prefix-caching-hash-algo sha256"),
        ({"hf_overrides": {"is_causal": False}}, "not causal"),
        ({"attention_config": {"use_non_causal": True}}, "not causal"),
        ({"weight_transfer_config": {"backend": "sharded_rdt"}}, "weight transfer"),
        ({"worker_extension_cls": "trainer.Extension"}, "a worker extension"),
        ({"worker_cls": "trainer.Worker"}, "with the worker trainer.Worker"),
        ({"scheduler_cls": "vllm.v1.core.sched.async_scheduler.AsyncScheduler"}, "with a scheduler other"),
        (
            {"scheduler_cls": DYNAMO, "additional_config": {"benchmark": {"mode": "agg"}}},
            "Dynamo's benchmark",
        ),
        (POOLING | {"pooler_config": {"seq_pooling_type": "CLS"}}, "pools the outputs"),
        (POOLING | {"pooler_config": {"tok_pooling_type": "STEP"}}, "pools the outputs"),
        (
            POOLING | {"pooler_config": {"seq_pooling_type": "MEAN"}, "enable_prefix_caching": True},
            "pools the outputs",
        ),
        (POOLING | {"enable_prefix_caching": False}, "add --enable-prefix-caching"),
    ],
    ids=str,
)
def test_an_unsafe_option_is_refused(running_engine, llama, options, reason):
    if "pooler_config" in options:
        options = options | {"pooler_config": vllm.config.PoolerConfig(**options["pooler_config"])}
    config = configured(llama, **options)
    with pytest.raises(ValueError, match=f"kvtarn.*{reason}"):
        start(running_engine, config)


@pytest.mark.parametrize(
    ("section", "name", "value", "reason"),
    [
        ("parallel_config", "prefill_context_parallel_size", 2, "context parallelism"),
        ("parallel_config", "distributed_executor_backend", "trainer.Executor", "with the executor trainer"),
        ("parallel_config", "enable_elastic_ep", True, "elastic expert parallelism"),
        ("parallel_config", "enable_fault_tolerance", True, "fault tolerance"),
        ("aux_output_config", "enable_return_routed_experts", True, "each token's experts"),
        (None, "diffusion_config", SimpleNamespace(), "not causal"),
    ],
)
def test_a_setting_that_this_model_could_not_have_on_a_cpu_is_refused(
    running_engine, llama, section, name, value, reason
):
    start(running_engine, config := configured(llama))
    setattr(getattr(config, section) if section else config, name, value)
    with pytest.raises(ValueError, match=f"kvtarn.*{reason}"):
        start(running_engine, config)


def test_a_gpu_is_refused_recurrent_blocks_that_span_several_hashes(monkeypatch):
    check_recurrent_blocks([512], hash_tokens=16)
    monkeypatch.setattr(vllm.platforms.current_platform, "is_cpu", lambda: False)
    check_recurrent_blocks([512], hash_tokens=512)
    with pytest.raises(ValueError, match="kvtarn.*--prefix-match-unit"):
        check_recurrent_blocks([512], hash_tokens=16)


def test_a_server_that_prunes_videos_is_refused(running_engine, llama):
    config = configured(llama)
    config.model_config.multimodal_config = vllm.config.MultiModalConfig(video_pruning_rate=0.5)
    with pytest.raises(ValueError, match="kvtarn.*prunes videos"):
        start(running_engine, config)


def test_with_recurrent_layers_only_a_server_that_does_not_save_may_schedule_by_priority(llama):
    config, groups = (
        configured(llama, scheduling_policy="priority", block_size=128),
        [Group(Keeps.STATE, 128, {})],
    )
    config.cache_config.mamba_cache_mode = "align"
    with pytest.raises(ValueError, match="kvtarn.*schedules by priority"):
        check_supported(config, groups)
    config.kv_transfer_config.kv_role = "kv_consumer"
    check_supported(config, groups)


@pytest.mark.skipif(not vllm.__version__.startswith("0.32."), reason="later versions have no such runner")
def test_on_the_first_runner_only_a_pipeline_that_does_not_save_may_speculate(llama, monkeypatch):
    config, groups = configured(llama, pipeline_parallel_size=2), [Group(Keeps.ALL, 128, {})]
    monkeypatch.setattr(vllm.envs, "VLLM_USE_V2_MODEL_RUNNER", False)
    check_supported(config, groups)
    config.speculative_config = SimpleNamespace(method="ngram")
    with pytest.raises(ValueError, match="kvtarn.*a pipeline that speculates"):
        check_supported(config, groups)
    config.kv_transfer_config.kv_role = "kv_consumer"
    check_supported(config, groups)


@pytest.mark.skipif(not vllm.__version__.startswith("0.32."), reason="later versions have no such executor")
def test_rays_compiled_graphs_are_refused(running_engine, llama, monkeypatch):
    config = configured(llama)
    config.parallel_config.distributed_executor_backend = "ray"
    monkeypatch.setattr(vllm.envs, "VLLM_USE_RAY_V2_EXECUTOR_BACKEND", False)
    with pytest.raises(ValueError, match="kvtarn.*Ray's compiled graphs"):
        start(running_engine, config)


def test_a_worker_extension_can_be_vouched_for(running_engine, llama):
    vouched = {"harmless": ["parallel_config.worker_extension_cls"]}
    start(running_engine, configured(llama, vouched, worker_extension_cls="profiler.Extension"))


def test_a_model_with_an_encoder_is_refused(running_engine, tmp_path):
    transformers.WhisperConfig(architectures=["WhisperForConditionalGeneration"]).save_pretrained(tmp_path)
    config = configured(tmp_path, max_model_len=448, skip_tokenizer_init=True)
    with pytest.raises(ValueError, match="kvtarn.*has an encoder"):
        start(running_engine, config)


@pytest.mark.parametrize("architecture", ["GptOssForCausalLM", "FromAPlugIn"])
def test_without_prefix_caching_a_model_that_may_have_turned_it_off_is_refused(
    running_engine, llama, architecture
):
    start(running_engine, config := configured(llama, enable_prefix_caching=False))
    config.model_config._architecture = architecture
    with pytest.raises(ValueError, match="kvtarn: add --enable-prefix-caching"):
        start(running_engine, config)


def test_a_check_whose_attribute_is_gone_stops_the_server(running_engine, llama):
    config = configured(llama)
    config.attention_config = SimpleNamespace()
    with pytest.raises(AttributeError, match="use_non_causal"):
        start(running_engine, config)


@pytest.mark.parametrize("kind", ["CrossAttention", "SinkFullAttention", "CircularBuffer", "RSWA"])
def test_layers_that_keep_their_state_in_another_way_are_refused(running_engine, llama, kind):
    (group,) = running_engine.scheduler.kv_cache_config.kv_cache_groups
    if hasattr(group, "manager_config"):
        if kind == "CircularBuffer":
            pytest.skip("later versions judge a ring by its layer")
        manager = getattr(single_type_kv_cache_manager, f"{kind}Manager")
        group = SimpleNamespace(
            manager_config=None, manager_cls=manager, kv_cache_specs=group.kv_cache_specs, block_size=128
        )
    else:
        spec = object.__new__(getattr(kv_cache_interface, f"{kind}Spec"))
        vars(spec).update(vars(group.kv_cache_spec))
        group = dataclasses.replace(group, kv_cache_spec=spec)
    with pytest.raises(ValueError, match=f"cannot store this model's state in full: .*{kind}"):
        start(running_engine, configured(llama), [group])


def test_context_parallelism_is_refused_beside_other_groups_and_on_the_older_version(running_engine, llama):
    config, groups = configured(llama), running_engine.scheduler.kv_cache_config.kv_cache_groups
    config.parallel_config.decode_context_parallel_size = 2
    with pytest.raises(ValueError, match="kvtarn.*Leave out --decode-context-parallel-size"):
        start(running_engine, config, groups if vllm.__version__.startswith("0.32.") else groups * 2)


def register(engine, device: str = "cpu") -> None:
    config = engine.scheduler.vllm_config
    layers = config.compilation_config.static_forward_context
    caches = {name: layer.kv_cache.to(device) for name, layer in layers.items()}
    with vllm.config.set_current_vllm_config(config):
        start(engine, config, role=KVConnectorRole.WORKER).register_kv_caches(caches)


def test_a_cache_on_another_kind_of_device_is_refused(running_engine):
    with pytest.raises(ValueError, match="its cache on a device of type meta"):
        register(running_engine, "meta")


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("__class__", attention.PrefillPrefixLMAttention),
        ("__class__", type("Novel", (attention.Attention,), {})),
        ("__class__", type("NoAttention", (torch.nn.Module,), {})),
        ("__class__", type("Attention", (attention.Attention,), {"__module__": "a_plug_in"})),
        ("attn_type", "encoder_only"),
    ],
)
def test_a_layer_that_is_not_known_to_be_causal_is_refused_whatever_its_spec_says(
    running_engine, name, value
):
    register(running_engine)
    *_, layer = running_engine.scheduler.vllm_config.compilation_config.static_forward_context.values()
    usual = getattr(layer, name)
    setattr(layer, name, value)
    try:
        with pytest.raises(ValueError, match="kvtarn.*not causal"):
            register(running_engine)
    finally:
        setattr(layer, name, usual)


def test_a_kind_of_recurrent_layer_that_no_test_serves_is_refused():
    """Other layers than LFM2's say that they are short convolutions."""
    other = type("Other", (ShortConv,), {"__module__": "vllm.models.other"})
    with pytest.raises(ValueError, match="kvtarn.*have not been tested: a Other"):
        check_layers([object.__new__(other)])


def test_a_family_that_was_compared_only_with_this_connector_is_refused_behind_lmcache():
    check_layers([object.__new__(ShortConv)])
    with pytest.raises(ValueError, match="kvtarn.*behind LMCache. Use kvtarn's own connector"):
        check_layers([object.__new__(ShortConv)], behind_lmcache=True)


@pytest.mark.parametrize(
    ("module", "kind"), [("step5", "Step5CSATailRing"), ("glm5next", "Glm5NextTailCache")]
)
def test_a_ring_whose_model_has_not_been_compared_is_refused(module, kind):
    ring = type(kind, (), {"__module__": f"vllm.models.{module}"})
    with pytest.raises(ValueError, match=f"kvtarn.*not been tested: a {kind}"):
        check_layers([ring()])


def test_a_later_family_with_the_names_of_deepseek_v4_is_refused():
    later = type("DeepseekV4Attention", (), {"__module__": "vllm.models.deepseek_v42.attention"})
    with pytest.raises(ValueError, match="kvtarn.*not been tested: a DeepseekV4Attention. See the table"):
        check_layers([later()])


def test_ranks_share_no_keys_for_a_layer_whose_heads_cannot_be_told(running_engine):
    """No worker is among the callers here, so there is no model in which to find the layers' projections."""
    layers = running_engine.scheduler.vllm_config.compilation_config.static_forward_context
    (group,) = running_engine.scheduler.connector._groups
    on_one, on_two = (heads_of_layers(layers, ranks) for ranks in (1, 2))
    assert shards_of(group.specs, on_one, 8, rank=0, ranks=1) == Shards(range(2), 2, by_head=True)
    assert shards_of(group.specs, on_two, 8, rank=1, ranks=2) == Shards(range(1, 2), 2, by_head=False)


@pytest.mark.parametrize("replicas", [1, 2])
def test_a_replica_that_shares_experts_counts_as_having_peers(llama, replicas):
    """vLLM gives each replica of a model without experts a size of 1."""
    config, worker = configured(llama), object.__new__(WorkerBase)
    config.parallel_config.data_parallel_size = replicas
    worker.execute_model = worker.sample_tokens = worker.execute_dummy_batch = lambda: None
    watched_steps(config).note_failure()
    with pytest.raises(RuntimeError) if replicas > 1 else contextlib.nullcontext():
        worker.execute_model()


def transferring(**parameters) -> dict:
    return {"sampling_params": vllm.SamplingParams(extra_args={"kv_transfer_params": parameters})}


@pytest.mark.parametrize(
    ("brought", "chunks"),
    [
        ({}, 2),
        ({"sampling_params": vllm.SamplingParams(extra_args={"kv_transfer_params": {}})}, 2),
        (transferring(do_remote_decode=True, remote_host=None), 2),
        (transferring(max_load_tokens=512), 2),
        (transferring(mrope_position_delta=-1000), 0),
        ({"resumable": True}, 0),
        ({"prompt_embeds": torch.zeros(2 * CHUNK, 256)}, 0),
        ({"prompt_embeds": torch.zeros(2 * CHUNK, 256), "prompt_is_token_ids": [True, False] * CHUNK}, 0),
        (
            {
                "sampling_params": None,
                "pooling_params": vllm.PoolingParams(extra_kwargs={"compressed_token_type_ids": 100}),
            },
            0,
        ),
    ],
    ids=[
        "text",
        "transfer parameters",
        "a prefill for another server",
        "a limit for vLLM's offloading",
        "shifted positions",
        "streamed",
        "embeddings",
        "tokens among embeddings",
        "token types",
    ],
)
def test_only_a_request_whose_hashes_name_its_state_is_looked_up(running_engine, brought, chunks):
    hasher = running_engine._engine.engine_core.engine_core.request_block_hasher
    usual = {"sampling_params": vllm.SamplingParams(), "pooling_params": None, "block_hasher": hasher}
    request = Request("request", new_prompt(2 * CHUNK, "brought"), **usual | brought)
    planner = running_engine.scheduler.connector._planner
    visit = planner.visit(request)
    assert (len(visit.search._asked) if visit else 0) == chunks
    planner.forget(request)


def test_every_field_of_a_request_has_been_judged():
    """A new version's new field fails this, until someone has read whether it can decide the state."""
    hashed = "prompt_token_ids mm_features cache_salt block_hashes"
    checked = "lora_request prompt_embeds prompt_is_token_ids resumable sampling_params pooling_params"
    harmless = """request_id external_req_id session_id arrival_time priority trace_headers data_parallel_rank
        client_index current_wave reasoning_ended reasoning_parser_kwargs abort_immediately kv_hints"""
    assert set(EngineCoreRequest.__struct_fields__) <= set(f"{hashed} {checked} {harmless}".split())


def test_the_namespace_covers_all_but_what_is_harmless(running_engine, llama, monkeypatch):
    layout = running_engine.scheduler.connector._planner._layout

    def name(settings: dict | None = None, **options) -> str:
        config = configured(llama, settings, **options)
        return namespace(
            VllmSettings.parse(config.kv_transfer_config.kv_connector_extra_config), config, layout, []
        )

    usual = name()
    assert usual == name(max_num_seqs=3, seed=5, served_model_name="other", kv_cache_memory_bytes=1 << 26)
    sampling = {"temperature": 0.3, "min_p": 0.1, "presence_penalty": 1, "max_new_tokens": 9}
    assert usual == name(generation_config="vllm", override_generation_config=sampling)
    vouched = {"harmless": ["model_config.max_model_len"]}
    assert name(vouched) == name(vouched, max_model_len=1024)
    names = [usual, name({"revision": "other"}), name({"tenant": "other"}), name(dtype="float16")]
    names += [name(max_model_len=1024), name(hf_overrides={"rms_norm_eps": 1e-3}), name(enable_lora=True)]
    names.append(name(override_generation_config={"attn_temperature_tuning": True}))
    names += [name(load_format="dummy", seed=seed) for seed in (1, 2)]
    monkeypatch.setenv("VLLM_SOMETHING_NEW", "1")
    names.append(name())
    monkeypatch.setattr(vllm, "__version__", vllm.__version__ + ".post1")
    names.append(name())
    assert len(set(names)) == len(names)
