# In SGLang, an image's state depended on where a step ended

**Found by** a tester of the connectors, as a lead. SGLang's own masks confirm it. No wrong answer was shown on a server, since those kernels need a GPU.

**Cause.** Gemma 3 and 4 attend both ways within an image only if one step holds all of it. Otherwise SGLang falls back to causal attention.
`chunked_prefill_size`, the rest of the batch, and a hit that ends inside the image all decide that. No key covers them.

**Fix.** Under a backend that may attend both ways, a lookup ends before the first medium. Counting `chunked_prefill_size` in the namespace would leave
the other two causes. Refusing the server would lose its text too.

**Cost.** Such a server restores nothing from the first medium on. It still saves those pages, and the pool evicts them unread.

**Test.** `tests/engines/test_sglang_images.py`.
