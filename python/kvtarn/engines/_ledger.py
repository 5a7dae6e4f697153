"""Which weights an engine's workers have, and which they had when each request arrived.

A request's state is named when the request arrives, and is computed or used later. The rule:

    State is saved, and state from any cache is used, only if its name is still true in that step.

`Ledger.is_true` is the one test of that. Weights that have been replaced never come back, even if equal ones
follow. So a name that is true once a step's report has been heard was true throughout that step.
"""

import secrets
from dataclasses import dataclass, field


@dataclass(eq=False)
class Weights:
    """The model's or an adapter's, from when the workers got them until they are replaced."""

    # The same on every server. Empty for those that the namespace names, and None if nothing names them.
    name: bytes | None = None
    # The engine's own cache does not know of a change, and a request that runs through one leaves state there
    # that is right for neither weights. So their requests get a salt that no others ever have.
    salt: str = field(default_factory=secrets.token_hex)
    are_replaced: bool = False


class Ledger:
    def __init__(self) -> None:
        # These alone have no salt, so that a router can compute the hashes of a plain request.
        self.model = Weights(b"", salt="")
        self._adapters: dict[int, Weights] = {}
        self._requests: dict[str, list[Weights]] = {}

    def replace_model(self, name: bytes | None = None) -> None:
        self.model.are_replaced = True
        self.model = Weights(name)

    def adapter(self, number: int) -> Weights:
        """Until the workers have read it, this stands for whatever they will read first."""
        return self._adapters.setdefault(number, Weights())

    def name_adapter(self, number: int, name: bytes, *, is_first_read: bool) -> None:
        if not is_first_read:
            self.adapter(number).are_replaced = True
            del self._adapters[number]
        assert self.adapter(number).name is None
        self.adapter(number).name = name

    def enter(self, request: str, adapter: int | None = None) -> list[Weights]:
        """Gives the weights after which the new request's state is named."""
        self._requests[request] = [self.model] if adapter is None else [self.model, self.adapter(adapter)]
        return self._requests[request]

    def leave(self, request: str) -> None:
        """The request has finished, or will take no more state from any cache."""
        self._requests.pop(request, None)

    def is_misnamed(self, request: str) -> bool:
        return not self.is_true(self._requests.get(request, []))

    @staticmethod
    def is_true(weights: list[Weights]) -> bool:
        return not any(one.are_replaced for one in weights)
