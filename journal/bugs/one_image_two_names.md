# One image had two names

**Found by** a tester of the fix for [image_count_changes_state](image_count_changes_state.md), which caused both cases. Answers were right.
A server with `--mm-processor-cache-gb=0` restored 0 of 768 tokens that another had saved. A conversation with LLaVA-NeXT restored 0 of 1,536
once it added an image of another shape.

**Cause.** A medium that goes past the front end's cache is renamed for the engine's cache, and that name reached the keys. LLaVA-NeXT's processor
pads an image with empty tiles to match the largest in the request, and the padding was hashed.

**Fix.** Keys get the medium's first name, and its form as before. For LLaVA-NeXT, the form leaves out empty tiles at the end. That model takes
the number of tiles from `image_sizes`, which is still hashed.

**Option that lost.** Leaving out empty tiles for every model. One that reads them would get a wrong answer.

**Cost.** Other models whose processors pad still lose these hits.

**Tests.** `media_cache_off_shares_nothing.py` and `padding_renames_image.py` in `tests/engines/bugs`.
