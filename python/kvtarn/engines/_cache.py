"""What the adapters share: their settings, and a view of the pool in which every failure is a miss."""

import collections
import dataclasses
import functools
import logging
import os
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Self

from kvtarn import MAX_KEYS_PER_CALL, Buffer, Call, Client, Completions, Key, Layout, ReadResult, Rejected
from kvtarn._keys import check_tenant
from kvtarn.engines import _weights
from kvtarn.engines._breaker import Breaker, Read
from kvtarn.engines._metrics import Tally

log = logging.getLogger("kvtarn")

# The outcome of a call that must not reach the pool, and the mark of a namespace that must not be used.
UNSHARED = "unshared"

_SUCCESSES = ("found", "stored", "exists")
_SILENCES = ("timeout", "unavailable")


@dataclasses.dataclass(frozen=True, kw_only=True)
class Settings:
    """What an operator tells any adapter. docs/engines.md describes each."""

    address: str
    revision: str
    tenant: str = "default"
    # Servers that differ only in the engine settings named here share state; the gain in hits was not
    # measured. Empty, since naming one that does change the state gives wrong answers. Name one only when it
    # keeps servers apart and you know it to be harmless for your model. See journal/engine-adapters.md.
    harmless: Sequence[str] = ()
    replicas: int | None = None
    parities: int | None = None
    timeout: float = 5.0
    lookup_timeout: float = 0.5
    local_node: str | None = None
    packing: bool = True

    def __post_init__(self) -> None:
        check_tenant(self.tenant)
        if not isinstance(self.harmless, list | tuple) or not all(isinstance(s, str) for s in self.harmless):
            raise ValueError("kvtarn: harmless must be a list of the names of an engine's settings")
        if type(self.packing) is not bool:
            raise ValueError("kvtarn: packing must be true or false")
        if not 0 < self.lookup_timeout <= 60:
            raise ValueError("kvtarn: lookup_timeout must be over 0 and at most 60 seconds")

    @classmethod
    def parse(cls, given: Mapping[str, Any]) -> Self:
        fields = dataclasses.fields(cls)
        names = [field.name for field in fields]
        if unknown := sorted(given.keys() - names):
            raise ValueError(f"kvtarn: unknown settings {unknown}; the settings are {names}")
        if missing := [f.name for f in fields if f.default is dataclasses.MISSING and not given.get(f.name)]:
            raise ValueError(f"kvtarn: the settings {missing} are required; see docs/engines.md")
        return cls(**given)


@dataclasses.dataclass(eq=False)
class Transfer:
    """A lookup, load or save in flight. It always ends, and never raises."""

    call: Call[Any]
    size: int
    _judge: Callable[["Transfer"], list[str]]
    cancelled: bool = False
    _outcomes: list[str] | None = None
    # Kept, since the call's result() raises once the token is refused, even if it has returned before.
    _read: ReadResult | None = None
    began: float = dataclasses.field(default_factory=time.monotonic)

    def done(self) -> bool:
        return self.call.done()

    def cancel(self) -> None:
        """On return the buffers are the caller's again."""
        self.cancelled = True
        self.call.cancel()

    def outcomes(self) -> list[str]:
        """Waits, and gives a word for each key: "found" or a StopReason for a read, a PutResult for a
        save."""
        if self._outcomes is None:
            outcomes = self._judge(self)
            self._outcomes = outcomes + ["unavailable"] * (self.size - len(outcomes))
        return self._outcomes

    def result(self) -> list[bool]:
        """Waits, and says for each key whether it was found, loaded or saved."""
        return [outcome in _SUCCESSES for outcome in self.outcomes()]

    def being_written(self) -> list[bool]:
        """Waits, and says for each key of a lookup whether it missed while its save was under way."""
        return self._read.being_written if "miss" in self.outcomes() and self._read else [False] * self.size

    def stopped_by(self) -> str | None:
        """Waits, and says why the first key that failed did."""
        return next((outcome for outcome in self.outcomes() if outcome not in _SUCCESSES), None)

    def count_load(self, tally: Tally, sizes: Sequence[int]) -> None:
        tally.add("loads", self.stopped_by() or "whole")
        tally.add("bytes", "loaded", sum(n for n, loaded in zip(sizes, self.result(), strict=True) if loaded))

    def count_saves(self, tally: Tally, sizes: Sequence[int]) -> None:
        outcomes = self.outcomes()
        for outcome, count in collections.Counter(outcomes).items():
            tally.add("saved_objects", outcome, count)
        tally.add(
            "bytes", "stored", sum(n for n, put in zip(sizes, outcomes, strict=True) if put == "stored")
        )


def leading(succeeded: Sequence[bool]) -> int:
    """How many succeeded before the first that did not."""
    return succeeded.index(False) if False in succeeded else len(succeeded)


class Cache:
    """One namespace of a pool. Thread-safe. Only the constructor raises.

    Every call is a miss once the process's weights have changed, or if the namespace is not to be shared.
    """

    def __init__(
        self, settings: Settings, namespace: str, completions: Completions | None = None, **sharing: Any
    ) -> None:
        """`sharing` is the client's `share_with` and `shared_bytes`, for ranks that hold the same state."""
        # Engines log their configuration, so the token is not part of it.
        token = os.environ.get("KVTARN_TOKEN")
        self._client = Client(
            settings.address,
            namespace,
            settings.replicas,
            settings.timeout,
            token,
            token_file=None if token else os.environ.get("KVTARN_TOKEN_FILE"),
            tls_dir=os.environ.get("KVTARN_TLS_DIR"),
            local_node=settings.local_node,
            parities=settings.parities,
            **sharing,
        )
        self._lookup_timeout, self._packs = settings.lookup_timeout, settings.packing
        self._completions = completions
        self._breaker = Breaker(functools.partial(_is_answered, self._client, settings.lookup_timeout))
        self._complaints: set[object] = set()
        self._packing: collections.Counter[str] = collections.Counter()
        self._is_shared = not namespace.rpartition("/")[2].startswith(UNSHARED)
        self.namespace = namespace

    def lookup(self, keys: Sequence[Key]) -> Transfer:
        return self._start(self._client.start_lookup, [keys], "lookup", timeout=self._lookup_timeout)

    def load(self, keys: Sequence[Key], buffers: Sequence[Buffer], **options: Any) -> Transfer:
        """The options are those of the client's restore()."""
        return self._start(self._client.start_restore, [keys, buffers], "load", **options)

    def save(
        self,
        keys: Sequence[Key],
        buffers: Sequence[Buffer],
        prefix: Sequence[Key] = (),
        layout: Layout | None = None,
    ) -> Transfer:
        """`prefix` is the keys before these in the prompt. A key that someone else saved first counts as
        saved."""
        return self._start(
            self._client.start_publish,
            [keys, buffers],
            None,
            prefix=prefix[-MAX_KEYS_PER_CALL:],
            layout=layout if self._packs else None,
        )

    def probe(self, keys: Sequence[Key], *, near: bool = False) -> ReadResult | None:
        """Waits. No request does, so the breaker has no say. None if the token is refused."""
        try:
            return self._client.probe(keys, near=near, timeout=self._lookup_timeout)
        except Rejected:
            return None

    def refuse(self, size: int, reason: Exception) -> Transfer:
        """Stands for a call with so many keys, which must not reach the pool."""
        self._complain(reason, about=str(reason))
        return self._misses(size, UNSHARED)

    def count_packing(self, tally: Tally) -> None:
        """Since the last call. For one thread."""
        counters = self._client.counters()
        for outcome in ("packed", "overflowed"):
            if new := counters[f"bytes_{outcome}"] - self._packing[outcome]:
                self._packing[outcome] += new
                tally.add("packing_bytes", outcome, new)

    def decline_to_clear(self) -> None:
        """Engines ask to clear their store when they sleep, pause or change role. This one is the fleet's."""
        log.warning(
            "kvtarn: the pool keeps this server's state, which other servers share. To erase it for all of "
            "them, run `kvtarn clear %s`. After a change of weights, restart with a new revision.",
            self.namespace,
        )

    def close(self) -> None:
        self._breaker.close()
        self._client.close()

    def _start(
        self,
        start: Callable[..., Call[Any]],
        columns: list[Sequence[Any]],
        read: Read | None,
        **options: Any,
    ) -> Transfer:
        size = len(columns[0])
        if _weights.have_changed() or not self._is_shared:
            return self._misses(size, UNSHARED)
        if size > 0 and (not read or self._breaker.admits(read, columns[0][0])):
            try:
                # Keys beyond what one call takes are misses.
                batch = (column[:MAX_KEYS_PER_CALL] for column in columns)
                call = start(*batch, completions=self._completions, **options)
                return Transfer(call, size, functools.partial(self._judge, read))
            except (ValueError, OSError) as error:  # An object too large, or a token that may only read.
                self._complain(error)
        return self._misses(size, "unavailable")

    def _misses(self, size: int, outcome: str) -> Transfer:
        # A call for no keys ends at once, and reaches the engine by the usual route.
        call = self._client.start_lookup([], completions=self._completions)
        return Transfer(call, size, lambda _: [outcome] * size)

    def _judge(self, read: Read | None, transfer: Transfer) -> list[str]:
        try:
            result = transfer.call.result()
        except Rejected as error:
            self._complain(error)
            return []
        if read is None:
            return [put.value for put in result]
        transfer._read = result
        answered = any(result.found) or result.stopped_by not in _SILENCES
        if not transfer.cancelled:
            self._breaker.record(read, answered=answered)
        return ["found" if found else result.stopped_by or "miss" for found in result.found]

    def _complain(self, error: Exception, about: str = "") -> None:
        if (kind := (type(error), about)) not in self._complaints:
            self._complaints.add(kind)
            log.error("kvtarn: %s. Such calls count as misses, and are not logged again.", error)


def _is_answered(client: Client, lookup_timeout: float, read: Read, key: Key) -> bool:
    try:
        probed = client.probe([key], timeout=lookup_timeout)
        if read == "load" and probed.count:
            return client.get(key) is not None
        return probed.stopped_by not in _SILENCES
    except (ValueError, OSError):  # The client is closed, or its token refused. No request waits for that.
        return True
