"""The memory that large bodies share."""

import asyncio
import contextlib
import dataclasses
import time
from collections.abc import AsyncIterator
from http import HTTPStatus

from kvtarn.serve._questions import Refusal

_LOOK_AGAIN_S = 0.005


@dataclasses.dataclass(eq=False)
class Place:
    size: int
    taken_at: float = 0
    arrival: asyncio.Timeout | None = None  # Its holder sets this while the body is on its way.


class Room:
    """A body takes all its room at once, or bodies could jam each other. The smallest that waits goes first.

    One that is still arriving after `grace_s` is timed out if another needs its room.
    """

    def __init__(self, size: int, grace_s: float) -> None:
        self.free, self._grace_s = size, grace_s
        self._waiting: list[Place] = []
        self._held: list[Place] = []

    @contextlib.asynccontextmanager
    async def holding(self, size: int, deadline: float) -> AsyncIterator[Place]:
        place = Place(size)
        self._waiting.append(place)
        try:
            while not self._take(place):
                if time.monotonic() >= deadline:
                    raise Refusal(HTTPStatus.SERVICE_UNAVAILABLE, "too many large requests are under way")
                await asyncio.sleep(_LOOK_AGAIN_S)
        finally:
            self._waiting.remove(place)
        try:
            yield place
        finally:
            self._held.remove(place)
            self.free += size

    def _take(self, place: Place) -> bool:
        if place is not min(self._waiting, key=lambda each: each.size):
            return False
        if place.size > self.free:
            self._end_slowest()
            return False
        self.free -= place.size
        place.taken_at = time.monotonic()
        self._held.append(place)
        return True

    def _end_slowest(self) -> None:
        oldest = next((each for each in self._held if each.arrival), None)
        is_late = oldest and time.monotonic() - oldest.taken_at >= self._grace_s
        if is_late and oldest and oldest.arrival and not oldest.arrival.expired():
            oldest.arrival.reschedule(0)
