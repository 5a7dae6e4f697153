"""vLLM's engine inside this process, a step at a time, so that its steps can be counted and timed."""

import contextlib
import itertools
import os
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import vllm
from vllm.sampling_params import StructuredOutputsParams
from vllm_server import ENVIRONMENT


@dataclass
class FirstToken:
    steps: int
    seconds: float
    last_step_s: float  # Of the step that gave the token.
    cached_tokens: int
    token: int


class SteppedEngine(contextlib.AbstractContextManager):
    def __init__(self, model: Path, connector: dict | None, threads: int = 1, **options) -> None:
        variables = {"OMP_NUM_THREADS": str(threads)}
        options = {"max_model_len": 2048, "kv_cache_memory_bytes": 64 << 20, "dtype": "float32"} | options
        arguments = vllm.EngineArgs(
            model=str(model),
            enforce_eager=True,
            kv_transfer_config=connector and vllm.config.KVTransferConfig(**connector),
            **{"async_scheduling": False} | options,
        )
        # vLLM 0.32 reads the __dict__ of everything in every module, which llvmlite's library takes for a
        # symbol. Its own workers have not imported that by then, but another test in this process may have.
        if llvmlite := sys.modules.get("llvmlite.binding.ffi"):
            llvmlite.lib._fntab["__dict__"] = {}
        with mock.patch.dict(os.environ, {"VLLM_ENABLE_V1_MULTIPROCESSING": "0"} | ENVIRONMENT | variables):
            self._engine = vllm.LLMEngine.from_engine_args(arguments)
        self.core = self._engine.engine_core.engine_core
        self.scheduler = self.core.scheduler
        self._names = map(str, itertools.count())
        self._steps = 0
        self._added: dict[str, tuple[int, float]] = {}
        self._answered: dict[str, FirstToken] = {}

    def __exit__(self, *exception) -> None:
        self._engine.engine_core.shutdown()

    def add(self, prompt: list[int], max_tokens: int = 1, regex: str | None = None, **options) -> str:
        grammar = StructuredOutputsParams(regex=regex) if regex else None
        name = next(self._names)
        self._added[name] = (self._steps, time.perf_counter())
        self._engine.add_request(
            name,
            {"prompt_token_ids": prompt},
            vllm.SamplingParams(
                temperature=0, max_tokens=max_tokens, ignore_eos=True, structured_outputs=grammar
            ),
            **options,
        )
        return name

    def wait_for_lookups(self) -> None:
        """So that the next step takes up every request."""
        for visit in self.scheduler.connector._planner._visits.values():
            while not visit.search.is_answered(0, time.monotonic()):
                time.sleep(0.001)

    def abort(self, name: str) -> None:
        self._engine.abort_request([name])

    def step(self) -> None:
        step_began = time.perf_counter()
        outputs = self._engine.step()
        self._steps += 1
        for output in filter(lambda output: output.request_id in self._added, outputs):
            steps, began = self._added.pop(output.request_id)
            self._answered[output.request_id] = FirstToken(
                self._steps - steps,
                time.perf_counter() - began,
                time.perf_counter() - step_began,
                output.num_cached_tokens,
                output.outputs[0].token_ids[0],
            )
        if not outputs:
            time.sleep(0.001)  # As the server does.

    def finish(self, name: str) -> FirstToken:
        while name not in self._answered:
            self.step()
        return self._answered.pop(name)

    def ask(self, prompt: list[int]) -> FirstToken:
        return self.finish(self.add(prompt))

    def idle(self) -> None:
        while self.scheduler.has_requests():
            self.step()

    def forget(self) -> None:
        """Runs until it is idle, and empties its own cache."""
        self.idle()
        assert self._engine.reset_prefix_cache()
