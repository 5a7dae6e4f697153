# Honest tenants that overloaded a link had every Put refused

**How it showed.** 24 tenants each put 16 MiB on a link that carries fifteen of those within the timeout. None was stored, where 6 to 11 had been.

**Found by** a tester of [the fix that shares a link by bytes](turn-liars.md), which caused it.

**Cause.** Every waiting token got its share, so every Put began, and none ended in time.

**Fix.** Only restores are given shares. Against lies about Puts, a narrow token's word for how long it has waited counts for 250 ms at most.

**Test.** `tests/bugs/honest_puts_all_refused.py`. `put_turn_liars.py` still passes. The unit test of shares, which came with that fix, no longer asks them for Puts.

**Cost.** Liars on 24 and 128 connections hold a Put of 4 MiB to 1.1 and 1.6 s, where with shares it took 0.7 and 0.3 s. With many more they may have it refused.

**Still open.** A tester of this fix showed that two tenants who overload a link have a third's small Puts refused, as they did before there were shares: `tests/bugs/heavy_tenants_refuse_light.py`,
which is expected to fail. Overload may refuse Puts, and that is less harm than to store none.

**Since then,** [one window in bytes](../one-window.md) has replaced turns, and closed what was open here. Its tests are the `link_*` and `put_*` scripts of `tests/bugs`, `surge_wasted.py` and `heavy_tenants_refuse_light.py`.
