// Builds one answer to a Prometheus scrape.
#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <vector>

#include "base/time.h"
#include "wire/common.pb.h"

namespace kvtarn::monitor {

class Exposition {
 public:
  // One value of a metric, and what its label says of it.
  struct Case {
    std::string label_value;
    double value;
    std::string reason{};  // A second label, of that name, unless it is empty.
  };

  // Every name gets `prefix`, and a counter's also "_total". It starts with the metrics of this process.
  explicit Exposition(std::string prefix);

  void Counter(const std::string& name, const std::string& help, double value);
  void Gauge(const std::string& name, const std::string& help, double value);
  void Counter(const std::string& name, const std::string& help, const std::string& label,
               const std::vector<Case>& cases);
  void Gauge(const std::string& name, const std::string& help, const std::string& label,
             const std::vector<Case>& cases);
  // In seconds, with those buckets whose bounds are in this range.
  void Histogram(const std::string& name, const std::string& help, const wire::Histogram& histogram,
                 Duration least_bound, Duration greatest_bound);

  std::string ToText() const;

 private:
  void Add(prometheus::MetricType type, const std::string& name, const std::string& help,
           const std::string& label, const std::vector<Case>& cases);
  void AddProcess();

  std::string prefix_;
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace kvtarn::monitor
