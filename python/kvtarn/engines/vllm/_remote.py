"""The scheduler's calls to the workers between steps. Each waits behind the steps that are queued.

A later step's plan would not do: an engine that runs in its caller's process takes no step after its last
answer, and an answer that awaits its saves goes out with the step that computed them.
"""

from concurrent.futures import Future
from typing import Any

from vllm import envs
from vllm.distributed.kv_transfer import get_kv_transfer_group

from kvtarn.engines._metrics import Observations
from kvtarn.engines.vllm._adapters import Adapter
from kvtarn.engines.vllm._checksums import checksums
from kvtarn.engines.vllm._combined import ours_in

# The scheduler reads no reply while it sends. So with more calls unread than vLLM's queues to and from a
# worker hold between them, both ends would wait for ever. Each step in flight is two calls.
_MOST_UNREAD_CALLS = 20


class RemoteWorkers:
    def __init__(self, executor: Any, stages: int) -> None:
        self._executor = executor
        self._most_unread = max(1, _MOST_UNREAD_CALLS - 2 * stages)
        self._unread: list[Future] = []

    def connect(self, namespace: str) -> None:
        """The namespace depends on all the workers, so none can make its client sooner."""
        self._call("connect", namespace)

    def finished_step(self) -> int:
        """The last that every worker has finished, with none failed before it."""
        return min(self._call("finished_step"))

    def publish(self, finished: int, awaited: set[str], *, is_last: bool) -> list[Observations]:
        """Unless some request awaits its saves, this seldom waits, and the queue of steps stays full. If one
        does, it gives the workers' metrics, which then go out with the answer.

        A deep pipeline may have no room for the call. It is then left to a later step with saves, unless
        `is_last` says that none is in flight.
        """
        if awaited:
            return self._call("publish", finished, awaited)
        self._unread = [call for call in self._unread if not call.done()]
        if finished and is_last and len(self._unread) >= self._most_unread:
            self._unread.pop(0).result()
        if finished and len(self._unread) < self._most_unread:
            self._unread.append(self._call("publish", finished, awaited, non_block=True))
        return []

    def wait_for_loads(self) -> None:
        self._call("wait_for_loads")

    def wait_for_steps(self) -> None:
        """Returns once every step that is queued has run on its device."""
        self._call("wait_for_device")

    def let_go_of_blocks(self) -> int:
        """Gives the number of the first save of which some worker has not let go."""
        return min(self._call("let_go_of_blocks", self.finished_step()))

    def take_adapters(self) -> list[dict[int, Adapter]]:
        """Each worker's. The caller must plan no more saves for an adapter that these no longer describe."""
        adapters, were_replaced = zip(*self._call("take_adapters"), strict=True)
        # One worker's new weights also spoil what its peers have computed with it.
        if any(were_replaced):
            self._call("drop_unconfirmed")
        return list(adapters)

    def take_weights(self, number: int) -> list[dict[str, str]]:
        """Each worker's checksums. The caller must plan no more saves for earlier weights."""
        by_worker: list[dict[str, str]] = self._executor.collective_rpc(checksums)
        self._call("accept_weights", number)
        return by_worker

    def _call(self, method: str, *arguments: Any, non_block: bool = False) -> Any:
        # A worker whose peer has failed may wait for ever. A call that does not block is read only later.
        timeout = None if non_block else envs.VLLM_EXECUTE_MODEL_TIMEOUT_SECONDS
        return self._executor.collective_rpc(_in_worker, timeout, (method, *arguments), non_block=non_block)


def _in_worker(_worker: Any, method: str, *arguments: Any) -> Any:
    return getattr(ours_in(get_kv_transfer_group()), method)(*arguments)
