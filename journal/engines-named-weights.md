# Adapters, new weights and priorities

Requests for a LoRA adapter never used the pool, a server left it for good when its weights changed, and one with priorities could not save. Each had been the quick cure for a wrong answer
([adapters](bugs/vllm-retrained-adapter.md), [priorities](bugs/priority-poisons-pool.md)). The options below were judged by reading vLLM 0.32 and 0.36.

## Naming an adapter

[Earlier](engine-adapters.md#what-a-request-or-a-model-brings) we rejected hashing the tensors in each worker, for two reasons. Both have an answer, and there were three more hazards.

| Hazard | Answer |
|---|---|
| The scheduler needs the name before a worker has read the adapter | A server reads it when it is added, and the scheduler asks then. Until it knows, requests go without the pool. |
| vLLM's own cache goes by the path, and would hand us old state to save | Requests get a salt that changes with the adapter. |
| A worker reads the files again after evicting the adapter, and they may have changed | It hashes at each read. After a difference no worker publishes until the scheduler has heard. The scheduler also compares the files' sizes and times for each request, so that one does not load the old state first. |
| A request runs through a change, and later the change is undone | Its mixed state lies in vLLM's cache. So the salt is random, and not the hash. The pool's keys come from a second chain of hashes, without the salt, the name or the path. |
| On a CPU the tensors may still map the file | They are copied. |

The price is a SHA-256 of the adapter at each read, a few `stat` calls for each request, and hashing its prompt three times.

We first bypassed requests that have `load_inplace` set. vLLM 0.32 leaves that flag on every later request for an adapter that was loaded with it, so those got no hits. The worker's hash covers the case anyway.

SGLang's backend sees only hashes, and cannot tell which adapter a page belongs to. Nothing changed there.

## Naming new weights

| Name | Verdict |
|---|---|
| vLLM's weight version | Free. But trainers count 1, 2, 3, and a second run with the same `revision` would get the first one's state. |
| A hash of the parameters | vLLM has the code. But it misses buffers. And on a CPU the linear layers' parameters are empty, since the kernels keep a packed copy. We found that only when a test could not write to them. |
| Both | Chosen. A wrong answer needs both to fail at once. |

Hashing stops the server for as long as it takes to copy each rank's weights to the host. That was not measured on a GPU. The hashes are of each rank's share, so servers of different sizes do not share under a version.

vLLM's cache of encoded media does not know of a change either, and a salt does not reach it. So requests with media go without the pool under a version.

## Priorities

vLLM names a step's blocks in its cache as it allocates them, and under priorities it can take a request out of that step again. We had refused such servers because a connector is not told which
blocks those are. But at the moment of the preemption they are simply the request's blocks beyond its computed tokens. The connector wraps that one method, and takes them out of the cache.

A recurrent state can also lie in a block that is not in the request's table, so those models stay refused.

## Ray

vLLM's present executor for Ray is a subclass of `mp` with the same queues, and needed no change. vLLM does not offer Ray on a CPU, so the test gives Ray's count of GPUs as the CPU's devices.
The older executor, with compiled graphs, takes steps and other calls by different routes. The connector relies on their order, so that one stays refused.
