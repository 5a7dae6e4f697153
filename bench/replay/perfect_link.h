// A perfect link: like the link limit (link_limit.h), but in the order that kvtarn aims for.
//
// It serves whichever restore is due first, and switches at once. A short restore counts as due earlier than
// it arrived, so it passes long ones without starving them. The mean wait over a perfect link's repeats
// far better between runs than a p99 does.
#pragma once

#include "bench/replay/samples.h"
#include "bench/report.h"

namespace kvtarn::bench {

// The waits of `measured` against those on perfect links that carry `all`. Requests with no hit are left out.
Report AgainstPerfectLink(const Setup& setup, const Samples& all, const Samples& measured);

}  // namespace kvtarn::bench
