// Shows that etcd has lost this server's writes to the archive, even if no call fails and the record is the
// same.
//
// Each transaction with such writes also touches a key of the server's own. The next one, and every swap,
// takes effect only if that key is no older than the last confirmed transaction. So neither can hide the loss
// of an earlier write, and no mark (recent_writes.h) lands unnoticed in an etcd that lacks what it stands
// for.
#pragma once

#include <absl/strings/escaping.h>

#include <atomic>
#include <nlohmann/json.hpp>

namespace kvtarn::meta {

// The threads of the record and of the archive share it.
class LastWrite {
 public:
  explicit LastWrite(const std::string& server) : key_(absl::Base64Escape("kvtarn/writers/" + server)) {}

  // The parts of a transaction.
  nlohmann::json Touch() const {
    return {{"request_put", {{"key", key_}, {"value", absl::Base64Escape("-")}}}};
  }
  nlohmann::json IsKept() const {
    return {{"key", key_},
            {"target", "MOD"},
            {"result", "GREATER"},
            {"mod_revision", std::to_string(revision_ - 1)}};
  }

  void NoteConfirmed(int64_t revision) { revision_ = revision; }
  // Whoever passes the weaker condition sees the greater count.
  void NoteLost() {
    ++losses_;
    revision_ = 0;
  }
  uint64_t losses() const { return losses_; }

 private:
  const std::string key_;
  std::atomic<int64_t> revision_ = 0;
  std::atomic<uint64_t> losses_ = 0;
};

}  // namespace kvtarn::meta
