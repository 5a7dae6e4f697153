"""The blocking client. Every call can also be started without waiting for it."""

import os
from collections.abc import Iterable
from typing import Self

from kvtarn import _native
from kvtarn._call import Call, Completions, Request, run, start
from kvtarn._layout import Layout, dimensions_of
from kvtarn._types import Buffer, Key, PutResult, ReadResult, RestoreReport


class Client:
    """A connection to a pool, for one namespace.

    Any thread may call it, and so may a forked child. Calls release the GIL and end by their deadline; a
    call's own `timeout` replaces the client's. Trouble in the pool is a result. Only misuse (TypeError,
    ValueError), a refused token (Rejected) and a lack of memory, threads or descriptors raise.
    """

    def __init__(
        self,
        address: str,
        namespace: str = "default",
        replicas: int | None = None,
        timeout: float = 5.0,
        # The token and TLS are off, as they are on the servers: give them if the pool uses them.
        # ClientOptions in include/kvtarn/client.h says what each gains and costs, from
        # journal/credentials.md.
        token: str | None = None,
        *,
        token_file: str | os.PathLike[str] | None = None,
        tls_dir: str | os.PathLike[str] | None = None,
        local_node: str | None = None,
        threads: int | None = None,
        max_connections: int | None = None,
        # Off, since it costs a copy. ClientOptions says what it gains, from journal/shared-buffers.md.
        share_with: str | None = None,
        shared_bytes: int = 1 << 30,
        near_copies: bool = True,
        # It saves 28% of the bytes on links and in the pool. Off, since only the caller knows how its state
        # lies. Give it for bfloat16. See journal/codec.md.
        layout: Layout | None = None,
        # ClientOptions says what two gain and cost, from journal/two-parities.md.
        parities: int | None = None,
    ) -> None:
        """Returns at once: connections are made, and remade, as they are needed.

        Args:
            address: HOST:PORT of one or more metadata servers, separated by commas.
            namespace: Must name everything that changes the bytes of a key. See namespace_for().
            replicas: Whole copies of each object that this client publishes. By default the pool decides.
            timeout: Seconds that a call may take.
            token: The pool's token, if it has one, or a narrower one.
            token_file: A file that holds it instead. The client follows its changes.
            tls_dir: If the pool uses TLS: a folder with ca.crt, which signed the servers' certificates.
            local_node: The storage node on this machine, through which hot chunks are relayed. It need be
                named only if it and this client have different addresses.
            threads: The most threads that move and verify bytes. By default one for each core, up to 16.
            max_connections: The most sockets to storage nodes, however many nodes there are. By default a
                quarter of the files that the process may open.
            share_with: A name for the clients on this host that restore the same keys, as the ranks of a
                model with latent attention do. What several of them want then crosses the link once.
            shared_bytes: The size of their buffers, if this client is the one that keeps them.
            near_copies: Whether to keep and use copies in the memory of this server's node, if it has one.
            layout: How the state that this client publishes lies, so that it is packed. Reading needs none.
            parities: 1 or 2: how many nodes what this client publishes outlives at once, in pieces. By
                default the pool decides.
        """
        if replicas is not None and replicas < 1:
            raise ValueError("replicas must be at least 1, or None for the pool's default")
        if parities is not None and parities < 1:
            raise ValueError("parities must be 1 or 2, or None for the pool's default")
        if max_connections is not None and max_connections < 1:
            raise ValueError("max_connections must be positive, or None for the default")
        if shared_bytes < 1:
            raise ValueError("shared_bytes must be positive")
        self.address = address
        self.namespace = namespace
        self._connection = _native.Connection(
            address,
            namespace,
            replicas or 0,
            timeout,
            token or "",
            os.path.abspath(token_file) if token_file else "",
            os.path.abspath(tls_dir) if tls_dir else "",
            local_node or "",
            threads or 0,
            max_connections or 0,
            share_with or "",
            shared_bytes,
            near_copies,
            dimensions_of(layout),
            parities or 0,
        )

    def put(self, key: Key, data: Buffer, *, timeout: float | None = None) -> PutResult:
        """Saves one object, of 1 byte to 256 MiB. A key's first put wins, while that can be read."""
        return self.publish([key], [data], timeout=timeout)[0]

    def get(self, key: Key, *, timeout: float | None = None) -> bytes | None:
        """The object's bytes, or None. It costs a copy, which restore() does not."""
        return run(self._get(key, timeout))

    def lookup(self, keys: Iterable[Key], *, timeout: float | None = None) -> int:
        """How many leading keys are cached. They are leased for 2 s, for any process to restore."""
        return run(self._lookup(keys, timeout)).count

    def probe(self, keys: Iterable[Key], *, near: bool = False, timeout: float | None = None) -> ReadResult:
        """For routers: `count` leading keys are cached, and `in_memory` of those need no disk.

        It takes no lease, and does not count as a use. With `near` it asks no server, and says which keys
        have a near copy on this one, whether or not the pool still has them.
        """
        return run(self._probe(keys, timeout, near=near))

    def prefetch(self, keys: Iterable[Key], *, near: bool = False) -> None:
        """Begins to bring the cached prefix of `keys` from SSD into memory, and returns at once.

        With `near` it brings them into this server's near copies instead, as far as those have room.
        """
        self._connection.prefetch(keys, near)

    def keep(self, keys: Iterable[Key], seconds: float, *, timeout: float | None = None) -> int:
        """Asks that those of `keys` that are cached be kept at least so long, up to a day. 0 takes it back.

        It is a wish, not a promise (docs/retention.md). Returns for how many leading keys it was granted.
        """
        return run(self._keep(keys, seconds, timeout)).count

    def restore(
        self,
        keys: Iterable[Key],
        buffers: Iterable[Buffer],
        *,
        # One miss then does not cost the keys after it; that gain was not measured. Off, since a prompt's
        # chunks are of no use after a gap. Turn it on for batches that are not a prefix. No journal entry
        # covers it.
        past_gaps: bool = False,
        wait: float = 0,
        shared: bool = True,
        timeout: float | None = None,
    ) -> ReadResult:
        """Reads the longest cached prefix of `keys` straight into `buffers`, and verifies it.

        Each buffer must be exactly as long as its object, and no two may overlap. With `past_gaps`, keys
        after the first failure are read too, for batches that are not a prefix; the result's `found` says
        which arrived.

        It waits up to `wait` seconds, and half of the timeout at most, for chunks whose Puts are under way.
        That is off, since it pays only where computing them takes longer. Turn it on for agents, whose next
        turn often comes before the last is saved. journal/waiting-for-puts.md has the gain.

        A client with `share_with` goes through the shared buffers, unless `past_gaps` is on or `shared` is
        off. Turn that off for keys that no other process restores.
        """
        return run(
            self._restore(keys, buffers, past_gaps=past_gaps, wait=wait, shared=shared, timeout=timeout)
        )

    def publish(
        self,
        keys: Iterable[Key],
        buffers: Iterable[Buffer],
        prefix: Iterable[Key] = (),
        *,
        keep_for: float = 0,
        layout: Layout | None = None,
        timeout: float | None = None,
    ) -> list[PutResult]:
        """Saves each buffer under its key. Give keys in prompt order, so that the tail is evicted first.

        `prefix` is the keys that come before these in the prompt, whether or not they are cached. With them
        the pool knows how deep each chunk lies, and keeps a prompt on few nodes.

        With `keep_for`, the call ends with a keep() of its keys for so many seconds. A `layout` replaces
        the client's.
        """
        return run(self._publish(keys, buffers, prefix, keep_for, layout, timeout))

    def remove(self, key: Key, *, timeout: float | None = None) -> bool:
        """Whether the pool confirmed that the key is gone, also from nodes that are absent."""
        return run(self._remove(key, timeout))

    def clear(self, *, timeout: float | None = None) -> bool:
        """Whether the pool confirmed that this client's whole namespace is gone."""
        return run(self._clear(timeout))

    def start_get(
        self, key: Key, *, timeout: float | None = None, completions: Completions | None = None
    ) -> Call[bytes | None]:
        """get(), without waiting."""
        return start(self._get(key, timeout), completions)

    def start_lookup(
        self,
        keys: Iterable[Key],
        *,
        read_ahead: bool = False,
        timeout: float | None = None,
        completions: Completions | None = None,
    ) -> Call[ReadResult]:
        """lookup(), without waiting, and with an answer for each key.

        With `read_ahead` it also prefetches, on nodes whose drives have writes and time to spare. That is
        off, since it gains nothing if the restore follows at once. Turn it on where requests queue between
        the two, so that the restore needs no disk. See journal/retention.md.
        """
        return start(self._lookup(keys, timeout, read_ahead=read_ahead), completions)

    def start_probe(
        self,
        keys: Iterable[Key],
        *,
        near: bool = False,
        timeout: float | None = None,
        completions: Completions | None = None,
    ) -> Call[ReadResult]:
        """probe(), without waiting."""
        return start(self._probe(keys, timeout, near=near), completions)

    def start_keep(
        self,
        keys: Iterable[Key],
        seconds: float,
        *,
        timeout: float | None = None,
        completions: Completions | None = None,
    ) -> Call[ReadResult]:
        """keep(), without waiting, and with an answer for each key."""
        return start(self._keep(keys, seconds, timeout), completions)

    def start_restore(
        self,
        keys: Iterable[Key],
        buffers: Iterable[Buffer],
        *,
        past_gaps: bool = False,
        wait: float = 0,
        shared: bool = True,
        timeout: float | None = None,
        completions: Completions | None = None,
        _loans: _native.Loans | None = None,
    ) -> Call[ReadResult]:
        """restore(), without waiting."""
        return start(
            self._restore(
                keys, buffers, past_gaps=past_gaps, wait=wait, shared=shared, timeout=timeout, loans=_loans
            ),
            completions,
        )

    def start_publish(
        self,
        keys: Iterable[Key],
        buffers: Iterable[Buffer],
        prefix: Iterable[Key] = (),
        *,
        keep_for: float = 0,
        layout: Layout | None = None,
        timeout: float | None = None,
        completions: Completions | None = None,
    ) -> Call[list[PutResult]]:
        """publish(), without waiting."""
        return start(self._publish(keys, buffers, prefix, keep_for, layout, timeout), completions)

    def start_remove(
        self, key: Key, *, timeout: float | None = None, completions: Completions | None = None
    ) -> Call[bool]:
        """remove(), without waiting."""
        return start(self._remove(key, timeout), completions)

    def start_clear(
        self, *, timeout: float | None = None, completions: Completions | None = None
    ) -> Call[bool]:
        """clear(), without waiting."""
        return start(self._clear(timeout), completions)

    def counters(self) -> dict[str, int]:
        """Totals for this client in this process, by name. docs/client.md lists them."""
        return self._connection.counters()

    def close(self) -> None:
        """Cancels the calls in flight and frees the threads and sockets, as dropping the client does."""
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"kvtarn.Client({self.address!r}, namespace={self.namespace!r})"

    def _get(self, key: Key, timeout: float | None) -> Request[bytes | None]:
        return Request(lambda call: self._connection.get(call, key, timeout), _native.Call.wait_for_object)

    def _lookup(
        self, keys: Iterable[Key], timeout: float | None, *, read_ahead: bool = False
    ) -> Request[ReadResult]:
        return Request(lambda call: self._connection.lookup(call, keys, read_ahead, timeout), _read_result)

    def _probe(self, keys: Iterable[Key], timeout: float | None, *, near: bool) -> Request[ReadResult]:
        return Request(lambda call: self._connection.probe(call, keys, near, timeout), _read_result)

    def _keep(self, keys: Iterable[Key], seconds: float, timeout: float | None) -> Request[ReadResult]:
        return Request(lambda call: self._connection.keep(call, keys, seconds, timeout), _read_result)

    def _restore(
        self,
        keys: Iterable[Key],
        buffers: Iterable[Buffer],
        *,
        past_gaps: bool,
        wait: float,
        shared: bool,
        timeout: float | None,
        loans: _native.Loans | None = None,
    ) -> Request[ReadResult]:
        if not wait >= 0:
            raise ValueError("the wait must be zero or more seconds")
        return Request(
            lambda call: self._connection.restore(
                call, keys, buffers, past_gaps, wait or None, shared, loans, timeout
            ),
            _restore_result,
        )

    def _publish(
        self,
        keys: Iterable[Key],
        buffers: Iterable[Buffer],
        prefix: Iterable[Key],
        keep_for: float,
        layout: Layout | None,
        timeout: float | None,
    ) -> Request[list[PutResult]]:
        dimensions = dimensions_of(layout)
        return Request(
            lambda call: self._connection.publish(call, keys, buffers, prefix, keep_for, dimensions, timeout),
            _put_results,
        )

    def _remove(self, key: Key, timeout: float | None) -> Request[bool]:
        return Request(lambda call: self._connection.remove(call, key, timeout), _confirmed)

    def _clear(self, timeout: float | None) -> Request[bool]:
        return Request(lambda call: self._connection.clear(call, timeout), _confirmed)


def _read_result(call: _native.Call) -> ReadResult:
    return ReadResult(*call.wait_for_read())


def _restore_result(call: _native.Call) -> ReadResult:
    return ReadResult(*call.wait_for_read(), RestoreReport(*call.wait_for_report()))


def _put_results(call: _native.Call) -> list[PutResult]:
    return [PutResult(name) for name in call.wait_for_puts()]


def _confirmed(call: _native.Call) -> bool:
    return call.wait_for_confirmation()
