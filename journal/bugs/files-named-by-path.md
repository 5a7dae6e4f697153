# A file was named by its path, so an edit gave wrong answers

**Found by** a tester who tried a public report about vLLM (vllm-project/vllm#56311) on SGLang. After YaRN was added to `config.json`, 4 of 4 answers were wrong, on 1.0.1 and 1.0.2.

**Cause.** The namespace had every setting, and a setting holds only a path. vLLM escaped for `config.json`, since its settings hold the parsed file.
It did not escape for a model's own code, a draft's `quantize_config.json`, or a file that a setting names. LMCache with `trust_engine` had nothing at all.

| Option | Why not, or why |
|---|---|
| Add SGLang's parsed configuration, in two lines | It mends the one script. Kept as well, for a configuration inside a GGUF file. |
| List the files that matter | A search of the two engines found over 30 names of JSON files, and new models bring more. |
| Hash the weights too | It reads hundreds of GB at each start. `revision` names them. |
| Watch which files the process opens | Tokenizers are read outside Python, and the adapter is imported after the model is built. |
| **Every file counts, unless it is known not to** | Shipped, in `_files.py`. It is the rule that settings already follow, so a file that nobody thought of costs only hits. |

Hugging Face's cache needed a rule of its own. A snapshot holds only what someone has asked for, so two machines would differ. Its commit counts, and any file that no longer has its blob's hash.

LMCache's server outlives its engine, and without a guard it cannot tell which version of a file the engine has read. So it stops sharing at the first change that it sees.

**What is left.** Files are read after the model has loaded. An edit in between is missed, except in the model's parsed configuration.
A server could stop sharing if a file is newer than its process. That was not built: on a network file system whose clock is ahead, it would turn sharing off for a model that had just been copied.
[It was built later](edit-while-starting.md), with a better moment than the start of the process.

## Versions

The check compared two numbers, and SGLang 1.0.2 passed it untested, though 3,758 paths differ from 1.0.1. It now compares all of them. What follows a plus sign is ignored, since the engines' own builds differ there.
A test checks that the accepted versions are those that the suite installs.

## Three leads

| Lead | Verdict |
|---|---|
| Tokenizer settings count as harmless | True, by reading. vLLM's MiniCPM-V 4.7 takes the marks that place an image from the tokenizer, and DeepSeek-V4.1 groups tokens by their spelling. The tokenizer's files and its mode now count. Its path does not. No wrong answer was served, for lack of such a model on a CPU. |
| PhiMoE's scale follows the batch | True of the layer, even after vLLM 0.36 has fixed its LongRoPE, and 0.36 runs PhiMoE only through Transformers. Now refused, if the two scales differ. An attempt to serve a wrong answer failed: on a CPU, with Transformers 5.19, vLLM dies at that model's first request, in its router. |
| An SGLang decoder with Gemma counts on tokens past an image | False. Only a decoder with a radix cache makes that lookup, and it is refused. So is one without. |

**Tests.** `tests/engines/test_{sglang,vllm,lmcache}_namespaces.py`, which CI runs, and `tests/python/test_adapter_files.py`. Without the fix, 14 of their 20 cases that start no server fail.
The others are the three decoders, and three files that vLLM already parsed.
