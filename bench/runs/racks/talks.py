"""Conversations that begin at random, however slow the store is, and whose turns go to random servers."""

import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass

PIECES = 4
WRITE_COST = (PIECES + 1) / PIECES
_PAST_S = 40  # Hardly any conversation lasts longer.


@dataclass(frozen=True)
class Turn:
    at: float
    server: int
    keys: list[str]
    known: int  # So many of its keys are in a cache that never fails.

    @property
    def chunks_to_move(self) -> float:
        return self.known + WRITE_COST * (len(self.keys) - self.known)


def _popular(draw: random.Random, texts: list[list[str]], flatness: int) -> list[str]:
    return draw.choices(texts, [1 / (rank + flatness) for rank in range(len(texts))])[0]


class Talks:
    """Each has a system prompt, and half have a document. Both are the same for every seed."""

    def __init__(self, servers: int) -> None:
        draw, self._servers = random.Random(0), servers
        self._systems = [[f"system{n}/{i}" for i in range(draw.randint(1, 3))] for n in range(16)]
        lengths = [min(32, math.ceil(draw.lognormvariate(1.6, 0.8))) for _ in range(200)]
        self._documents = [
            _popular(draw, self._systems, 1) + [f"document{n}/{i}" for i in range(length)]
            for n, length in enumerate(lengths)
        ]
        samples = [turn for _ in range(4000) for turn in self._talk(draw, "sample", 0)]
        self._chunks_a_talk = sum(turn.chunks_to_move for turn in samples) / 4000

    def _talk(self, draw: random.Random, name: str, at: float) -> Iterator[Turn]:
        keys = _popular(draw, self._documents, 3) if draw.random() < 0.5 else _popular(draw, self._systems, 1)
        for _ in range(12):
            known, keys = len(keys), keys + [f"{name}/{len(keys) + i}" for i in range(draw.randint(1, 3))]
            yield Turn(at, draw.randrange(self._servers), keys, known)
            at += 2 + draw.expovariate(1 / 3)
            if draw.random() < 0.25:
                return

    def schedule(
        self, seed: int, end_s: float, chunks_per_s: Callable[[float], float]
    ) -> tuple[list[list[Turn]], list[Turn]]:
        """What is to be stored first, in rounds, and then the turns in order."""
        draw, top = random.Random(seed), max(map(chunks_per_s, range(math.ceil(end_s))))
        at, earlier, turns = float(-_PAST_S), [], []
        while (at := at + draw.expovariate(top / self._chunks_a_talk)) < end_s:
            # A talk is silent while the load is under its mark.
            mark, talk = draw.uniform(0, top), list(self._talk(draw, f"talk{at:.6f}", at))
            heard = [turn for turn in talk if 0 <= turn.at < end_s and mark < chunks_per_s(turn.at)]
            known = talk[0].known
            if heard and (past := [turn for turn in talk if turn.at < 0]):
                earlier.append(Turn(0, past[-1].server, past[-1].keys, known))
                known = len(past[-1].keys)
            for turn in heard:
                turns.append(Turn(turn.at, turn.server, turn.keys, known))
                known = len(turn.keys)
        systems = [Turn(0, draw.randrange(self._servers), keys, 0) for keys in self._systems]
        documents = [
            Turn(0, draw.randrange(self._servers), keys, sum(key.startswith("system") for key in keys))
            for keys in self._documents
        ]
        return [systems, documents, earlier], sorted(turns, key=lambda turn: turn.at)
