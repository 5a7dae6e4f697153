# A server of one rank shared nothing with one of two

**How it showed.** With the worker in the scheduler's process, which is the default for one GPU, a server of two ranks restored none of its state. Found by the outside review of 3cd7f4d.

**Cause.** A worker writes `hash_block_size` and `cache_hit_alignment_tokens` into its configuration. The namespace is made from the scheduler's, which is the same object only if they share a
process. On a CPU they do not by default, so the tests never saw it.

**Fix.** Both are listed as harmless. They follow from the groups' blocks and the tokens in a hash, which the namespace has in any case.

**Test.** `test_one_rank_in_the_schedulers_process_shares_with_two`, in `test_vllm_accepted.py`. It has not been run on a GPU, whose worker may write more.

**Cost.** The namespace of such a server changes, so an upgrade starts it cold.
