"""Conversations that crowd a server, and a check of every answer against what transformers computes."""

import contextlib
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
import torch
from vllm_server import Answer, Server, new_prompt

GROWERS = 16


def check(model, prompt: list[int], answer: Answer) -> None:
    """Compares an answer with what transformers computes from nothing."""
    with torch.inference_mode():
        tokens = torch.tensor([prompt + answer.tokens[:-1]])
        expected = model(tokens, logits_to_keep=len(answer.tokens)).logits[0].log_softmax(-1)
    chosen = expected[range(len(answer.tokens)), answer.tokens].tolist()
    assert answer.logprobs == pytest.approx(expected.max(-1).values.tolist(), abs=2e-3)
    assert answer.logprobs == pytest.approx(chosen, abs=2e-3)


def hang_up(server: Server, prompt: list[int], after_s: float) -> None:
    request = {"prompt": prompt, "max_tokens": 200, "temperature": 0, "ignore_eos": True}
    with contextlib.suppress(requests.Timeout):
        requests.post(f"{server.url}/v1/completions", json=request, timeout=(60, after_s))


def crowd(
    model, servers: list[Server], seed: str, ask: Callable[..., Answer] = Server.ask, users: int = 8
) -> list[Answer]:
    """Each user has three turns, after one of two system prompts, and hangs up on some before asking again.

    A turn goes to any of the servers. Give them caches of 4,200 tokens at most, so that they evict.
    Lastly each server gets requests that fit in that at first and then outgrow it, so it must preempt.
    """

    def converse(user: int) -> list[tuple[list[int], Answer]]:
        dice, turns = random.Random(f"{seed} {user}"), []
        prompt = new_prompt(530, f"{seed} system {user % 2}")
        for turn in range(3):
            prompt = prompt + new_prompt(dice.randrange(20, 300), f"{seed} {user} {turn}")
            if dice.random() < 0.4:
                hang_up(dice.choice(servers), prompt, after_s=0.005 + dice.random() / 5)
            turns.append((prompt, ask(dice.choice(servers), prompt, max_tokens=dice.randrange(60, 180))))
            prompt = prompt + turns[-1][1].tokens
        return turns

    def grow(number: int) -> tuple[list[int], Answer]:
        prompt = new_prompt(250, f"{seed} grows {number}")
        return prompt, ask(servers[number % len(servers)], prompt, max_tokens=150)

    with ThreadPoolExecutor(users + GROWERS * len(servers)) as threads:
        turns = [turn for some in threads.map(converse, range(users)) for turn in some]
        turns += threads.map(grow, range(GROWERS * len(servers)))
    for prompt, answer in turns:
        check(model, prompt, answer)
    return [answer for _, answer in turns]
