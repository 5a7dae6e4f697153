"""kvtarn as a `dynamic` storage backend for SGLang's HiCache. See docs/sglang.md."""

import sglang

from kvtarn.engines._versions import check_version

# Before the imports that another version would fail, with a less helpful message.
check_version("SGLang", sglang.__version__)

from kvtarn.engines.sglang._storage import KvtarnStorage  # noqa: E402

__all__ = ["KvtarnStorage"]
