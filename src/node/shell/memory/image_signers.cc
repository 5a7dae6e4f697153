#include "node/shell/memory/image_signers.h"

#include <algorithm>
#include <optional>

#include "base/log.h"
#include "net/ask.h"
#include "net/clock.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostRemembered = 8;
constexpr Duration kTimeForOneAnswer = 2s;
constexpr Duration kTimeToAsk = 6s;

}  // namespace

void ImageSigners::Note() {
  const std::vector<std::string> tokens = identity_.Tokens();
  if (tokens.empty()) return;
  std::erase(presented_, tokens.front());
  presented_.insert(presented_.begin(), tokens.front());
  if (presented_.size() > kMostRemembered) presented_.pop_back();
}

std::vector<std::string> ImageSigners::Choose() const {
  std::vector<std::string> tokens = identity_.Tokens();
  std::vector<std::string> former = presented_;
  for (const std::string& token : tokens) std::erase(former, token);
  if (former.empty()) return tokens;

  const Instant deadline = Now() + kTimeToAsk;
  const auto greet = [&](const std::string& server, const std::string& token) {
    net::Identity identity = identity_;
    identity.token = token;
    identity.token_file.clear();
    identity.last_read = net::Identity::NothingRead();
    return net::Greet(server, identity, std::clamp<Duration>(deadline - Now(), 0s, kTimeForOneAnswer));
  };
  std::optional<std::string> taken;
  for (const std::string& server : servers_) {
    bool refuses = true;
    for (size_t i = 0; refuses && i < tokens.size(); ++i) {
      const absl::Status answer = greet(server, tokens[i]);
      if (answer.ok()) return tokens;
      refuses = absl::IsPermissionDenied(answer);
    }
    for (const std::string& token : former) {
      if (refuses && !taken && greet(server, token).ok()) taken = token;
    }
  }
  if (!taken) return tokens;
  KVTARN_LOG(kWarn,
             "the pool refuses this node's tokens; signing its memory with the earlier one that it takes");
  return {*taken};
}

}  // namespace kvtarn::node
