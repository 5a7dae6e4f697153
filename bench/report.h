// What a benchmark prints: one report, as JSON or for people, and a line of progress on the way.
#pragma once

#include <nlohmann/json.hpp>

#include <string_view>
#include <vector>

#include "base/time.h"

namespace kvtarn::bench {

// An object whose names carry their units, with the most important first.
using Report = nlohmann::ordered_json;

// Rounded to four significant digits. JSON has no infinity, so that is the string "inf".
Report Figure(double value);

// {"p50", "p99", "p999", "max"} of the values, each divided by `unit`.
Report Percentiles(const std::vector<double>& values, double unit = 1);

// To standard output. People get a line for each entry, without arrays or the zeros among "counters".
void PrintReport(const Report& report, bool as_json);

// A line in which each {path/to/figure} has been replaced by that figure of the report, or by "-" if it has
// none. Empty if it has none of them.
std::string FillIn(std::string_view form, const Report& report);

// One line on standard error that is redrawn in place, and only if that is a terminal.
class Progress {
 public:
  Progress();
  ~Progress();  // Erases the line.

  // Cheap enough to call in a loop.
  void Show(double fraction, std::string_view text);

 private:
  bool on_terminal_;
  Instant drawn_{};
};

}  // namespace kvtarn::bench
