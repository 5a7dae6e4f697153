#include "monitor/exposition.h"

#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <limits>

#include "base/release.h"
#include "net/rejections.h"
#include "wire/histogram.h"

namespace kvtarn::monitor {
namespace {

using prometheus::MetricType;

const std::time_t kStartTime = std::time(nullptr);

double ResidentBytes() {
  uint64_t mapped_pages = 0, resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return static_cast<double>(resident_pages) * sysconf(_SC_PAGESIZE);
}

}  // namespace

Exposition::Exposition(std::string prefix) {
  AddProcess();
  prefix_ = std::move(prefix);
  const auto count = [](const std::atomic<uint64_t>& counter) { return static_cast<double>(counter); };
  Counter("rejected_credentials",
          "Callers turned away: for their token, for a request beyond it, or at this port.", "at",
          {{"connection", count(net::rejections.connections)},
           {"request", count(net::rejections.requests)},
           {"http", count(net::rejections.http)}});
}

// Under the names that every Prometheus client gives them.
void Exposition::AddProcess() {
  Counter("process_cpu_seconds", "User and system CPU time.",
          static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  Gauge("process_resident_memory_bytes", "Resident memory.", ResidentBytes());
  Gauge("process_start_time_seconds", "When the process started, since 1970.", kStartTime);
  Gauge("kvtarn_build_info", "Always 1.", "version", {{KVTARN_VERSION, 1}});
}

void Exposition::Counter(const std::string& name, const std::string& help, double value) {
  Counter(name, help, "", {{"", value}});
}

void Exposition::Gauge(const std::string& name, const std::string& help, double value) {
  Gauge(name, help, "", {{"", value}});
}

void Exposition::Counter(const std::string& name, const std::string& help, const std::string& label,
                         const std::vector<Case>& cases) {
  Add(MetricType::Counter, name + "_total", help, label, cases);
}

void Exposition::Gauge(const std::string& name, const std::string& help, const std::string& label,
                       const std::vector<Case>& cases) {
  Add(MetricType::Gauge, name, help, label, cases);
}

void Exposition::Add(MetricType type, const std::string& name, const std::string& help,
                     const std::string& label, const std::vector<Case>& cases) {
  families_.push_back({prefix_ + name, help, type});
  for (const auto& [label_value, value, reason] : cases) {
    prometheus::ClientMetric& metric = families_.back().metric.emplace_back();
    if (!label.empty()) metric.label = {{label, label_value}};
    if (!reason.empty()) metric.label.push_back({"reason", reason});
    (type == MetricType::Counter ? metric.counter.value : metric.gauge.value) = value;
  }
}

void Exposition::Histogram(const std::string& name, const std::string& help, const wire::Histogram& histogram,
                           Duration least_bound, Duration greatest_bound) {
  families_.push_back({prefix_ + name, help, MetricType::Histogram});
  auto& out = families_.back().metric.emplace_back().histogram;
  out.sample_sum = histogram.sum_us() / 1e6;
  for (int i = 0; i <= std::ssize(kBucketBounds); ++i) {
    if (i < histogram.counts_size()) out.sample_count += histogram.counts(i);
    if (i == std::ssize(kBucketBounds)) {
      out.bucket.push_back({out.sample_count, std::numeric_limits<double>::infinity()});
    } else if (kBucketBounds[i] >= least_bound && kBucketBounds[i] <= greatest_bound) {
      out.bucket.push_back({out.sample_count, ToSeconds(kBucketBounds[i])});
    }
  }
}

std::string Exposition::ToText() const { return prometheus::TextSerializer().Serialize(families_); }

}  // namespace kvtarn::monitor
