"""The connector of release 0.2.0, from the folder that OLD_ADAPTERS names, on the present client."""

import os

import kvtarn.engines

kvtarn.engines.__path__[:] = [os.environ["OLD_ADAPTERS"]]

from kvtarn.engines.vllm import KvtarnConnector  # noqa: E402

__all__ = ["KvtarnConnector"]
