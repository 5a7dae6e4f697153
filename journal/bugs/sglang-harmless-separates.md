# SGLang's servers that differed in a harmless setting shared nothing

**How it showed.** Another `--max-running-requests`, more free memory or another `--served-model-name` gave 0 of 1,030 tokens.

**Found by** a tester of the engines. Changing every harmless setting in turn then found `--enable-torch-compile` and `--schedule-policy` too.

**Cause.** SGLang derives two more settings and a variable from those, and begins its name for the model with the served name.

**Fix.** Those are harmless now, as is `SGLANG_CPU_OMP_THREADS_BIND`. The served name is cut off, and the rest of SGLang's name, which is the format of its pages, stays a fact.

**That alone would have joined states that differ.** Two fine-tunings that are mounted at one path, under one `revision`, had been kept apart by their served names. In vLLM they never were.
So the weights in a model's folder now count too, by their size and 64 pages of each file. Hashing them whole would add minutes to a start. A small change can still escape the sample, so `revision` must name the weights as before.

**Tests.** `tests/engines/test_{sglang,vllm}_harmless.py`, `test_the_served_name_does_not_separate_servers_but_the_weights_and_the_pages_format_do` in `test_sglang_namespaces.py`, and `test_a_fine_tuning_of_a_tenth_of_the_weights_separates_models_but_not_tokenizers` in `tests/python/test_adapter_files.py`.

**Cost.** SGLang starts cold, and so does any engine whose model is in a plain folder. Each process reads 256 KiB of each file of weights. Folders that hold the same weights in other files no longer share, unless `harmless` has `files.model.*.safetensors`.
