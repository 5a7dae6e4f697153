#include "bench/report.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <unistd.h>

#include "bench/stats.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

constexpr size_t kNameColumns = 24;
constexpr size_t kLineColumns = 110;

std::string Plain(const Report& value) {
  if (value.is_string()) return value.get<std::string>();
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number_float()) return absl::StrFormat("%g", value.get<double>());
  if (!value.is_object()) return value.dump();
  std::string text;
  for (const auto& [name, member] : value.items()) {
    absl::StrAppend(&text, text.empty() ? "" : " ", name, "=", Plain(member));
  }
  return absl::StrCat("(", text, ")");
}

void PrintEntry(const std::string& name, const Report& value) {
  std::string line = absl::StrFormat("%-*s", kNameColumns, name + " ");
  if (!value.is_object()) return void(absl::PrintF("%s%s\n", line, Plain(value)));
  for (const auto& [field, member] : value.items()) {
    if (name == "counters" && member == 0) continue;
    const std::string item = absl::StrCat(field, " ", Plain(member), "   ");
    if (line.size() > kNameColumns && line.size() + item.size() > kLineColumns) {
      absl::PrintF("%s\n", line);
      line.assign(kNameColumns, ' ');
    }
    line += item;
  }
  absl::PrintF("%s\n", line);
}

}  // namespace

Report Figure(double value) {
  if (std::isinf(value)) return "inf";
  return std::stod(absl::StrFormat("%.4g", value));
}

Report Percentiles(const std::vector<double>& values, double unit) {
  const auto at = [&](double fraction) { return Figure(Ratio(Percentile(values, fraction), unit)); };
  return {{"p50", at(0.5)}, {"p99", at(0.99)}, {"p999", at(0.999)}, {"max", at(1)}};
}

void PrintReport(const Report& report, bool as_json) {
  if (as_json)
    return void(absl::PrintF("%s\n", report.dump(-1, ' ', false, Report::error_handler_t::replace)));
  for (const auto& [name, value] : report.items()) {
    if (!value.is_array() && !value.empty()) PrintEntry(name, value);
  }
}

std::string FillIn(std::string_view form, const Report& report) {
  std::string line;
  bool any = false;
  for (size_t open; (open = form.find('{')) != form.npos;) {
    const size_t close = form.find('}', open);
    const Report::json_pointer path("/" + std::string(form.substr(open + 1, close - open - 1)));
    any |= report.contains(path);
    line += std::string(form.substr(0, open)) + (report.contains(path) ? Plain(report.at(path)) : "-");
    form.remove_prefix(close + 1);
  }
  return any ? line + std::string(form) + "\n" : "";
}

Progress::Progress() : on_terminal_(isatty(STDERR_FILENO) != 0) {}

Progress::~Progress() {
  if (on_terminal_) absl::FPrintF(stderr, "\r\033[K");
}

void Progress::Show(double fraction, std::string_view text) {
  if (!on_terminal_ || Now() < drawn_ + 100ms) return;
  drawn_ = Now();
  constexpr size_t kBarColumns = 16;
  const std::string bar(static_cast<size_t>(std::clamp(fraction, 0.0, 1.0) * kBarColumns), '#');
  absl::FPrintF(stderr, "\r\033[K[%-*s] %s", kBarColumns, bar, std::string(text.substr(0, 60)));
}

}  // namespace kvtarn::bench
