# What the connector turned off in vLLM

## A trace id turned off vLLM's own cache

A request with unknown arguments goes without the pool. It was salted with them, so that no plain request could find its state in vLLM's cache and save it. With a new trace id in each turn, a server hit 0 of 657 tokens, where one with no connector hit 640.

| Option | Why not, or why |
|---|---|
| No salt, and mark the blocks that must not be saved | The mark must pass to every block that is computed from a marked one, through evictions and other connectors. One that is missed is a wrong answer on every server. |
| **Salt with the names of `vllm_xargs`, and not their values** | Shipped. Such requests share among themselves as they do with no connector, and never with a plain one. |

Token types and `kv_transfer_params` keep their values, since some are known to change the state. `max_load_tokens` is read only by vLLM's offloading, and is now harmless.
A conversation whose turns differ in which arguments they have still misses.

## Dynamo's scheduler was refused

In Dynamo 1.6.1 it calls vLLM's own and measures each step. In its benchmark mode it injects requests whose state is made up, so that stays refused.
Its answers were compared with Llama, and with Gemma 3 under asynchronous scheduling, on vLLM 0.36. Its package brings plug-ins for pytest and for vLLM, so the suite installs it apart. Its runtime was not run, and it asks for vLLM 0.31 itself.

## Servers in different folders shared no image

vLLM hashes the model's path with each medium. The plug-in for the front end now leaves it out. The namespace already names the model.

## Still open: what a decoder gets through NIXL

A prefill server could send the name of its weights along with its blocks. That would not show that a gateway's retry has not read blocks that were freed meanwhile, so the decoder still saves nothing of such a request. Nothing was built.
