# Behind LMCache, a request for one image was answered from the state of another

**How it showed.** An image began at the last token of a chunk. Among 36,784 pictures of noise, two gave that chunk the same key, and a second server restored the first one's state for the other. Seven of its eight tokens were wrong.

**Found by** a tester of the clients.

**Cause.** LMCache hashes tokens only, and puts 31 bits of a medium's identifier in place of each of its tokens. The adapter looked only at the length of the outer hash.

**Fix.** In the tokens that LMCache hashes, the guard replaces the first eight of each chunk in which a medium begins. They become 248 bits of a hash of those tokens and of the media's identifiers (`_lmcache_media.py`).
A prompt whose last chunk is too short for that goes without LMCache. The seal of a multimodal model has a new fact, so nothing that was stored with short keys is read, not even by a text whose token equals those 31 bits.

A salt made of the identifiers lost: it would end the sharing of the text before an image, and of earlier turns once another image is added, and LMCache's quotas rest on the salt.
Refusing the requests with few bits lost too: it would shut out about one prompt template in 64 for good.

**Test.** `tests/engines/test_lmcache_keys.py`.

**Cost.** Multimodal models behind LMCache start cold once. LMCache's events show the eight replaced tokens, in chunks whose tokens were already not the prompt's.
