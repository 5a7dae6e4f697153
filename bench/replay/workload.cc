#include "bench/replay/workload.h"

#include <array>
#include <cmath>
#include <numbers>

#include "base/check.h"
#include "base/random.h"
#include "bench/stats.h"

namespace kvtarn::bench {
namespace {

constexpr uint32_t kMB = 1'000'000;
constexpr double kLongestPromptsPerCache = 20;
constexpr size_t kAssistants = 24;
constexpr size_t kSystemPrompts = 200;

// Requests come in spells, calm and busy by turns, of these mean lengths.
constexpr double kCalmRequests = 45;
constexpr double kBusyRequests = 15;
constexpr double kBusySpeedUp = 4;

// A prompt that may come back longer.
struct Session {
  Request prompt;
  double turns = 1;       // The mean number of requests.
  double pause = 0;       // The median between turns, in cachefuls of other traffic.
  double turn_share = 0;  // What a turn adds at most, as a share of the longest prompt.
};

// Its clock is the bytes offered so far, so a seed gives the same requests at any load.
class Generator {
 public:
  Generator(Workload workload, uint64_t seed, uint64_t cache_bytes, double longest_bytes)
      : workload_(workload),
        random_(seed),
        cache_bytes_(static_cast<double>(cache_bytes)),
        longest_bytes_(std::min(longest_bytes, cache_bytes_ / kLongestPromptsPerCache)) {
    for (Request& assistant : assistants_) assistant = NewPrompt(0, 0);
    for (Request& prompt : system_prompts_) prompt = NewPrompt(0.03, 0.5);
  }

  Trace Run(double offered_bytes) {
    Trace trace;
    do {
      Session session = NextTurn();
      session.prompt.arrival = trace.empty() ? 0s : trace.back().arrival + NextGap();
      trace.push_back(session.prompt);
      offered_ += static_cast<double>(session.prompt.size_bytes());
      if (!random_.Chance(1 / session.turns)) Pause(std::move(session));
    } while (offered_ < offered_bytes);
    return trace;
  }

 private:
  Session NextTurn() {
    if (rush_left_ > 0 && random_.Chance(0.7)) {
      --rush_left_;
      return Question(rushed_prompt_);
    }
    if (!paused_.empty() && paused_.begin()->first <= offered_) {
      return std::move(paused_.extract(paused_.begin()).mapped());
    }
    return NewSession(workload_);
  }

  Session NewSession(Workload kind) {
    switch (kind) {
      case Workload::kChat: {
        Session chat{assistants_[Zipf(kAssistants)], /*turns=*/5, /*pause=*/0.5, /*turn_share=*/0.08};
        Extend(chat.prompt, Between(0.01, 0.15));
        return chat;
      }
      case Workload::kAgent:
        return {NewPrompt(0.1, 0.7), /*turns=*/10, /*pause=*/0.2, /*turn_share=*/0.04};
      case Workload::kShared:
        return NewQuestion();
      case Workload::kScan:
        return random_.Chance(0.6) ? Session{NewPrompt(0.2, 1)} : NewSession(Workload::kChat);
      case Workload::kMix: {
        const double draw = random_.Fraction();
        return NewSession(draw < 0.2    ? Workload::kChat
                          : draw < 0.25 ? Workload::kAgent
                          : draw < 0.85 ? Workload::kShared
                                        : Workload::kScan);
      }
    }
    KVTARN_UNREACHABLE();
  }

  // Fashions change: a system prompt is sometimes replaced, and any of them may set off a rush.
  Session NewQuestion() {
    if (random_.Chance(0.01)) system_prompts_[Zipf(kSystemPrompts)] = NewPrompt(0.03, 0.5);
    if (busy_ && random_.Chance(0.02)) {
      rushed_prompt_ = system_prompts_[Zipf(kSystemPrompts)];
      rush_left_ = 24;
    }
    return Question(system_prompts_[Zipf(kSystemPrompts)]);
  }

  Session Question(Request prompt) {
    if (random_.Chance(0.8)) Extend(prompt, Between(0.005, 0.04));
    return {std::move(prompt)};
  }

  // The answer takes a while to generate, and the next turn a while more to come.
  void Pause(Session session) {
    Extend(session.prompt, session.turn_share * random_.Fraction());
    if (static_cast<double>(session.prompt.size_bytes()) > longest_bytes_) return;
    const double cachefuls = 0.4 + session.pause * std::exp(1.2 * Normal());
    paused_.emplace(offered_ + cachefuls * cache_bytes_, std::move(session));
  }

  Duration NextGap() {
    if (random_.Chance(1 / (busy_ ? kBusyRequests : kCalmRequests))) busy_ = !busy_;
    return FromSeconds(-std::log(1 - random_.Fraction()) / (busy_ ? kBusySpeedUp : 1));
  }

  // For a model of its own, and of a length between these shares of the longest.
  Request NewPrompt(double least_share, double most_share) {
    Request prompt{.chunk_bytes = static_cast<uint32_t>(4 + random_.Below(37)) * kMB};
    Extend(prompt, most_share == 0 ? 0 : Between(least_share, most_share));
    return prompt;
  }

  // By at least one chunk.
  void Extend(Request& prompt, double share) {
    const double chunks = std::max(1.0, std::floor(share * longest_bytes_ / prompt.chunk_bytes));
    for (int i = 0; i < chunks; ++i) prompt.ids.push_back(next_id_++);
  }

  // Evenly on a logarithmic scale.
  double Between(double least, double most) { return least * std::pow(most / least, random_.Fraction()); }
  // Below `count`, with rank r about as likely as 1 / (r + 1).
  size_t Zipf(size_t count) {
    return std::min(count, static_cast<size_t>(Between(1, static_cast<double>(count + 1)))) - 1;
  }
  double Normal() {
    const double radius = std::sqrt(-2 * std::log(1 - random_.Fraction()));
    return radius * std::cos(2 * std::numbers::pi * random_.Fraction());
  }

  const Workload workload_;
  Random random_;
  const double cache_bytes_;
  const double longest_bytes_;
  uint64_t next_id_ = 0;
  double offered_ = 0;
  bool busy_ = false;
  std::array<Request, kAssistants> assistants_;  // The one-chunk prompts that chats begin with.
  std::array<Request, kSystemPrompts> system_prompts_;
  Request rushed_prompt_;
  int rush_left_ = 0;
  std::multimap<double, Session> paused_;  // By when they resume.
};

}  // namespace

const std::map<std::string, Workload>& WorkloadsByName() {
  static const std::map<std::string, Workload> names = {{"chat", Workload::kChat},
                                                        {"agent", Workload::kAgent},
                                                        {"shared", Workload::kShared},
                                                        {"scan", Workload::kScan},
                                                        {"mix", Workload::kMix}};
  return names;
}

Trace Generate(Workload workload, uint64_t seed, uint64_t cache_bytes, double offered_bytes,
               double longest_prompt_bytes) {
  return Generator(workload, seed, cache_bytes, longest_prompt_bytes).Run(offered_bytes);
}

}  // namespace kvtarn::bench
