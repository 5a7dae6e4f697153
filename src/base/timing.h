// The durations on which clients, nodes and metadata servers must agree. Production uses these values; the
// simulator draws others.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace kvtarn {

struct Timing {
  // Lease terms (R5): the longest that a leader grants, and those that the client asks for.
  Duration max_lease = 10s;
  Duration lookup_lease = 2s;
  Duration restore_lease = 250ms;

  // A claim or a copy ticket lapses this long after it was granted or last renewed.
  Duration claim_term = 1s;
  // A node cancels a reservation whose bytes have not advanced for this long.
  Duration write_stall = 2s;
  // How long a node waits for the verdict on a sealed replica before it asks, and then between asks.
  Duration verdict_wait = 500ms;
  // A leader stops handing out a fan-out copy that it has not named for this long.
  Duration fan_out_idle = 2s;

  // Nodes send a heartbeat to every metadata server this often, and are absent after this much silence.
  Duration node_heartbeat = 250ms;
  Duration node_absent = 1500ms;
  // How long an absent node's records are kept (R11), and a rebuilt shard refuses Puts (R10). It must be
  // longer than Guarded(max_lease).
  Duration grace = 12s;
  // A node that stops gracefully says when it will be back, and its records are kept until then. This is the
  // most that it is granted, since its objects have no redundancy to spare meanwhile.
  Duration longest_restart = 10min;
  // For this long after a node is given up, what is left of objects that cannot be read without it gets the
  // same room as any object (R13). That covers a reboot or a repair to the network, and costs little if the
  // node never returns.
  Duration fragment_term = 1h;

  // A node is unhurried if what leaves its memory has been idle for this long. A heartbeat's delay then costs
  // it under a hundredth of its memory, so what is routine waits for the next one, and shares its frames:
  // the node's evictions and changes of tier, and the leaders' FREEs. Writers likewise let their publishes
  // wait for one another. A large pool's metadata servers could not take a frame for each.
  Duration unhurried_age = 25s;

  // The copies of a shard hear from each other this often, and act after this much silence (R9), or up to
  // three times as much on a congested network.
  Duration copy_heartbeat = 30ms;
  Duration copy_silence = 300ms;

  // A request with no answer after this long is sent again, to whoever leads by then.
  Duration resend = 100ms;

  // A node that keeps a request waiting says so at once, and then ever less often.
  Duration ReminderAfter(Duration waited) const {
    return std::clamp(waited, node_heartbeat / 16, node_heartbeat);
  }

  // A node keeps a fan-out copy that nobody reads for half as long again as a leader hands it out. A plan
  // lasts until a reader may have come so far in its prompt. A reader that is later still asks the
  // leader again.
  Duration FanOutCopyLife() const { return fan_out_idle * 3 / 2; }
  Duration LongestPlan() const { return 6 * max_lease; }

  // A draining node asks again about a replica that it has been told is moving. A leader forgets the request
  // after twice as long.
  Duration DrainReminder() const { return 3 * claim_term; }

  // Time enough for a shard whose copies have fallen silent to be led and served again.
  Duration Failover() const { return 4 * copy_silence; }

  // How long to wait after sending the same thing for this many times. An answer is far more often late than
  // lost, and repeats at a steady pace would keep a pool that has fallen behind from catching up.
  Duration ResendAfter(int sends) const { return resend * (1 << std::clamp(sends - 1, 0, 3)); }
};

// How long a grantor honours a lease of this term: any two clocks' rates may differ by up to 2%.
inline Duration Guarded(Duration term) { return term + term / 50 + 1ms; }

}  // namespace kvtarn
