"""No setting in SGLang's harmless.txt separates servers by way of another."""

import argparse
import os
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any
from unittest import mock

from edits import new_llama
from harmless_flags import effects
from harness import Pool, wait_until
from kvtarn.engines import _identity
from sglang.srt.runtime_context import get_context
from sglang.srt.server_args import ServerArgs
from test_sglang import configure
from test_sglang_server import Server

HARMLESS = _identity.harmless("kvtarn.engines.sglang", [])


def facts(**arguments: Any) -> _identity.Facts:
    with mock.patch.dict(os.environ):
        configure(**arguments)
        given = {
            name: one for name, one in get_context().resolved_server_args_dict().items() if one is not None
        }
        return _identity.facts_of({"args": given, "env": _identity.environment("SGLANG_", "SGL_")}, HARMLESS)


def test_no_harmless_flag_changes_a_fact_as_the_arguments_are_resolved() -> None:
    ServerArgs.add_cli_args(parser := argparse.ArgumentParser())
    flags = [
        flag for flag in parser._actions if any(fnmatchcase(f"args.{flag.dest}", one) for one in HARMLESS)
    ]
    changed = effects(flags, facts)
    assert len(changed) > 150
    # A decoder with no radix cache is refused.
    assert {flag: names for flag, names in changed.items() if names} == {
        "disaggregation_mode": {"args.disable_radix_cache"}
    }


def test_real_servers_of_other_sizes_and_names_have_the_same_facts(tmp_path: Path, shared_pool: Pool) -> None:
    """The scheduler derives more settings as it starts."""
    model = new_llama(tmp_path / "model")
    flags = ["--max-running-requests=8", "--max-total-tokens=8192", "--served-model-name=other"]
    flags += [
        "--chunked-prefill-size=1024",
        "--mem-fraction-static=0.5",
        "--hicache-ratio=3",
        "--enable-metrics",
    ]
    with (
        Server(model, tmp_path / "first.log", shared_pool) as first,
        Server(model, tmp_path / "second.log", shared_pool, *flags) as second,
    ):
        wait_until(lambda: first.is_up() and second.is_up(), "SGLang is up", timeout=600)
    assert _identity.logged_facts(first.log.read_text()) == _identity.logged_facts(second.log.read_text())
