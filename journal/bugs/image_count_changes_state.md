# An image that came with another got the state of that image alone

**Found by** a tester of the connectors, on vLLM 0.32. An H2OVL server restored 1,792 tokens of the wrong tiles, and 3 of 3 answers were wrong.

**Cause.** A medium was named by its contents. Some models tile or scale it by what else is in the request. By the code, DeepSeek-VL2 and
Nano-Nemotron-VL do so too. vLLM 0.36 mends this model by model, and not for the last.

**Fix.** The plug-in adds a hash of the processed tensors, and of the placeholder's tokens, to each identifier. LMCache's keys use the same identifier.
After a hit in the front end's cache the tensors are not at hand, so their hash is kept in that entry. A medium that goes past that cache gets a name
of its own in the engine's, where it would otherwise replace the other form.

**Options that lost.** The placeholder's length alone does not tell 2 by 3 tiles from 3 by 2. The number of media in the request would lose the hit of
every conversation that adds an image. A list of models would keep the others' keys, and miss the next such model.

**Cost.** Keys change once, from a prompt's first medium on. Those of text do not. Processed tensors are hashed once. Hosts whose processors round
differently no longer share a medium's state.

**Test.** `tests/engines/bugs/image_count_changes_state.py`. The other two models were not run.
