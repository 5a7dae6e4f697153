# The newest families of models

**Problem.** The connector refused seven families that vLLM 0.36 serves. The rule is to accept a kind of layer only once its answers after a restore
have been compared with those of a server that has no connector, and no GPU could be had.

The guess was that all of them need a GPU. That was wrong for four.

| Family | Its caches | What it took to serve it on a CPU | Now |
|---|---|---|---|
| LFM2 | A short convolution's state, and full attention | vLLM's RoPE kernel turned off | Accepted |
| Mistral Large 4 | Latent attention and an indexer. Layers share both. | The plain PyTorch written for DeepSeek-V3.2 | Accepted |
| DeepSeek-V4 | Windows, compressed attention, an indexer, and the compressors' states | vLLM's own kernels, and three small ones that describe a batch | Accepted |
| MiniMax-M3 | Attention to chosen blocks, and an indexer | Its whole attention in plain PyTorch, on vLLM's own caches | Accepted |
| Inkling | Full attention and windows, also for its convolutions | Its attention, convolutions and norms are all fused kernels. Not tried. | Refused |
| DeepSeek-V4.1, GLM-5-Next, Step-5 | Ring buffers, which vLLM offers to no cache | Not tried | Refused |

Nothing changed in what the connector stores. vLLM describes DeepSeek-V4's compressors as windows of 8 and 128 tokens.

## Would the comparison notice?

Each cache in turn was loaded as zeros. These are the log-probabilities of the first token, for one prompt.

| Loaded as zeros | DeepSeek-V4, 3,072 tokens | Mistral Large 4, 1,024 tokens |
|---|---|---|
| Nothing; and with no hit at all | -2.8878 | -4.852 |
| A window | another token, -3.1003, another token | |
| Compressed or latent attention | -3.2251, -3.9688 | another token |
| The indexer | -2.8851 | another token |
| A compressor of 4 tokens | -2.8880, -2.8873 | |
| The compressor of 128 tokens | -2.8878 | |

Either of MiniMax-M3's caches changed the token. The usual tolerance of 0.002 would miss a compressor, so DeepSeek-V4 is compared bit for bit. The last compressor has nothing pending at the end of a chunk,
and is stored all the same, since vLLM says that a hit needs it.

## What went wrong

- LFM2 first failed the comparison. It also disagreed with itself and with transformers when there was no connector. Layer by layer, the first difference was in attention,
  and it went with the RoPE kernel.
- Accepting vLLM's `SHORT_CONV` kind would have let in the layers of two other families, which claim that kind. So the class is named. Likewise DeepSeek-V4.1 has V4's names
  for its classes, so V4 is known by its package.

None of the four has been run on a GPU, with speculation, or in a crowd that preempts.
