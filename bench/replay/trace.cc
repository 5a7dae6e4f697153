#include "bench/replay/trace.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <nlohmann/json.hpp>

#include <fstream>
#include <ostream>

#include "base/random.h"
#include "bench/stats.h"
#include "kvtarn/client.h"

namespace kvtarn::bench {
namespace {

using Json = nlohmann::json;

constexpr double kLatestMillis = 9e12;  // Fits a Duration, and a date before 2255.

bool IsWithin(const Json& value, uint64_t least, uint64_t most) {
  return value.is_number_unsigned() && value.get<uint64_t>() >= least && value.get<uint64_t>() <= most;
}

absl::StatusOr<Request> ParseRequest(const std::string& line, uint32_t default_chunk_bytes) {
  const auto bad = [](const auto&... words) { return absl::InvalidArgumentError(absl::StrCat(words...)); };
  Json fields = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!fields.is_object())
    return bad(R"(not a JSON object like {"timestamp": 1250, "hash_ids": [7, 8]}, in UTF-8)");
  Request request{.chunk_bytes = default_chunk_bytes};

  const Json& timestamp = fields["timestamp"];
  if (!timestamp.is_number() || timestamp < 0 || timestamp > kLatestMillis) {
    return bad("\"timestamp\" must be a number of milliseconds, from zero up");
  }
  request.arrival = FromSeconds(timestamp.get<double>() / 1e3);

  const Json& ids = fields["hash_ids"];
  if (!ids.is_array() || ids.size() > kMaxKeysPerCall ||
      !std::all_of(ids.begin(), ids.end(), [](const Json& id) { return id.is_number_integer(); })) {
    return bad("\"hash_ids\" must be a list of at most ", kMaxKeysPerCall, " whole numbers");
  }
  ids.get_to(request.ids);

  if (const Json& size = fields["chunk_bytes"]; !size.is_null()) {
    if (!IsWithin(size, 1, kMaxObjectBytes))
      return bad("\"chunk_bytes\" must be from 1 to ", kMaxObjectBytes);
    size.get_to(request.chunk_bytes);
  }
  if (const Json& client = fields["client"]; !client.is_null()) {
    if (!IsWithin(client, 0, UINT32_MAX)) return bad("\"client\" must be a whole number, from zero up");
    request.client = client.get<uint32_t>();
  }
  return request;
}

}  // namespace

absl::StatusOr<Trace> ReadTrace(std::istream& lines, uint32_t default_chunk_bytes) {
  Trace trace;
  std::string line;
  for (size_t number = 1; std::getline(lines, line); ++number) {
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    auto request = ParseRequest(line, default_chunk_bytes);
    if (request.ok() && !trace.empty() && request->arrival < trace.back().arrival) {
      request = absl::InvalidArgumentError("\"timestamp\" goes back in time; sort the lines by it");
    }
    if (!request.ok()) {
      return absl::InvalidArgumentError(absl::StrCat("line ", number, ": ", request.status().message()));
    }
    if (!request->ids.empty()) trace.push_back(*std::move(request));
  }
  if (trace.empty()) return absl::InvalidArgumentError("there is no request in it");
  const Duration first = trace.front().arrival;
  for (Request& request : trace) request.arrival -= first;
  return trace;
}

absl::StatusOr<Trace> LoadTrace(const std::string& path, uint32_t default_chunk_bytes) {
  std::ifstream file(path);
  if (!file) return absl::InvalidArgumentError(absl::StrCat("cannot open the trace ", path));
  auto trace = ReadTrace(file, default_chunk_bytes);
  if (!trace.ok()) return absl::InvalidArgumentError(absl::StrCat(path, ": ", trace.status().message()));
  return trace;
}

void WriteTrace(const Trace& trace, std::ostream& lines) {
  for (const Request& request : trace) {
    lines << absl::StrFormat(R"({"timestamp": %.3f, "hash_ids": [%s], "chunk_bytes": %d)",
                             ToMillis(request.arrival), absl::StrJoin(request.ids, ", "),
                             request.chunk_bytes);
    if (request.client) lines << ", \"client\": " << *request.client;
    lines << "}\n";
  }
}

uint64_t OfferedBytes(const Trace& trace) {
  uint64_t bytes = 0;
  for (const Request& request : trace) bytes += request.size_bytes();
  return bytes;
}

void Pace(Trace& trace, double gbit_per_s) {
  const double seconds = static_cast<double>(OfferedBytes(trace)) * 8 / (gbit_per_s * kGB);
  const double stretch = Ratio(seconds, ToSeconds(trace.back().arrival));
  for (Request& request : trace) request.arrival = FromSeconds(ToSeconds(request.arrival) * stretch);
}

void Scale(Trace& trace, double factor) {
  for (Request& request : trace) {
    request.chunk_bytes = static_cast<uint32_t>(
        std::clamp<double>(std::round(request.chunk_bytes * factor), 1, kMaxObjectBytes));
  }
}

// Traces do not name conversations. A request is taken for the next turn of the one that last used its
// deepest known chunk, unless another has already gone on from that chunk, as many do from a system prompt's
// last.
void Route(Trace& trace, uint32_t servers, uint32_t clients, double stickiness) {
  struct Chunk {
    uint32_t client = 0;
    bool continued = false;
  };
  absl::flat_hash_map<uint64_t, Chunk> known;
  const uint32_t clients_each = clients / servers;
  Random random(1);
  for (Request& request : trace) {
    const auto server = static_cast<uint32_t>(random.Fraction() * servers);
    uint32_t client = server + servers * static_cast<uint32_t>(random.Fraction() * clients_each);
    const bool loyal = random.Chance(stickiness);
    const auto deepest = std::find_if(request.ids.rbegin(), request.ids.rend(),
                                      [&](uint64_t id) { return known.contains(id); });
    if (deepest != request.ids.rend() && !std::exchange(known[*deepest].continued, true) && loyal) {
      client = known[*deepest].client;
    }
    request.client = request.client.value_or(client);
    for (const uint64_t id : request.ids) known[id].client = *request.client;
  }
}

void Surge(Trace& trace, double factor) {
  const double seconds = ToSeconds(trace.back().arrival) / SurgeStretch(factor);
  const double squeezed_s = seconds * (kSurgeUntil - kSurgeFrom) * factor;
  for (Request& request : trace) {
    const double within_s = std::clamp(ToSeconds(request.arrival) - seconds * kSurgeFrom, 0.0, squeezed_s);
    request.arrival -= FromSeconds(within_s * (1 - 1 / factor));
  }
}

void Shorten(Trace& trace, double most_bytes, Duration longest) {
  double bytes = 0;
  const auto last = std::ranges::find_if(trace, [&](const Request& request) {
    bytes += static_cast<double>(request.size_bytes());
    return bytes >= most_bytes || request.arrival >= longest;
  });
  if (last != trace.end()) trace.erase(last + 1, trace.end());
}

}  // namespace kvtarn::bench
