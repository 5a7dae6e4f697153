# Which images may share state?

vLLM hashes a client's `uuid` in place of an image's contents. Within one server that is its documented behaviour. With a pool, a second image under the same `uuid` was answered about the first, on any server.

| Option | Result |
|---|---|
| Tell in the scheduler | It sees only a string. In 0.32 a `uuid` may be any hash; in 0.36 one gets the tag `content:` as soon as the request has options. |
| Hash the tensors in the scheduler | They are absent with the cache in shared memory, and hashing would stall every step. Not built. |
| A plug-in drops the `uuid` of a medium that has contents | Right answers in a trial, and such images share. But vLLM then never learns the name, so a later request with the `uuid` alone, which works today, would fail. |
| **A plug-in marks what was hashed from contents, and only that is shared** | Chosen. Requests with a `uuid` go without the pool, unless the operator vouches for them. |

The mark is a difference between two fields that vLLM otherwise keeps equal, so no client can forge it where the plug-in is missing. The plug-in also puts a prefix on every name that a client gives. Otherwise a client could
leave its own tensors in vLLM's cache under an image's hash, and an honest request would save their state for the fleet.

The mark changes the keys of prompts with media, so whatever was planted earlier is not found.

## Two refusals beside it

- SGLang's `--trust-mm-content-hashes` has the same effect, and its backend never sees a request.
- [The lead on recurrent state](last-runs-0.3.md) needs vLLM's compiled kernels on a GPU, and was not tried. A GPU whose recurrent blocks are larger than a hash's is refused. By vLLM's code the two are equal unless
  `--prefix-match-unit` is given, or the model's groups have blocks of different sizes.
