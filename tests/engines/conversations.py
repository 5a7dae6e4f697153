"""Counts the prompt tokens that vLLM computes for chats and for an agent's loop, with a pretrained model.

A *sticky* server has no connector and gets every turn, which is the best that a cache can do. The *fleet* is
two servers and a pool. They take turns, and forget their own caches before each, as if they were many.
"""

import argparse
import contextlib
import json
import os
import random
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import kvtarn
from vllm_server import AS_ON_A_GPU, CHUNK, Server, connector, running

QUESTIONS = (
    "Explain {} in detail.",
    "What are the most common mistakes people make about this? Explain each.",
    "Write a short story for a child that teaches this.",
    "Now give me a step-by-step study plan for it.",
    "Compare it with how things were a hundred years ago.",
    "Summarize our whole conversation as an essay.",
)
TOOLS = (
    *("read_file", "write_file", "list_folder", "search_code", "run_tests"),
    *("git_diff", "git_log", "open_issue", "query_metrics", "restart_service"),
)


@dataclass
class Conversation:
    system: str
    messages: list[str]
    longest_answer: int


@dataclass
class Turn:
    prompt_tokens: int
    cached_tokens: int
    answer: list[int]


def chat(topic: str) -> Conversation:
    questions = [question.format(topic) for question in QUESTIONS]
    return Conversation("You are a helpful assistant. Answer thoroughly.", questions, 300)


def agent(task: str) -> Conversation:
    dice, parameters = (
        random.Random(task),
        {"path": "string", "limit": "integer", "reason": "why you need it"},
    )
    uses = {tool: f"Use this to {tool.replace('_', ' ')} in the repository." for tool in TOOLS}
    tools = [{"name": tool, "description": use, "parameters": parameters} for tool, use in uses.items()]

    def line() -> str:
        worker, level = dice.randrange(9), dice.choice(["INFO", "WARN", "ERROR"])
        return f"worker-{worker} {level} {dice.choice(TOOLS)} took {dice.randrange(900)} ms"

    results = ["\n".join(line() for _ in range(dice.randrange(3, 24))) for _ in range(7)]
    messages = [f"Find out why {task}.", *(f"Tool result:\n{result}\nWhat next?" for result in results)]
    return Conversation(
        f"You are a debugging agent. Your tools:\n{json.dumps(tools, indent=1)}", messages, 40
    )


def converse(conversation: Conversation, servers: Sequence[Server]) -> list[Turn]:
    messages, turns = [{"role": "system", "content": conversation.system}], []
    options = {"max_tokens": conversation.longest_answer, "temperature": 0, "return_token_ids": True}
    for number, message in enumerate(conversation.messages):
        server = servers[number % len(servers)]
        if len(servers) > 1:
            server.forget()
        messages.append({"role": "user", "content": message})
        reply = server.post("/v1/chat/completions", messages=messages, **options).json()
        (choice,), usage = reply["choices"], reply["usage"]
        messages.append({"role": "assistant", "content": choice["message"]["content"]})
        cached = (usage["prompt_tokens_details"] or {}).get("cached_tokens", 0)
        turns.append(Turn(usage["prompt_tokens"], cached, choice["token_ids"]))
    return turns


@contextlib.contextmanager
def sticky_and_fleet(logs: Path, address: str, chunk_tokens: int = CHUNK) -> Iterator[Sequence[Server]]:
    """Only float32 gives the same tokens with any cache as without."""
    model, settings = Path(os.environ["PRETRAINED_MODEL"]), connector(address, chunk_tokens=chunk_tokens)
    flags = (
        "--dtype=float32",
        "--block-size=32",
        "--max-model-len=8192",
        f"--kv-cache-memory-bytes={640 << 20}",
    )
    kinds = {"sticky": None, "first": settings, "second": settings}
    with running(
        *(Server(model, logs / f"{n}.log", kinds[n], *flags, **AS_ON_A_GPU) for n in kinds)
    ) as servers:
        yield servers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chunk-tokens", type=int, default=CHUNK)
    chunk_tokens = parser.parse_args().chunk_tokens
    kinds = {
        "chat": [
            chat("how vaccines train the immune system"),
            chat("planning a two-week trip through Japan"),
        ],
        "agent": [agent("the checkout service times out"), agent("the nightly export is missing rows")],
    }
    with (
        tempfile.TemporaryDirectory() as logs,
        kvtarn.local_pool(nodes=6, memory="512MiB") as pool,
        sticky_and_fleet(Path(logs), pool.address, chunk_tokens) as servers,
    ):
        for kind, conversations in kinds.items():
            runs = [
                [t for one in conversations for t in converse(one, s)] for s in (servers[:1], servers[1:])
            ]
            sticky, fleet = (sum(turn.prompt_tokens - turn.cached_tokens for turn in run) for run in runs)
            same = sum(one.answer == other.answer for one, other in zip(*runs, strict=True))
            print(
                f"{kind}: the fleet computed {fleet} prompt tokens, and the sticky server {sticky}.", end=" "
            )
            print(f"That is {fleet / sticky:.2f} times. {same} of {len(runs[0])} answers were the same.")


if __name__ == "__main__":
    main()
