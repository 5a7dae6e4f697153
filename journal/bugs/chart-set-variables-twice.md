# The chart could not set `memory-dir`

**Found by** a check against outside sources. Helm 4 failed halfway, and Helm 3's way of applying dropped the setting.

**Cause.** The chart listed the variable twice, and Kubernetes merges variables by name.

**Fix.** Any setting takes the place of the chart's own entry, for nodes and metadata servers.

**Tests.** `test_a_setting_takes_the_place_of_the_charts_own`, and `./dev test kubernetes`.
