"""The operator's word on which files an engine without the guard has read. LMCache's server cannot see that.

The word is DIGEST@TIME: at that time, no engine was running on files other than those with this digest. It
holds for as long as the files have not been touched since, whichever process restarts. Contents alone would
not do, since an engine may have read an edit that was then undone.
"""

import hashlib
import json
import re
import time
from collections.abc import Sequence

from kvtarn.engines import _files, _identity

ENTRY = re.compile(r"([0-9a-f]{32})@(\d+(?:\.\d+)?)")


class Trust:
    def __init__(self, entries: Sequence[str], engine: str, harmless: Sequence[str]) -> None:
        now, parts = time.time(), (entry.split("@") for entry in entries)
        self._entries = [(digest, min(float(since), now)) for digest, since in parts]
        self._words, self._harmless = re.findall(r"""[^\s=,'"{}\[\]]+""", engine), harmless
        self._offered_at: dict[str, float] = {}  # Kept while it would hold, so that it is logged once.

    def digest_of(self, model: str) -> str:
        """Of the files that the model and the command line name. Raises unless an entry holds for them."""
        present = self._digest(model, now := time.time())
        if not any(present == digest == self._digest(model, since) for digest, since in self._entries):
            if self._digest(model, self._offered_at.setdefault(model, now)) != present:
                self._offered_at[model] = now
            raise LookupError(
                f"it is not known which files of {model} its engine has read, so its state is not shared. If "
                f"every engine has started since their last edit, add "
                f'"{present}@{self._offered_at[model]:.6f}" to the list in trust_engine'
            )
        return present

    def _digest(self, model: str, since: float) -> str:
        files = {"files": _files.of_words([model, *self._words], since)}
        facts = _identity.facts_of(files, self._harmless)
        return hashlib.sha256(json.dumps(facts, sort_keys=True).encode()).hexdigest()[:32]
