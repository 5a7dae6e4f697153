"""Reads from vLLM what each group of a model's layers keeps, and refuses the kinds that are not known."""

from typing import NoReturn

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.kv_cache_interface import KVCacheConfig

from kvtarn.engines._parts import Group, Keeps, Layout

WHAT_TO_DO = (
    "See the table of models in docs/engines.md. If yours is accepted there, leave out the flags that change "
    "its cache. If not, serve it without this connector, and with vLLM's own cache or offloading"
)
# vLLM's classes, by exact name: their subclasses keep less, or keep it elsewhere. In 0.36 a group's manager
# says what it keeps. In 0.32 the layers' spec does.
_KEEPS = {
    "FullAttentionManager": Keeps.ALL,
    "SlidingWindowManager": Keeps.WINDOW,
    "ChunkedLocalAttentionManager": Keeps.WINDOW,
    "MambaManager": Keeps.STATE,
    # A ring. vLLM's own cache leaves it out of a hit too. Which layers may have one is for check_layers().
    "CircularBufferManager": Keeps.NOTHING,
}
_SPECS = {
    "AttentionSpec": None,
    "FullAttentionSpec": Keeps.ALL,
    "MLAAttentionSpec": Keeps.ALL,
    "SlidingWindowSpec": Keeps.WINDOW,
    "SlidingWindowMLASpec": Keeps.WINDOW,
    "ChunkedLocalAttentionSpec": Keeps.WINDOW,
    "MambaSpec": Keeps.STATE,
}


def groups_of(kv_cache: KVCacheConfig, context_ranks: int = 1) -> list[Group]:
    """Refuses a model whose state would not be stored in full.

    Under decode context parallelism, `context_ranks` ranks each have a page of the tokens in a block.
    """
    if not kv_cache.kv_cache_groups:
        refuse("no cache")
    groups = []
    keeps: Keeps | None
    for index, group in enumerate(kv_cache.kv_cache_groups):
        if hasattr(group, "manager_config"):
            specs, block_tokens = group.kv_cache_specs, group.block_size
            keeps, kinds = _keeps(group.manager_cls), specs.values()
        else:
            spec, block_tokens = group.kv_cache_spec, group.kv_cache_spec.block_size
            specs = getattr(spec, "kv_cache_specs", None) or dict.fromkeys(group.layer_names, spec)
            kinds = list(specs.values()) or [spec]
            keeps = _SPECS.get(type(kinds[0]).__name__)
        names = [type(spec).__name__ for spec in kinds]
        if (unknown := [name for name in names if name not in _SPECS]) or keeps is None:
            refuse(f"layers of type {(unknown or names)[0]}")
        if getattr(group, "prefix_replay_tokens", 0):
            refuse("windows that vLLM only approximates after a hit", "Add --no-swa-bounded-replay")
        is_offered = index in kv_cache.prefix_cacheable_group_ids or keeps is Keeps.NOTHING
        if not is_offered or group.host_resident:
            refuse("layers whose state vLLM does not offer to a cache")
        is_plain = keeps is Keeps.ALL and len(kv_cache.kv_cache_groups) == 1
        if context_ranks > 1 and not (is_plain and hasattr(group, "manager_config") and group.dcp_sharded):
            refuse(
                "decode context parallelism, which has been tested only on vLLM 0.36 and where every layer "
                "attends to all tokens",
                "Leave out --decode-context-parallel-size",
            )
        groups.append(Group(keeps, block_tokens * context_ranks, specs))
    return groups


def _keeps(manager: type) -> Keeps:
    return _KEEPS.get(manager.__name__) or refuse(f"layers that a {manager.__name__} keeps")


def refuse(what: str, advice: str = WHAT_TO_DO) -> NoReturn:
    raise ValueError(f"kvtarn cannot store this model's state in full: it has {what}. {advice}")


def layout_of(groups: list[Group], blocks: KVCacheManager, wanted_tokens: int) -> Layout:
    managers = blocks.coordinator.single_type_managers
    for group, manager in zip(groups, managers, strict=True):
        if _keeps(type(manager)) is not group.keeps or manager.block_size != group.block_tokens:
            refuse(f"layers that a {type(manager).__name__} keeps in a way that is not known")
    unneeded_tokens = [manager.get_num_skipped_tokens for manager in managers]
    return Layout(groups, unneeded_tokens, wanted_tokens, blocks.block_pool.hash_block_size)
