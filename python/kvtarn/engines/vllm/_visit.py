"""What the scheduler's half knows of one request."""

from dataclasses import dataclass, field

from vllm.v1.request import Request

from kvtarn.engines._paged import Chunk
from kvtarn.engines._parts import Part
from kvtarn.engines._search import Search
from kvtarn.engines.vllm._names import Names


@dataclass
class Visit:
    """The stay of a request that may use the pool, until it finishes or is preempted."""

    request: Request
    names: Names
    preemptions: int
    prompt_tokens: int  # NIXL's connector may shorten the prompt after it has arrived.
    chunks: int  # How many whole chunks it had when the stay began.
    search: Search
    saves_answer: bool
    waited_from: float | None = None  # When the scheduler first wanted the search's answer.
    is_answered: bool = False
    lookup_s: float = 0  # How long it then waited.
    outcome: str = "miss"  # What ended the hit.
    local_tokens: int = 0
    hit_tokens: int = 0  # Where the pool's hit ends, whether or not it is loaded.
    hit_chunks: int = 0  # The whole chunks that it draws on. The rest is a tail.
    declined: bool = False  # The hit is faster to recompute.
    admitted: bool = False
    loaded: bool = False  # By this connector. Under MultiConnector, another's hit may have been taken.
    was_retried: bool = False  # Its load has failed, and the scheduler has since tried to find it room.
    # After how many chunks the prompt parts from others that the pool has seen, if windows or states are
    # missing there. Saving them lets the next prompt with that prefix hit.
    junction: int = 0
    in_pool: set[Part] = field(default_factory=set)  # The parts that the pool has, or has been offered.
    scheduled_tokens: int = 0  # Where its last step ends, with any draft tokens.
    next_save: int = 0  # The chunks before this one have been considered for saving.
    # The prompt's tail is yet to be saved, as soon as it is computed. Otherwise a tail waits for the
    # request's end, since the answer may fill its chunk.
    owes_prompts_tail: bool = False

    def is_over(self) -> bool:
        request = self.request
        return (self.preemptions, self.prompt_tokens) != (request.num_preemptions, request.num_prompt_tokens)

    def chunk(self, part: Part, blocks: list[int], offset: int = 0) -> Chunk:
        return Chunk(self.names.name(part), part.group, part.end - part.first, blocks, offset)
