"""Which parts of the near copies' regions are pinned, so that a GPU can read them (docs/gpu.md).

A pin holds pages, and not addresses. Once a keeper has given pages back, a pin on them keeps their memory
from the machine, and shows the GPU bytes that nobody else sees. Those then fail their checksum.
"""

from collections.abc import Iterator

from kvtarn import _native
from kvtarn.engines._cache import log
from kvtarn.engines._cuda import Cuda, CudaError

WINDOW_BYTES = 64 << 20


class Pins:
    """Regions are known by their addresses, and pinned a window at a time as they are read."""

    def __init__(self, gpu: Cuda) -> None:
        self._gpu = gpu
        self._regions: dict[int, _native.Region] = {}
        self._windows: dict[int, dict[int, int]] = {}  # By region: where each begins, and where it ends.
        self.are_refused = False

    def __bool__(self) -> bool:
        return bool(self._regions)

    def cover(self, loans: _native.Loans, index: int, region: int, offset: int, size: int) -> bool:
        """Whether the loan's slot is now pinned. Nothing may be queued on the GPU."""
        if region not in self._regions:
            self._regions[region], self._windows[region] = _native.Region(loans, index), {}
        windows = self._windows[region]
        for begin in range(offset - offset % WINDOW_BYTES, offset + size, WINDOW_BYTES):
            needed = min(offset + size, begin + WINDOW_BYTES)
            if windows.get(begin, 0) >= needed:
                continue
            # Pinning beyond the limit would take pages that the keeper does not count.
            end = min(begin + WINDOW_BYTES, self._regions[region].limit_bytes())
            if end < needed or self.are_refused:
                return False
            if windows.pop(begin, None):
                self._gpu.unpin(region + begin)
            try:
                self._gpu.pin(region + begin, end - begin)
            except CudaError as error:
                log.warning("kvtarn: cannot pin near copies (%s); the processor verifies them instead", error)
                self.are_refused = True
                return False
            windows[begin] = end
        return True

    def drop_beyond(self, region: int, offset: int) -> None:
        """A region shrinks from its end, so if one pin is stale then so are those after it."""
        windows = self._windows[region]
        for begin in [begin for begin, end in windows.items() if end > offset]:
            del windows[begin]
            self._gpu.unpin(region + begin)

    def follow_limits(self) -> None:
        for address, region in list(self._regions.items()):
            self.drop_beyond(address, region.limit_bytes())
            if not self._windows[address]:
                del self._regions[address], self._windows[address]

    def close(self) -> None:
        for address in self._regions:
            self.drop_beyond(address, 0)
        self._regions.clear()


def within_windows(offset: int, size: int) -> Iterator[tuple[int, int]]:
    """Cuts a slot into offsets and sizes, since one copy cannot span two pins."""
    end = offset + size
    while offset < end:
        part = min(end - offset, WINDOW_BYTES - offset % WINDOW_BYTES)
        yield offset, part
        offset += part
