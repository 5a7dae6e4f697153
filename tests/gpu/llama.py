"""A model of Llama-3-8B's shape, with random weights and a paged cache, in plain PyTorch."""

import torch
from torch.nn import functional
from torch.nn.attention.bias import causal_lower_right

HIDDEN, HEADS, KV_HEADS, HEAD, MLP, VOCABULARY = 4096, 32, 8, 128, 14336, 128256
BLOCK_TOKENS = 16


class Llama:
    def __init__(self, layers: int, blocks: int, device: torch.device) -> None:
        def weights(rows: int, columns: int) -> torch.Tensor:
            return torch.randn(rows, columns, dtype=torch.bfloat16, device=device) * columns**-0.5

        torch.manual_seed(0)
        self.device = device
        self.embedding, self.head = weights(VOCABULARY, HIDDEN), weights(VOCABULARY, HIDDEN)
        shapes = [((HEADS + 2 * KV_HEADS) * HEAD, HIDDEN), (HIDDEN, HIDDEN), (2 * MLP, HIDDEN), (HIDDEN, MLP)]
        self.layers = [[weights(*shape) for shape in shapes] for _ in range(layers)]
        # As vLLM lays it out by default: [layer, block, token, head, K and V].
        shape = (layers, blocks, BLOCK_TOKENS, KV_HEADS, 2 * HEAD)
        self.cache = torch.zeros(shape, dtype=torch.bfloat16, device=device)
        self.frequencies = 500000 ** -torch.arange(0, 1, 2 / HEAD, device=device)

    def paged_layers(self) -> list[torch.Tensor]:
        return [layer.transpose(1, 2).unsqueeze(1) for layer in self.cache]

    def forward(self, tokens: torch.Tensor, tables: torch.Tensor, first: int) -> torch.Tensor:
        """The last logits of each row of `tokens`, which begin at position `first` of that row of
        `tables`."""
        batch, count = tokens.shape
        positions = torch.arange(first, first + count, device=self.device)
        slots = tables[:, positions // BLOCK_TOKENS] * BLOCK_TOKENS + positions % BLOCK_TOKENS
        angles = (positions[:, None] * self.frequencies).repeat(1, 2)[:, None]
        cos, sin = angles.cos().bfloat16(), angles.sin().bfloat16()
        sin[..., : HEAD // 2] *= -1

        x = self.embedding[tokens]
        for cache, (qkv, out, gate_up, down) in zip(self.cache, self.layers, strict=True):
            heads = functional.linear(functional.rms_norm(x, [HIDDEN]), qkv).view(batch, count, -1, HEAD)
            qk, v = heads.split([HEADS + KV_HEADS, KV_HEADS], dim=2)
            q, k = torch.addcmul(qk * cos, qk.roll(HEAD // 2, -1), sin).split([HEADS, KV_HEADS], dim=2)
            cache.flatten(0, 1)[slots] = torch.cat([k, v], dim=-1)
            if first > 0:
                k, v = cache[tables].flatten(1, 2)[:, : first + count].split(HEAD, dim=-1)
            causal = {"attn_mask": causal_lower_right(count, first + count)} if first else {"is_causal": True}
            attended = functional.scaled_dot_product_attention(
                *(part.transpose(1, 2) for part in (q, k, v)), enable_gqa=True, **causal if count > 1 else {}
            )
            x = x + functional.linear(attended.transpose(1, 2).flatten(2), out)
            gate, up = functional.linear(functional.rms_norm(x, [HIDDEN]), gate_up).chunk(2, dim=-1)
            x = x + functional.linear(functional.silu(gate) * up, down)
        return functional.linear(functional.rms_norm(x[:, -1], [HIDDEN]), self.head)
