#include "bench/replay/coding_agents.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "base/random.h"
#include "bench/stats.h"

namespace kvtarn::bench {
namespace {

struct Quantile {
  double share;
  double value;
};

// Lengths are in chunks, and times in real seconds.
constexpr Quantile kTurns[] = {{0, 2},     {0.01, 3},  {0.1, 8},    {0.25, 22}, {0.5, 46},
                               {0.75, 96}, {0.9, 145}, {0.99, 330}, {1, 384}};
constexpr Quantile kPauses[] = {{0, 5},     {0.01, 6},   {0.1, 8},    {0.25, 11},   {0.5, 18},     {0.75, 36},
                                {0.9, 108}, {0.95, 216}, {0.97, 391}, {0.99, 1365}, {0.997, 2980}, {1, 9000}};
constexpr Quantile kGrowth[] = {{0, 0.3},    {0.346, 0.5}, {0.7, 1.5}, {0.84, 2.5},
                                {0.92, 4.5}, {0.99, 16},   {1, 60}};
constexpr Quantile kUsualStarts[] = {{0, 9},     {0.1, 15},  {0.25, 17}, {0.5, 20},
                                     {0.75, 64}, {0.9, 104}, {1, 149}};
constexpr Quantile kLongStarts[] = {{0, 9},      {0.1, 20},  {0.25, 158}, {0.5, 265},
                                    {0.75, 345}, {0.9, 460}, {0.98, 560}, {1, 831}};
constexpr Quantile kCompacted[] = {{0, 14}, {0.25, 25}, {0.5, 35}, {0.75, 62}, {0.9, 86}, {1, 103}};

constexpr double kLongestRunSeconds = 4 * 3600;
constexpr double kShareWithLongContext = 0.24;
constexpr double kTurnsOfLongContext = 0.45;  // Against the others'.
constexpr size_t kUsualContext = 157;
constexpr size_t kLongContext = 860;
// Now and then all but the instructions at a prompt's head is written anew. So it is when its context is
// full.
constexpr double kRewriteChance = 0.011;
constexpr size_t kHeadChunks = 13;

// So many requests on each server, or about, count toward how busy it is.
constexpr double kRequestsRemembered = 20;

struct Turn {
  double at_s = 0;  // Real, from the end of the filling.
  uint32_t run = 0;
  std::vector<uint64_t> ids;

  double bytes() const { return static_cast<double>(ids.size()) * kCodingChunkBytes; }
};

class Generator {
 public:
  explicit Generator(const CodingTraffic& traffic) : traffic_(traffic), random_(traffic.seed) {}

  Trace Run() {
    const double filling_s = traffic_.seconds * kFillingShare;
    const double rest_s = traffic_.seconds - filling_s;
    end_s_ = rest_s * traffic_.speed_up;
    while (offered_bytes_ < traffic_.offered_bytes_per_s * rest_s)
      AddRun(random_.Fraction() * (kLongestRunSeconds + end_s_) - kLongestRunSeconds);
    while (past_bytes_ < traffic_.filling_bytes) AddRun(-2 * kLongestRunSeconds);
    std::ranges::stable_sort(past_, {}, &Turn::at_s);
    std::ranges::stable_sort(turns_, {}, &Turn::at_s);
    auto first = past_.begin();
    for (; past_bytes_ - first->bytes() >= traffic_.filling_bytes; ++first) past_bytes_ -= first->bytes();

    busy_.assign(traffic_.servers, 0);
    Trace trace;
    double filled_bytes = 0;
    for (Turn& turn : std::span(first, past_.end())) {
      const double at_s = filling_s * filled_bytes / past_bytes_;
      filled_bytes += turn.bytes();
      trace.push_back(Send(at_s, turn));
    }
    for (Turn& turn : turns_) trace.push_back(Send(filling_s + turn.at_s / traffic_.speed_up, turn));
    return trace;
  }

 private:
  // Of what came before the start, only the run's last prompt is kept.
  void AddRun(double start_s) {
    const bool is_long = random_.Chance(kShareWithLongContext);
    Turn turn{.at_s = start_s, .run = static_cast<uint32_t>(last_server_.size())};
    last_server_.emplace_back();
    Resize(turn, Whole(is_long ? Draw(kLongStarts) : Draw(kUsualStarts)));
    Turn last_before;
    const double until_s = std::min(start_s + kLongestRunSeconds, end_s_);
    for (size_t left = Whole(Draw(kTurns) * (is_long ? kTurnsOfLongContext : 1));
         left > 0 && turn.at_s < until_s; --left) {
      if (turn.at_s < 0) {
        last_before = turn;
      } else {
        offered_bytes_ += turns_.emplace_back(turn).bytes();
      }
      GoOn(turn, is_long ? kLongContext : kUsualContext);
    }
    if (!last_before.ids.empty()) past_bytes_ += past_.emplace_back(std::move(last_before)).bytes();
  }

  void GoOn(Turn& turn, size_t context) {
    turn.at_s += Draw(kPauses);
    const size_t length = turn.ids.size() + Whole(Draw(kGrowth));
    if (length > context || random_.Chance(kRewriteChance))
      Resize(turn, std::min(turn.ids.size(), kHeadChunks));
    Resize(turn, length > context ? Whole(Draw(kCompacted)) : length);
  }

  void Resize(Turn& turn, size_t chunks) {
    while (turn.ids.size() < chunks) turn.ids.push_back(next_id_++);
    turn.ids.resize(chunks);
  }

  Request Send(double at_s, Turn& turn) {
    std::optional<uint32_t>& server = last_server_[turn.run];
    const auto other = [&] {
      const uint32_t servers = traffic_.servers;
      return static_cast<uint32_t>(server ? (*server + 1 + random_.Below(servers - 1)) % servers
                                          : random_.Below(servers));
    };
    const uint32_t one = other(), another = other();
    if (!random_.Chance(traffic_.stickiness) || !server) server = busy_[another] < busy_[one] ? another : one;
    for (double& each : busy_) each *= 1 - 1 / (kRequestsRemembered * traffic_.servers);
    busy_[*server] += turn.bytes();
    return {.arrival = FromSeconds(at_s),
            .ids = std::move(turn.ids),
            .chunk_bytes = kCodingChunkBytes,
            .client = *server + traffic_.servers * (turn.run % traffic_.clients_each)};
  }

  // Evenly on a logarithmic scale, between two quantiles.
  double Draw(std::span<const Quantile> quantiles) {
    const double share = random_.Fraction();
    const auto above = std::ranges::upper_bound(quantiles, share, {}, &Quantile::share);
    const Quantile& below = *std::prev(above);
    return below.value *
           std::pow(above->value / below.value, (share - below.share) / (above->share - below.share));
  }
  static size_t Whole(double number) { return static_cast<size_t>(std::lround(number)); }

  const CodingTraffic traffic_;
  Random random_;
  double end_s_ = 0;
  uint64_t next_id_ = 0;
  std::vector<Turn> past_;
  std::vector<Turn> turns_;
  double past_bytes_ = 0;
  double offered_bytes_ = 0;
  std::vector<std::optional<uint32_t>> last_server_;  // By run.
  std::vector<double> busy_;                          // By server.
};

}  // namespace

Trace GenerateCodingAgents(const CodingTraffic& traffic) { return Generator(traffic).Run(); }

}  // namespace kvtarn::bench
