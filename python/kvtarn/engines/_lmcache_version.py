"""Refuses, on import, a version of LMCache that has not been tested."""

import importlib.metadata

from kvtarn.engines._versions import check_version

check_version("LMCache", importlib.metadata.version("lmcache"))
