// Blocking calls to etcd's JSON gateway.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "meta/control/etcd.h"

namespace kvtarn::meta {

class LastWrite;

struct EtcdAccess {
  std::vector<std::string> urls;  // Of each member, such as http://10.0.0.1:2379.
  std::string tls_dir;            // For https: whom to trust, and the certificate to present (net/tls.h).
};

// For one thread at a time. Connections are kept between calls.
class Gateway {
 public:
  // With `last_write`, a swap fails if etcd has lost that.
  explicit Gateway(EtcdAccess etcd, LastWrite* last_write = nullptr);
  ~Gateway();

  // Posts JSON and returns the first successful answer. It asks the member that answered last, and one more
  // whenever an attempt fails or is slow, so a request may take effect more than once. The error is
  // ResourceExhausted if etcd is full, and no attempt can still take effect.
  absl::StatusOr<std::string> Post(std::string_view path, const std::string& body, Duration timeout);

  // The register that control/etcd.h describes, or another key in the same way.
  static constexpr std::string_view kPoolKey = "kvtarn/pool";
  absl::StatusOr<std::string> Read(Duration timeout);
  absl::StatusOr<std::string> Glance(Duration timeout, std::string_view path = kPoolKey);
  absl::StatusOr<std::string> Swap(std::string_view expected, std::string_view desired, Duration timeout,
                                   std::string_view path = kPoolKey);
  // As fresh as Read, which a full etcd refuses, at the cost of two requests.
  absl::StatusOr<std::string> ReadWhileFull(Duration timeout);
  // Whether some member has a pool's record on its own disk. That takes no quorum.
  bool HasHeldPool(Duration timeout);
  // Whether some member takes connections, and leaves a request unanswered for so long. One that starts
  // without a quorum does.
  bool HasSilentMember(Duration timeout) const;

  // Whether etcd has raised its alarm for lack of space, which stays until an operator disarms it.
  absl::StatusOr<bool> IsFull(Duration timeout);
  // For the value that the last call returned. It adds nothing to etcd's log.
  absl::StatusOr<Slack> Gauge(Duration timeout);
  // How often an answer has come from another cluster or Raft term than the one before.
  uint64_t restarts() const { return restarts_; }

 private:
  class Race;

  void NoteHeader(const std::string& answer);

  const std::vector<std::string> urls_;
  const std::string tls_dir_;
  LastWrite* const last_write_;
  size_t preferred_ = 0;
  int doublings_ = 0;  // Of the time before another attempt.
  std::string term_;
  uint64_t restarts_ = 0;
  int64_t revision_ = 0;  // Of the last answer.
  void* multi_;           // libcurl's CURLM.
};

// One request to one member, sent once. The error carries etcd's own message.
absl::StatusOr<std::string> PostToEtcd(const std::string& url, const std::string& tls_dir,
                                       std::string_view path, const std::string& body, Duration timeout);

// The revision in the header of an answer.
std::optional<int64_t> RevisionOf(const nlohmann::json& answer);

// URLs separated by commas; "http://" may be left out.
absl::StatusOr<std::vector<std::string>> ParseEtcdUrls(std::string_view urls);

}  // namespace kvtarn::meta
