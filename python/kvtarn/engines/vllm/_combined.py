"""What must hold of the server's whole configuration of connectors, of which kvtarn's may be one part.

vLLM's MultiConnector gives each of its connectors a copy of the configuration with only that connector's own
settings. The scheduler reads the original.
"""

from typing import Any

import vllm
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector

NAME = "KvtarnConnector"
# The connectors that have been run beside this one, by class. None of them lets a step run on a load that may
# yet be reported as failed. One that does would have us save that step's state, which is nonsense. Nor may
# one still be reading a block that vLLM has given to a load of ours. NIXL has vLLM hold its blocks.
# Offloading finishes its copy before our load begins, if it knows of that: see `note_overwritten`.
_KNOWN_CONNECTORS = ("NixlPullConnector", "OffloadingConnector")
_NEED_A_HANDSHAKE = ("NixlPullConnector",)


def register(module: str, name: str = NAME) -> None:
    """MultiConnector passes on a connector's metrics under its class's name, and finds the class by that."""
    if name not in KVConnectorFactory._registry:
        KVConnectorFactory.register_connector(name, module, name)


def ours_in(outermost: Any) -> Any:
    """kvtarn's connector among a server's, or None."""
    inner = getattr(outermost, "_connectors", [outermost])
    return next((connector for connector in inner if type(connector).__name__ == NAME), None)


def prefer_longest_hit(outermost: Any) -> None:
    """Has a MultiConnector load the longest hit, and of equal ones the first.

    By itself it takes the first connector that has any, so a system prompt in host memory would hide a whole
    conversation in the pool. With `range_aware`, which only vLLM 0.36 has, it compares them itself.
    """
    if not isinstance(outermost, MultiConnector) or getattr(outermost, "_range_load", False):
        return

    def longest_hit(request: Any, num_computed_tokens: int) -> tuple[int | None, bool]:
        hits: list[tuple[int | None, bool]] = [
            one.get_num_new_matched_tokens(request, num_computed_tokens) for one in outermost._connectors
        ]
        lengths = [tokens for tokens, _ in hits if tokens is not None]
        if len(lengths) < len(hits):
            return None, False
        if max(lengths) == 0:
            return 0, False
        outermost._requests_to_connector[request.request_id] = chosen = lengths.index(max(lengths))
        return hits[chosen]

    outermost.get_num_new_matched_tokens = longest_hit


def note_overwritten(outermost: Any, blocks: tuple[list[int], ...]) -> None:
    """Tells offloading that a load of ours is about to write these blocks.

    1. A request ends, and vLLM frees its blocks while offloading has yet to copy them out.
    2. vLLM gives them to a request that waits for our load.
    3. Offloading finishes a copy first only if it has heard that a block was given out again. In vLLM 0.32 it
       hears that of computed blocks, and of its own loads.

    It would keep the loaded state under the first request's hashes, and we would save that at its next hit.
    """
    if not vllm.__version__.startswith("0.32."):
        return
    for other in getattr(outermost, "_connectors", ()):
        if type(other).__name__ == "OffloadingConnector":
            given_out = other.connector_scheduler._current_batch_allocated_block_ids
            given_out.update(block for group in blocks for block in group if block != 0)  # 0 is no block.


def check_connectors(outermost: KVTransferConfig, *, is_recurrent: bool) -> None:
    if outermost.kv_load_failure_policy != "recompute":
        raise ValueError(
            'kvtarn: add "kv_load_failure_policy": "recompute" at the top level of --kv-transfer-config, '
            "or an eviction would fail a request"
        )
    if outermost.kv_connector == NAME:
        return
    if outermost.kv_connector != "MultiConnector":
        raise ValueError(f"kvtarn cannot run inside {outermost.kv_connector}, but only inside MultiConnector")
    extra = outermost.kv_connector_extra_config
    if extra.get("load_policy") not in (None, "range_aware"):
        raise ValueError(f'kvtarn has not been run with the "load_policy" {extra["load_policy"]}')
    others = [
        KVConnectorFactory.get_connector_class(KVTransferConfig(**one)).__name__
        for one in extra["connectors"]
    ]
    if NAME in others:  # Or else it is further inside, in one that is refused.
        others.remove(NAME)
    for other in others:
        if other not in _KNOWN_CONNECTORS:
            raise ValueError(
                f"kvtarn cannot run beside {other}: it is not known that what that loads is fit to "
                "save. It can run beside NixlConnector and OffloadingConnector"
            )
        if other in _NEED_A_HANDSHAKE and vllm.__version__.startswith("0.32."):
            raise ValueError(
                f"kvtarn cannot run beside {other} in vLLM 0.32, whose MultiConnector passes on only one "
                "connector's handshake. Use vLLM 0.36"
            )
        # `evict_false_states` takes such a state out of vLLM's own cache, but not out of another connector's.
        if is_recurrent and vllm.__version__.startswith("0.32."):
            raise ValueError(
                f"kvtarn cannot run a model with recurrent layers beside {other} in vLLM 0.32, which may "
                "give that connector a state from inside a block as that of its end. Use vLLM 0.36"
            )
