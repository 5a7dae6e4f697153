# LMCache servers that pack state differently read each other's bytes

**How it showed.** Two LMCache servers packed state as different kinds of FP8, which have the same size. The second answered wrongly from the first's objects. Found by the outside review of 3cd7f4d.

**Cause.** No setting of LMCache's own was in the namespace, and LMCache gives a plug-in only its `adapter_params`.

**Fix.** The adapter reads the configurations that LMCache's calling functions hold while they make it (`_callers.py`). The namespace covers each `serde`, and all of the
server's settings and variables but a list of harmless ones, and the hardware, by which an engine may pick its types. If it finds no configuration, it refuses to start. It also refuses blending and server modules, which may store
other state than the engine computes. To ask the operator for the settings would have left a wrong answer one typing error away.

**Test.** `test_servers_that_pack_the_state_differently_share_none`, in `test_lmcache_behind_vllm.py`. `test_lmcache.py` has the other settings and the refusals.

**Cost.** Every LMCache namespace changes, so an upgrade starts cold. It must, since nobody can tell how the old objects were packed.
