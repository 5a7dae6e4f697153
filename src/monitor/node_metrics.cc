#include "monitor/exposition.h"
#include "monitor/metrics.h"

namespace kvtarn::monitor {
namespace {

std::vector<Exposition::Case> ByTier(double memory, double ssd) { return {{"memory", memory}, {"ssd", ssd}}; }

void AddSpace(const wire::NodeStats& stats, Exposition& out) {
  out.Gauge("capacity_bytes", "Space donated to the pool. An SSD that has failed has none.", "tier",
            ByTier(stats.memory_bytes(), stats.ssd_bytes()));
  out.Gauge("used_bytes", "Space in use.", "tier", ByTier(stats.memory_used_bytes(), stats.ssd_used_bytes()));
  out.Gauge("reserved_bytes", "Space held by writes and copies that are not yet published.",
            stats.reserved_bytes());
  out.Gauge("relay_bytes", "The part of that which fan-out copies hold.", stats.relay_bytes());
  out.Gauge("replicas", "Replicas held, in either tier.", stats.replicas());
  out.Counter("evictions", "Objects that have left this node, for any reason.", stats.evictions());
  out.Gauge("eviction_age_seconds",
            "How long the next replica to leave has been idle; 0 while there is room.",
            stats.eviction_age_us() / 1e6);
}

void AddNearCopies(const wire::NodeStats& stats, Exposition& out) {
  out.Gauge("near_bytes", "Near copies: what this server's clients last restored or stored.",
            stats.near_bytes());
  out.Gauge("near_limit_bytes", "The memory that near copies have just now.", stats.near_limit_bytes());
  out.Gauge("near_earned_bytes", "The part of that which counts as in use. The rest is given back on demand.",
            stats.near_earned_bytes());
  out.Counter("near_hits", "Chunks that restores found among the near copies.", stats.near_hits());
  out.Counter("near_hit_bytes", "Their size, as stored.", stats.near_hit_bytes());
  out.Counter("near_misses", "Chunks that this server's restores had to fetch.", stats.near_misses());
}

void AddTraffic(const wire::NodeStatus& status, Exposition& out) {
  const wire::NodeStats& stats = status.stats();
  out.Counter("reads", "Clients' reads. A large object is read in several ranges, and each counts.", "tier",
              ByTier(stats.memory_reads(), stats.ssd_reads()));
  out.Histogram("read_seconds", "From a client's read until its last byte is handed to the network.",
                stats.read_latency(), 25us, 10s);
  out.Histogram("write_seconds",
                "From a client's write until its replica is sealed, with any wait for space.",
                status.write_latency(), 25us, 10s);
  out.Counter("sent_bytes", "Payload sent, to clients and to other nodes.", stats.payload_bytes_sent());
  out.Counter("received_bytes", "Payload received, from clients and from other nodes.",
              stats.payload_bytes_received());
  out.Gauge("transfers", "Writes and copies into memory that are in progress.", stats.transfers());
}

void AddHealth(const wire::NodeStatus& status, Exposition& out) {
  const wire::NodeStats& stats = status.stats();
  out.Gauge("unattached_shards", "Shards whose leader does not know what this node holds.",
            status.unattached_shards());
  out.Gauge("payload_stuck", "1 while other nodes cannot read and write a sample of payload here.",
            stats.payload_stuck());
  out.Gauge("withheld_replicas", "Replicas that miss until `kvtarn release NODE`.",
            status.stats().withheld_replicas());
  out.Gauge("draining", "1 while it is handing its replicas to other nodes.", status.draining());
  out.Counter("relayed_reads", "Reads of its fan-out copies from other servers.", stats.relayed_reads());
  out.Counter("relay_sources_failed",
              "Times that a fan-out copy had to be fetched from another source, or was given up.",
              stats.relay_sources_failed());
  out.Counter("stale_reads", "Reads refused because the replica is not here, as after a lease has run out.",
              stats.stale_reads());
  out.Counter("damaged_replicas", "Replicas found not to match their checksums.", stats.damaged_replicas());
  out.Gauge("unchecked_bytes", "Replicas that are in doubt, as after a crash, and have yet to be read back.",
            stats.unchecked_bytes());
  out.Counter("ssd_scrubbed_bytes", "Payload read back from the SSD to be verified.",
              stats.ssd_bytes_scrubbed());
  out.Counter("ssd_written_bytes", "Payload written to the SSD.", stats.ssd_bytes_written());
  out.Gauge("ssd_unwiped_bytes", "Space that has been freed, and may still hold what was there.",
            stats.ssd_unwiped_bytes());
  out.Gauge("ssd_loan_bytes", "What repairs and fan-out have borrowed from the write budget.",
            stats.ssd_loan_bytes());
  out.Gauge("ssd_behind", "1 while its SSD is sound but cannot keep up.", stats.ssd_behind());
  out.Counter("ssd_demotions_skipped", "Replicas evicted from memory because the SSD was behind.",
              stats.ssd_demotions_skipped());
  out.Counter("ssd_reads_shed", "Reads refused because the SSD was behind.", stats.ssd_reads_shed());
  out.Gauge("ssd_ailing", "How many of its SSDs lag, give errors or have failed in use.",
            stats.ssd_drives_ailing());
  out.Gauge("ssd_full", "How many of its SSDs have lately found no space in their file system.",
            stats.ssd_drives_full());
  out.Gauge("ssd_failed", "How many of its SSDs it has had to do without.", stats.ssd_failed());
}

}  // namespace

std::string Metrics(const wire::NodeStatus& status) {
  Exposition out("kvtarn_node_");
  AddSpace(status.stats(), out);
  AddNearCopies(status.stats(), out);
  AddTraffic(status, out);
  AddHealth(status, out);
  return out.ToText();
}

}  // namespace kvtarn::monitor
