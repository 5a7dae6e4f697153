# SGLang's servers that differed in a harmless setting shared nothing

**How it showed.** Another `--max-running-requests`, more free memory or another `--served-model-name` gave 0 of 1,030 tokens.

**Found by** a tester of the engines. Changing every harmless setting in turn then found `--enable-torch-compile` and `--schedule-policy` too.

**Cause.** SGLang derives two more settings and a variable from those, and begins its name for the model with the served name.

**Fix.** The derived ones are harmless now, as is `SGLANG_CPU_OMP_THREADS_BIND`. The served name still separates servers, and is no longer listed as harmless.

**A failed attempt.** "Fill SGLang's holes at the next turn, and honour its harmless settings" cut the served name off, and had the weights count by their size and 64 pages of each file.
But two fine-tunings at one path, under one `revision`, may be kept apart by their served names alone. A tester of the engines tuned one `v_proj`: the sample missed it, and the second server restored 1,024 tokens of the first's and answered wrongly.
The sample stays, since it can only separate. Hashing the weights whole would add minutes to a start, so `revision` must name them as before.

**Tests.** `tests/engines/test_{sglang,vllm}_harmless.py`, `test_the_served_name_the_weights_and_the_pages_format_separate_servers` in `test_sglang_namespaces.py`, and `test_a_fine_tuning_of_a_tenth_of_the_weights_separates_models_but_not_tokenizers` in `tests/python/test_adapter_files.py`.

**Cost.** SGLang starts cold, and so does any engine whose model is in a plain folder. Each process reads 256 KiB of each file of weights. Folders that hold the same weights in other files no longer share, unless `harmless` has `files.model.*.safetensors`.
