"""Records prompts as a trace for `kvtarn plan` (docs/benchmarks.md has the format)."""

import hashlib
import json
import os
import time
from collections.abc import Iterable

from kvtarn import MAX_KEYS_PER_CALL, MAX_OBJECT_BYTES
from kvtarn.engines._cache import log


class Trace:
    """Its times are dates, and its ids follow from the keys, so several servers' lines make one trace."""

    def __init__(self, path: str, namespace: str, chunk_bytes: int) -> None:
        try:
            self._file: int | None = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        except OSError as error:
            raise ValueError(f"kvtarn: cannot write to the trace_file {path}: {error.strerror}") from None
        self._salt = hashlib.blake2s(namespace.encode()).digest()
        self._chunk_bytes = min(chunk_bytes, MAX_OBJECT_BYTES)
        self._last_ms = 0

    def record(self, keys: Iterable[bytes]) -> None:
        """`keys` has one for each chunk of a prompt."""
        if self._file is None:
            return
        self._last_ms = max(self._last_ms, time.time_ns() // 1_000_000)
        # Every JSON reader keeps 53 bits.
        ids = [int.from_bytes(hashlib.blake2s(self._salt + key).digest()[:8]) >> 11 for key in keys]
        fields = {"timestamp": self._last_ms, "hash_ids": ids[:MAX_KEYS_PER_CALL]}
        line = (json.dumps(fields | {"chunk_bytes": self._chunk_bytes}) + "\n").encode()
        try:
            while line:
                line = line[os.write(self._file, line) :]
        except OSError as error:
            log.error("kvtarn: the trace ends here, perhaps within its last line: %s", error.strerror)
            self.close()

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)
            self._file = None
