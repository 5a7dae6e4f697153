"""Clients with the shipped defaults, and a way to read past their near copies.

A test's nodes are on its clients' machine, so a near copy can answer for an object whose pieces are gone.
"""

import functools
import weakref
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from kvtarn import Client

_twins: "weakref.WeakKeyDictionary[Client, Callable[[], Client]]" = weakref.WeakKeyDictionary()


def connect(address: str, *args: Any, **options: Any) -> "Client":
    """As kvtarn.Client."""
    import kvtarn

    client = kvtarn.Client(address, *args, **options)
    afar = options | {"near_copies": False, "share_with": None}
    _twins[client] = functools.cache(lambda: kvtarn.Client(address, *args, **afar))
    return client


def near_bytes(client: "Client") -> int:
    """Zero for a client of a release that had no near copies."""
    return client.counters().get("bytes_from_near_copies", 0)


def as_from_afar(client: "Client") -> "Client":
    """A client like this one that has no near copies."""
    assert client in _twins, "near copies answered this client, so make it with harness.connect"
    return _twins[client]()
