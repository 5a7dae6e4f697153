#include "bench/replay/link_limit.h"

#include "bench/fleet.h"

namespace kvtarn::bench {

double LinkBytesPerS(const Setup& setup) {
  return setup.link_gbit_per_s() * kGB / 8 * PayloadShare(setup.mtu());
}
double RemoteShare(const Setup& setup) { return 1 - Ratio(1, setup.servers()); }
double WantedBytes(const Sample& sample) {
  return std::max(RestoredBytes(sample), Failed(sample) ? IdealBytes(sample) : 0);
}

LinkLimit::LinkLimit(const Setup& setup, Samples samples, const std::function<double(const Sample&)>& bytes) {
  std::ranges::stable_sort(samples, {}, &Sample::arrival_s);
  absl::flat_hash_map<uint32_t, double> free_from_s;  // By server.
  for (const Sample* sample : samples) {
    const double takes_s = Ratio(bytes(*sample) * RemoteShare(setup), LinkBytesPerS(setup));
    double& free_s = free_from_s[sample->server()];
    free_s = std::max(free_s, sample->arrival_s()) + takes_s;
    waits_ms_[sample] = takes_s > 0 ? (free_s - sample->arrival_s()) * 1e3 : 0;
  }
}

LinkLimit::LinkLimit(const Setup& setup, Samples samples)
    : LinkLimit(setup, std::move(samples), WantedBytes) {}

std::vector<double> LinkLimit::EachMs(const Samples& samples) const {
  return Each(samples, [&](const Sample& sample) { return Ms(sample); });
}

}  // namespace kvtarn::bench
