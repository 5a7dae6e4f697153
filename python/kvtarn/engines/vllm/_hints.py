"""Reads from a request's hints how long its orchestrator wishes the prompt kept."""

from vllm.v1.request import Request

# As vLLM's own cache in host memory has them.
_DEFAULT_S = 300.0
_LONGEST_S = 3600.0


def keep_for(request: Request) -> float:
    """The longest term of its `cpu.retain` actions, in seconds, or 0. As in vLLM, a bad one is skipped."""
    hints = request.kv_hints
    if hints is None or hints.protocol_version != "0.1":
        return 0
    terms = [
        _DEFAULT_S if action.payload.get("ttl_s") is None else action.payload["ttl_s"]
        for action in hints.actions
        if action.action_type == "cpu.retain" and action.action_version.split(".")[0] == "1"
    ]
    return max((min(s, _LONGEST_S) for s in terms if type(s) in (int, float) and s > 0), default=0)
