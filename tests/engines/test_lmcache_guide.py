"""The four steps of docs/lmcache.md, as they are written."""

import json
import subprocess
from pathlib import Path

import vllm
from edits import new_llama
from guides import blocks, words
from harness import Pool, wait_until
from test_lmcache_behind_vllm import LMCacheServer
from vllm_server import Server, agree, new_prompt, running


def test_the_guides_servers_save_and_restore_a_prompt(tmp_path: Path, shared_pool: Pool) -> None:
    (adapter,) = blocks("lmcache.md", "json", shared_pool.address)
    assert f"vllm {vllm.__version__.partition('+')[0]} serve" in adapter
    (tmp_path / "adapter.json").write_text(adapter)
    check, start, flags = (words(one, tmp_path) for one in blocks("lmcache.md", "sh", shared_pool.address))
    checked = subprocess.run(check, capture_output=True, text=True, check=True)
    assert "All 32 keys data verified OK" in checked.stdout + checked.stderr

    before, settings = shared_pool.status()["objects"], json.loads(flags[1])
    with LMCacheServer(tmp_path / "cache.log", start) as cache:
        wait_until(lambda: cache.metrics() is not None, "LMCache is up", timeout=600)
        settings["kv_connector_extra_config"] |= cache.connector()["kv_connector_extra_config"]  # Its port.
        model, flags[1] = new_llama(tmp_path / "model"), json.dumps(settings)
        with running(Server(model, tmp_path / "log", None, *flags, "--dtype=float32")) as (server,):
            computed = server.ask(prompt := new_prompt(1030, "guide"))
            wait_until(lambda: shared_pool.status()["objects"] == before + 4, "it is saved", timeout=300)
            server.forget()
            assert agree(restored := server.ask(prompt), computed) and restored.cached_tokens == 1024
