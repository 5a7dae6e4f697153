"""Start-up: the connector's settings, the settings of vLLM that it refuses, and its namespace."""

import copy
import dataclasses
from typing import Any

import vllm
from transformers import GenerationConfig
from vllm import SamplingParams, envs
from vllm.config import ModelConfig, VllmConfig

from kvtarn.engines import _files, _identity, _rope
from kvtarn.engines._cache import Settings
from kvtarn.engines._parts import Group, Keeps, Layout
from kvtarn.engines.vllm._layout import refuse
from kvtarn.engines.vllm._plan import Share
from kvtarn.engines.vllm._reuse import check_block_size, check_scheduler

_EXECUTORS = ("uni", "mp", "ray")
_WORKERS = ("vllm.v1.worker.gpu_worker.Worker", "vllm.v1.worker.cpu_worker.CPUWorker")
# A worker writes to the first two as it builds the model. The scheduler sees that only if it shares the
# process, and it may be on a machine that has other files.
_BUILT = ("model_config.hf_config.", "quant_config", "files.")


@dataclasses.dataclass(frozen=True, kw_only=True)
class VllmSettings(Settings):
    """docs/vllm.md describes each."""

    chunk_tokens: int = 256
    head_shards: int = 8
    staging_mib: int = 1024
    save_answers: bool = True
    # Loads every hit, which spares the GPU the prompt's computation; that gain was not measured. Off, since a
    # hit can be slower than a miss: an H200 computes 4,096 tokens of Llama-3-8B in 110 ms, and their state
    # needs 172 ms at 25 Gbit/s. Turn it on for servers that only decode what others have prefilled. See
    # "Load, or recompute" in journal/engines-first-token.md.
    always_load: bool = False
    # Holds an answer until its prompt is in the pool, so that the next server finds all of it even if it asks
    # before a save has begun. Off, since the wait holds up the whole step, and the next server waits by
    # itself for saves that have begun. Turn it on for servers that only prefill, if hand-offs are still
    # partial. It gained nothing in 20 hand-offs on a CPU: see journal/engines-late-and-warm.md.
    wait_for_saves: bool = False
    # Has the GPU fetch, verify and unpack near hits, which spares the processor's copy. The bus would allow
    # three times today's 16 GB/s; that gain was not measured. Off, since it has run only with a processor in
    # the GPU's place, and pins memory that the node may want back. Turn it on once `./dev test gpu` passes on
    # your GPU, and `./dev test gpu near` shows a gain. See docs/gpu.md and journal/gpu.md.
    verify_on_gpu: bool = False
    # Appends each prompt's hashes to this file, so that `kvtarn plan` can size a pool for real traffic. Off,
    # since the file grows by 20 bytes for each chunk of each prompt. Turn it on for a day before you size a
    # pool. See journal/explaining-a-request.md.
    trace_file: str | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        for name in ("chunk_tokens", "head_shards", "staging_mib"):
            if type(getattr(self, name)) is not int or getattr(self, name) < 1:
                raise ValueError(f"kvtarn: {name} must be a whole number, at least 1")
        for name in ("save_answers", "always_load", "wait_for_saves", "verify_on_gpu"):
            if type(getattr(self, name)) is not bool:
                raise ValueError(f"kvtarn: {name} must be true or false")
        if self.trace_file is not None and not isinstance(self.trace_file, str):
            raise ValueError("kvtarn: trace_file must be the path of a file")


def check_supported(config: VllmConfig, groups: list[Group]) -> None:
    cache, states = config.cache_config, [group for group in groups if group.keeps is Keeps.STATE]
    # In 0.32 a setting of its own can have vLLM keep the states in a way that is not known here.
    keeps_states = cache.enable_prefix_caching and (
        not vllm.__version__.startswith("0.32.") or cache.mamba_cache_mode == "align"
    )
    if states and not keeps_states:
        raise ValueError("kvtarn: add --enable-prefix-caching, or vLLM keeps no recurrent state to save")
    check_block_size(config, [group.block_tokens for group in states])
    if states and config.scheduler_config.policy != "fcfs" and config.kv_transfer_config.is_kv_producer:
        raise ValueError(
            "kvtarn cannot save the recurrent states of a server that schedules by priority. vLLM may take "
            'those of a preempted request for computed when they are not. Use "kv_role": "kv_consumer"'
        )
    _check_stages(config)
    check_running(config)


def _check_stages(config: VllmConfig) -> None:
    """With speculation, 0.32's first runner ends a step only in the last stage. Saves would never let go."""
    is_at_risk = config.parallel_config.pipeline_parallel_size > 1 and config.speculative_config is not None
    is_old = vllm.__version__.startswith("0.32.")
    if is_at_risk and is_old and config.kv_transfer_config.is_kv_producer and not config.use_v2_model_runner:
        raise ValueError(
            "kvtarn cannot save the state of a pipeline that speculates on this model runner, whose earlier "
            'stages never say that a step has ended. Use vLLM 0.36, or "kv_role": "kv_consumer"'
        )


def check_running(config: VllmConfig) -> None:
    """Refuses by how the model is run, whatever its cache is like."""
    if config.parallel_config.prefill_context_parallel_size > 1:
        refuse("prefill context parallelism", "Leave out --prefill-context-parallel-size")
    _check_executor(config)
    check_scheduler(config)


def _check_executor(config: VllmConfig) -> None:
    """Accepts only the ways of running a model whose answers the tests compare with computed ones."""
    parallel = config.parallel_config
    executor = parallel.distributed_executor_backend
    if executor == "external_launcher":
        raise ValueError(
            "kvtarn cannot run under external_launcher. Each rank then has a scheduler of its own, and the "
            "pool's answers would put them out of step. Use --distributed-executor-backend mp"
        )
    is_old_ray = vllm.__version__.startswith("0.32.") and not envs.VLLM_USE_RAY_V2_EXECUTOR_BACKEND
    untested = {
        f"the executor {executor}. Use --distributed-executor-backend mp": executor not in _EXECUTORS,
        "Ray's compiled graphs. Unset VLLM_USE_RAY_V2_EXECUTOR_BACKEND": executor == "ray" and is_old_ray,
        f"the worker {parallel.worker_cls}": parallel.worker_cls not in _WORKERS,
        "elastic expert parallelism, which replaces workers": parallel.enable_elastic_ep,
        "fault tolerance, which goes on after a step has failed": parallel.enable_fault_tolerance,
    }
    for what, is_used in untested.items():
        if is_used:
            raise ValueError(f"kvtarn is not known to give right answers with {what}")


def settings_of(config: VllmConfig) -> dict[str, Any]:
    """All of them, harmless or not."""
    everything = {field.name: getattr(config, field.name) for field in dataclasses.fields(config)} | {
        "model_config": _as_built(config.model_config),
        "quant_config": _in_order(config.quant_config),
        "version": vllm.__version__,
        "env": _identity.environment("VLLM_", "PYTHONHASHSEED"),
        # The rest of its section is harmless. In 0.32 the CPU's own RoPE kernel gets latent attention wrong.
        "custom_ops": set(config.compilation_config.custom_ops),
        "generation_config": _not_for_sampling(config.model_config),
        "files": _model_files(config),
    }
    if config.load_config.load_format == "dummy":
        everything["weights_seed"] = [config.model_config.seed, config.parallel_config.world_size]
    return everything


def _model_files(config: VllmConfig) -> dict[str, dict[str, str]]:
    model, speculation = config.model_config, config.speculative_config
    sources = {
        "model": _files.Source(model.model, model.revision),
        "tokenizer": _files.Source(model.tokenizer, model.tokenizer_revision),
        "hf_config_path": _files.Source(model.hf_config_path, model.revision),
    }
    if speculation is not None and (draft := speculation.draft_model_config) is not None:
        sources["draft"] = _files.Source(draft.model, draft.revision)
    return _files.of_models(sources, config.load_config.download_dir, configured_at(config))


def configured_at(config: VllmConfig) -> float:
    """Before any worker began. What vLLM had read for them by then counts among the settings."""
    return int(config.instance_id.partition("_")[0]) / 1e9  # Nanoseconds, and perhaps "_dp" and a rank.


def _in_order(quantization: Any) -> Any:
    """GPTQ and AWQ list modules in the order of a set, which differs in each process and means nothing."""
    quantization = copy.copy(quantization)
    for name in ("modules_in_block_to_quantize", "modules_to_not_convert"):
        if isinstance(modules := getattr(quantization, name, None), list):
            setattr(quantization, name, sorted(modules))
    return quantization


def _not_for_sampling(model: ModelConfig) -> dict[str, Any]:
    """A model may read a switch of its own from among the defaults for generation, as Llama 4 does."""
    known = {*vars(GenerationConfig()), *SamplingParams.__struct_fields__}
    given = model.try_get_generation_config() | model.override_generation_config
    return {name: value for name, value in given.items() if name not in known}


def _as_built(model: ModelConfig) -> ModelConfig:
    """With --max-model-len -1, vLLM builds the model for its full length, which picks LongRoPE's factors, and
    only then lowers the setting to what fits."""
    built = model.get_and_verify_max_len(-1) if model.original_max_model_len == -1 else model.max_model_len
    # Under one length alone, the pool may still hold state that has either set of factors.
    if built != model.max_model_len or "LongRoPE" in dict(_rope.scalings(model.hf_text_config.to_dict())):
        model = copy.copy(model)
        vars(model)["max_model_len"] = f"{model.max_model_len}, built for {built}"
    return model


def built_facts(settings: VllmSettings, config: VllmConfig) -> _identity.Facts:
    """In a worker, once it has built the model."""
    sections = {"model_config": config.model_config, "quant_config": _in_order(config.quant_config)}
    _, facts = _model_and_facts(settings, config, sections | {"files": _model_files(config)})
    return {name: text for name, text in facts.items() if name.startswith(_BUILT)}


def _model_and_facts(
    settings: VllmSettings, config: VllmConfig, everything: dict[str, Any]
) -> tuple[str, _identity.Facts]:
    path = config.model_config.model
    model = _identity.model_name(settings, path, config.model_config.served_model_name)
    harmless = _identity.harmless(__package__, settings.harmless)
    return model, _identity.facts_of(everything, harmless, {path: model}, configured_at(config))


def namespace(settings: VllmSettings, config: VllmConfig, layout: Layout, shares: list[Share]) -> str:
    everything = settings_of(config) | {
        "chunk_tokens": layout.chunk_tokens,
        "hash_tokens": layout.hash_tokens,
        "groups": [f"{group.keeps.name} in blocks of {group.block_tokens}" for group in layout.groups],
    }
    if config.speculative_config is not None and config.speculative_config.method == "ngram":
        everything["speculative_config"] = None  # It guesses from the tokens, and keeps no state.
    if vllm.__version__.startswith("0.32."):
        # Without this fact, the pool may hold one prompt's state under another's keys. A server with
        # offloading has the namespace of one without.
        everything["offloading"] = "hears of loads"
    model, facts = _model_and_facts(settings, config, everything)
    if built := _identity.merged([share.built for share in shares]):
        facts = {name: text for name, text in facts.items() if not name.startswith(_BUILT)} | built
    for name, text in _identity.merged([share.facts for share in shares]).items():
        facts[f"workers.{name}"] = text
    return _identity.namespace(settings, "vllm", model, facts)
