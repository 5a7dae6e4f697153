# vLLM's own flags for LMCache silently took the guard away

**How it showed.** With `--kv-offloading-backend=lmcache --kv-offloading-size=1`, a step that had failed was saved, and another server
answered wrongly.

**Found by** a tester of the fixes for engines.

**Cause.** Those flags make vLLM look for `LMCacheMPConnector` in the module that was given. The guard's module had imported that name, so
vLLM found the unguarded class.

**Fix.** The module no longer has that name, so such a server does not start. The adapter also refuses an `engine` with that flag.

**Test.** `test_the_guards_module_does_not_offer_the_unguarded_connector` and a case of
`test_an_engine_whose_state_the_keys_may_not_name_is_refused`, in `tests/engines/test_lmcache.py`.

**Cost.** The flag cannot be used with kvtarn behind LMCache.
