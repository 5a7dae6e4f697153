"""Edits that an operator makes to a model's folder, after which the weights and the flags are as before."""

import json
import time
from pathlib import Path
from typing import Any

import tiny_models


def new_llama(folder: Path) -> Path:
    return tiny_models.save(tiny_models.build("llama"), folder)


def edit(file: Path, **changes: Any) -> None:
    file.write_text(json.dumps((json.loads(file.read_text()) if file.exists() else {}) | changes))


def edit_later(file: Path, **changes: Any) -> None:
    """Files are dated by a clock that lags by a few milliseconds. An engine takes seconds to read one."""
    now = time.time()
    edit(file, **changes)
    while file.stat().st_ctime <= now:
        edit(file, **changes)


def add_yarn(model: Path) -> None:
    """The usual way to lengthen a context."""
    yarn = {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 4096, "rope_theta": 10000}
    edit(model / "config.json", rope_parameters=yarn, max_position_embeddings=4 * 4096)


def swap_two_words(folder: Path) -> None:
    """DeepSeek-V4.1 groups tokens by their spelling, and MiniCPM-V 4.7 finds images by their marks."""
    words = json.loads((file := folder / "tokenizer.json").read_text())["model"]
    edit(file, model=words | {"vocab": words["vocab"] | {"w1": 2, "w2": 1}})
