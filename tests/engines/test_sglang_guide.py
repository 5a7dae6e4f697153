"""The first steps of docs/sglang.md, as they are written."""

from pathlib import Path

from edits import new_llama
from guides import blocks, words
from harness import Pool, wait_until
from test_sglang_server import Server
from vllm_server import agree, new_prompt

ON_A_CPU = ("--hicache-io-backend=direct", "--hicache-mem-layout=page_first_direct")


def test_the_guides_server_restores_a_prompt(tmp_path: Path, shared_pool: Pool) -> None:
    (tmp_path / "kvtarn.json").write_text(blocks("sglang.md", "json", shared_pool.address)[0])
    command = words(blocks("sglang.md", "sh", shared_pool.address)[0], tmp_path)
    assert command[:5] == ["python", "-m", "sglang.launch_server", "--model-path", "MODEL"]
    with Server(new_llama(tmp_path / "model"), tmp_path / "log", None, *command[5:], *ON_A_CPU) as server:
        wait_until(server.is_up, "SGLang is up", timeout=600)
        computed = server.ask(prompt := new_prompt(1030, "guide"))

        def restores() -> bool:
            """With the default settings it may give up a lookup or a load."""
            server.forget()
            assert agree(answer := server.ask(prompt), computed)
            return answer.cached_tokens == 1024

        wait_until(restores, "the prompt is restored", timeout=300)
