"""The layouts with which the adapters have their state packed. A wrong one costs only the saving."""

import collections
import math
from collections.abc import Iterable, Sequence

from kvtarn import MAX_OBJECT_BYTES, Layout


def layout_of(tensors: Iterable[tuple[object, Sequence[int]]]) -> Layout | None:
    """For tensors that lie end to end in a block. Each is a type, and a shape that ends with tokens and a
    row. None unless all are bfloat16, and alike in those two axes."""
    planes: collections.Counter[tuple[int, ...]] = collections.Counter()
    for dtype, shape in tensors:
        if str(dtype) != "torch.bfloat16" or len(shape) < 2:
            return None
        planes[tuple(shape[-2:])] += math.prod(shape[:-2])
    if len(planes) != 1:
        return None
    [((tokens, row), count)] = planes.items()
    if not 0 < count * tokens * row <= MAX_OBJECT_BYTES // 2:
        return None
    return Layout("bfloat16", planes=count, block_tokens=tokens, row=row)


def commonest(layouts: Iterable[Layout | None]) -> Layout | None:
    """A publish has one layout, though it may hold the state of several groups of layers."""
    counts = collections.Counter(filter(None, layouts))
    return max(counts, key=counts.__getitem__, default=None)
