"""What goes wrong in one engine must not reach the others, and what the pool refuses must not stop it."""

from unittest import mock

import pytest
import stress
import tiny_models
from stepped_engine import SteppedEngine
from vllm.model_executor.layers.attention import Attention
from vllm_server import AS_ON_A_GPU, CHUNK, Server, connector, new_prompt, running


def test_neither_a_step_that_fails_nor_the_next_is_saved(tmp_path, shared_pool):
    """A server has often queued the next step already, which builds on the blocks of the one that failed."""
    folder = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    settings = connector(shared_pool.address, wait_for_saves=True, staging_mib=64)
    with SteppedEngine(folder, settings, max_num_batched_tokens=2 * CHUNK) as engine:
        before = shared_pool.status()["objects"]
        try:
            raise LookupError("The engine's caller is handling this, which is no failure of a step.")
        except LookupError:
            engine.ask(new_prompt(CHUNK + 1, "sound"))
        assert shared_pool.status()["objects"] == (before := before + 2)

        name = engine.add(new_prompt(5 * CHUNK, "fails"))
        with mock.patch.object(Attention, "forward", side_effect=MemoryError), pytest.raises(MemoryError):
            engine.finish(name)
        engine.finish(name)
        assert shared_pool.status()["objects"] == before


def test_a_server_whose_token_may_only_read_goes_on_answering(tmp_path, make_pool):
    pool, model = make_pool(meta=1, nodes=2, token="the-token-of-this-pool"), tiny_models.build("llama")
    folder = tiny_models.save(model, tmp_path / "model")
    settings = connector(pool.address, wait_for_saves=True, staging_mib=64)
    variables = AS_ON_A_GPU | {"KVTARN_TOKEN": pool.token("--read=default/*")}
    with running(Server(folder, tmp_path / "log", settings, "--dtype=float32", **variables)) as (server,):
        for n in range(3):
            stress.check(model, prompt := new_prompt(2 * CHUNK + 9, n), server.ask(prompt))
    assert "Such calls count as misses" in server.log.read_text()
