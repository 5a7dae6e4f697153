# Servers that keep one model in different folders share no image's state

**Found by** a tester of the clients and connectors. **It is open.**

**How it shows.** With `model` among `harmless`, two vLLM servers share text, but restore 0 of 768 tokens of prompts with an image. No answer is wrong.

**Cause.** vLLM hashes the model's path with each medium, and keys cover that hash.

**No fix was built.** The plug-in could hash with the served name. But some models load files by the same property, so replacing that is not enough.

**Test.** `tests/engines/bugs/moved_model_shares_no_image.py`.
