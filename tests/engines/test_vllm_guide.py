"""The first steps of docs/vllm.md, as they are written."""

from pathlib import Path

from edits import new_llama
from guides import blocks, words
from harness import Pool, wait_until
from vllm_server import Server, agree, new_prompt, running


def test_the_guides_server_restores_a_prompt(tmp_path: Path, shared_pool: Pool) -> None:
    (tmp_path / "kvtarn.json").write_text(blocks("vllm.md", "json", shared_pool.address)[0])
    command = words(blocks("vllm.md", "sh", shared_pool.address)[0], tmp_path)
    assert command[:3] == ["vllm", "serve", "MODEL"]  # A CPU's build is started another way.
    model, flags = new_llama(tmp_path / "model"), [*command[3:], "--dtype=float32"]
    with running(Server(model, tmp_path / "log", None, *flags)) as (server,):
        computed = server.ask(prompt := new_prompt(1030, "guide"))

        def restores() -> bool:
            """With the default settings it may compute a hit, or give up a lookup."""
            server.forget()
            assert agree(answer := server.ask(prompt), computed)
            return answer.cached_tokens == 1024

        wait_until(restores, "the prompt is restored", timeout=300)
