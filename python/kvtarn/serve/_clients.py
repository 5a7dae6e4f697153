"""The server's clients of the pool: one for each token and namespace. Calls here block."""

import argparse
import collections
import os
import resource
import threading
import time
from collections.abc import Callable, Hashable
from http import HTTPStatus
from typing import Any

from kvtarn import Client, ReadResult, Rejected
from kvtarn.serve._questions import Question, Refusal

_MOST_TOKENS = 64
_MOST_CLIENTS = 128
MOST_UNTRIED_CLIENTS = 8
_TRIAL_S = 60
# The pool says this only to a caller who has proved that its token is one of the pool's.
_OUT_OF_SCOPE = "this token is not for that namespace"


class _Latest:
    """Keeps the values of so many names, and drops the least recently used."""

    def __init__(self, most: int) -> None:
        self._lock, self._most = threading.Lock(), most
        self._values: collections.OrderedDict[Hashable, Any] = collections.OrderedDict()

    def get(self, name: Hashable) -> Any:
        with self._lock:
            return self._values.get(name)

    def keep(self, name: Hashable, value: Any) -> Any:
        """Gives the one that it keeps, which may be from before."""
        with self._lock:
            value = self._values.setdefault(name, value)
            self._values.move_to_end(name)
            if len(self._values) > self._most:
                self._values.popitem(last=False)
            return value

    def drop(self, name: Hashable) -> None:
        with self._lock:
            self._values.pop(name, None)

    def drop_oldest(self) -> bool:
        """Whether there was one."""
        with self._lock:
            oldest = self._values.popitem(last=False) if self._values else None
        return oldest is not None


class Clients:
    """The latest that the pool has accepted. One that is dropped closes when its last call has ended.

    A new one may need longer to find the pool than a probe waits. So a few of those are kept too, and are
    tried in the background: the next request for one may come only after others have taken its place.
    """

    def __init__(self) -> None:
        self._accepted, self._untried = _Latest(_MOST_CLIENTS), _Latest(MOST_UNTRIED_CLIENTS)
        self._trials = threading.Semaphore(MOST_UNTRIED_CLIENTS)

    def probe(
        self, name: Hashable, make: Callable[[], Client], keys: list[bytes], timeout: float
    ) -> tuple[Client, ReadResult]:
        untried = self._untried.get(name)  # First, since a trial may be moving it to the others.
        accepted = self._accepted.get(name)
        if not (accepted or untried):
            self.spare_descriptors()
        client = accepted or self._untried.keep(name, untried or make())
        try:
            result = client.probe(keys, timeout=timeout)
        except Rejected:
            self._accepted.drop(name)
            self._untried.drop(name)
            raise
        if _is_answer(result):
            client = self._accept(name, client)
        elif not (accepted or untried) and self._trials.acquire(blocking=False):
            threading.Thread(target=self._try, args=(name, client, keys[:1]), daemon=True).start()
        return client, result

    def spare_descriptors(self) -> None:
        """Drops clients until half of the process's descriptors are free, for callers and for nodes."""
        while _is_short_of_descriptors() and self._accepted.drop_oldest():
            pass

    def _accept(self, name: Hashable, client: Client) -> Client:
        kept: Client = self._accepted.keep(name, client)
        self._untried.drop(name)
        return kept

    def _try(self, name: Hashable, client: Client, keys: list[bytes]) -> None:
        try:
            deadline = time.monotonic() + _TRIAL_S
            while (left := deadline - time.monotonic()) > 0:
                if _is_answer(client.probe(keys, timeout=left)):
                    self._accept(name, client)
                    return
                time.sleep(0.1)
        except Rejected as error:
            if _OUT_OF_SCOPE in str(error):  # Its token is the pool's, as its next request must learn.
                self._accept(name, client)
        finally:
            self._trials.release()


def _is_short_of_descriptors() -> bool:
    try:
        return 2 * len(os.listdir("/proc/self/fd")) > resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    except OSError:  # Not even one is left to count with.
        return True


def _time_until(deadline: float) -> float:
    return max(deadline - time.monotonic(), 0.001)


def _is_answer(result: ReadResult) -> bool:
    return result.count > 0 or result.stopped_by == "miss"


def _refusal_of(token: str | None, error: Rejected) -> Refusal:
    return Refusal(HTTPStatus.FORBIDDEN if token else HTTPStatus.UNAUTHORIZED, str(error))


def _report(found: ReadResult) -> dict[str, Any]:
    return {"count": found.count, "in_memory": found.in_memory, "stopped_by": found.stopped_by}


class Asker:
    """Asks the pool on callers' behalf. Deadlines are of time.monotonic()."""

    def __init__(self, flags: argparse.Namespace) -> None:
        self._flags, self._clients = flags, Clients()
        self._tokens = _Latest(_MOST_TOKENS)  # Those that have proved to be the pool's.
        self._own_client("default").close()  # A bad setting shows at once.

    def _own_client(self, namespace: str) -> Client:
        """Each token has its own near copies, so this must have that of the server's engines."""
        token = os.environ.get("KVTARN_TOKEN")
        return Client(
            self._flags.address,
            namespace,
            timeout=self._flags.prefetch_timeout,
            token=token,
            token_file=None if token else os.environ.get("KVTARN_TOKEN_FILE"),
            tls_dir=os.environ.get("KVTARN_TLS_DIR"),
            local_node=self._flags.local_node,
        )

    def _probe_as(self, token: str | None, namespace: str, keys: list[bytes], deadline: float) -> ReadResult:
        def connect() -> Client:
            tls_dir = os.environ.get("KVTARN_TLS_DIR")
            return Client(
                self._flags.address, namespace, token=token, tls_dir=tls_dir, threads=1, near_copies=False
            )

        try:
            return self._clients.probe((token, namespace), connect, keys, _time_until(deadline))[1]
        except Rejected as error:
            if _OUT_OF_SCOPE not in str(error):
                self._tokens.drop(token)
            raise

    def knows(self, token: str | None) -> bool:
        """Whether it has proved to be one of the pool's. This never blocks."""
        return bool(self._tokens.get(token) and self._tokens.keep(token, True))

    def check_token(self, token: str | None, deadline: float) -> dict[str, Any] | None:
        """Raises unless it is one of the pool's, for whichever namespace. If the pool is silent, says how."""
        try:
            if not _is_answer(found := self._probe_as(token, "default", [b"any"], deadline)):
                return _report(found)
        except Rejected as error:
            if _OUT_OF_SCOPE not in str(error):
                raise _refusal_of(token, error) from None
        self._tokens.keep(token, True)
        return None

    def answer(self, path: str, token: str | None, question: Question, deadline: float) -> dict[str, Any]:
        namespace = question.namespace
        if not (keys := [chunk + question.suffixes[0] for chunk in question.chunks]):
            return {"count": 0, "in_memory": 0, "stopped_by": None}
        try:
            found = self._probe_as(token, namespace, keys, deadline)
        except Rejected as error:
            raise _refusal_of(token, error) from None
        # Only what the caller's own token has found is fetched.
        if path == "/prefetch" and found.count > 0:
            try:
                own, _ = self._clients.probe(
                    namespace, lambda: self._own_client(namespace), keys[:1], _time_until(deadline)
                )
            except Rejected as error:
                raise Refusal(HTTPStatus.BAD_GATEWAY, f"this server's own token: {error}") from None
            self._clients.spare_descriptors()  # A prefetch connects to nodes.
            own.prefetch(question.keys(found.count), near=True)
        return _report(found)
