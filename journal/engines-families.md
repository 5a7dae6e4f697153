# The newest families of models

*This was [set aside](set-aside.md) after 0.4.0, and shipped in 0.6.0.*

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

## Rings, and context parallelism

The four families above were written after 0.4.0, and shipped only in 0.6.0. Qwen4 and DeepSeek-V4.1 followed then, with every kernel in plain PyTorch on vLLM's own caches.

| | What the connector does | Why |
|---|---|---|
| A ring | Stores nothing | It holds the tokens of a group that is still open, and a hit ends with a whole block, which closes every group. vLLM's own cache does the same. |
| Other models' rings | Refuses | The same rule should hold for GLM-5-Next, HY-V4-Flash and Step-5. Nobody has written their kernels' stand-ins. |
| V4.1's replayed windows | Refuses, and names the flag | vLLM rebuilds a window from only its own tokens. What is computed next then depends on where the hit ended, which no key names. |
| Decode context parallelism | A block is as many times longer, and each rank has its own keys | Ranks with the same heads hold different tokens. With latent attention, ranks beyond the context's could share, and do not yet. |
| DeepSeek-V4 in SGLang | Refuses | Not tried. It needs stand-ins for a whole backend and for the copies of two more kinds of host pool. |

Qwen4's backend says that it supports no connector. vLLM reads that only when it chooses among backends, and this model names its own.
None of the new families gets a seal behind LMCache, where none was compared.

**Two comparisons failed at first, for one reason.** After a restored answer, the server without the connector had a hit of another length: 768 tokens against 1,024 for DeepSeek-V4, and 1,024 against 512 for Qwen4.
The rest was then computed in other steps, which rounds differently. That moved V4's log-probabilities by up to 0.001. It moved one of Qwen4's by 0.28, probably since a rounded score picked another group.
Both servers now have the same hit, and must agree bit for bit.
