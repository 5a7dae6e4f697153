# The namespace missed what a worker writes to the configuration

This also covers `quantized_sizes_not_shared`. **Found by** testers of the connectors.

**How it showed.** Llama 4 servers that differed in `attn_temperature_tuning` shared state, and 2 of 6 answers were wrong. And a quantized model on one
rank shared nothing with the same model on two.

**Cause.** A worker writes to `hf_config` and `quant_config` as it builds the model. The namespace came from the scheduler's copy, which has those
writes only if the worker is in its process. Also, the whole generation config was listed as harmless, and Llama 4 reads that switch from it.

**Fix.** Those two sections now come from the workers. And every key of a generation config counts, but for the fields of transformers'
`GenerationConfig` and vLLM's `SamplingParams`.

**Cost.** A server with several ranks moves to the namespace of one with a single rank, where the two differed. A model with a key of its own in its
generation config starts cold once.

**The rest of the lists.** Both engines' models, layers and media code were searched for reads of each harmless setting, and the doubtful ones read.
That found [SGLang's cut images](sglang_cuts_images.md). `tokenizer` also reaches DeepSeek-V4.1's tables of n-grams and MiniCPM-V 4.7's special
tokens. It stays on the lists: only a tokenizer with another vocabulary than the model's would matter there. Neither model was run.
Speculation from n-grams lengthens a Mamba state. Two real servers on 0.32 already got different namespaces, by the size of their pages.

**Tests.** `generation_config_changes_state.py` and `quantized_sizes_not_shared.py` in `tests/engines/bugs`, and
`test_the_namespace_covers_all_but_what_is_harmless`.
