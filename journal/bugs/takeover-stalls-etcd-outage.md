# Backups resigned just as they lost etcd, and stalled shards that were serving

**Found by** a tester of the core and a tester of [the fix that caused it](server_without_etcd_keeps_shards.md), separately. One server lost etcd, and the others 4 s later. Its 22 shards stalled for the whole outage.

**Cause.** A backup takes over from a leader that has long lacked etcd. It trusted a glance of up to 0.9 s before for having etcd itself. A swap that gets no answer may still land, so it then stayed resigned.

**Fix.** That takeover is planned only in the turn in which a call through etcd's log has ended. An outage that begins within the next round trip still has this effect, as it has on any handover.

**Test.** `tests/bugs/takeover_stalls_etcd_outage.py`. **Cost.** The takeover comes up to 0.9 s later. While a peer lacks etcd, each server's poll goes through etcd's log.
