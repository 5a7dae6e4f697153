// The real half of `kvtarn bench meta`: etcd and the metadata servers, and the faults that they suffer.
#pragma once

#include "bench/meta/options.h"
#include "bench/pool.h"

namespace kvtarn::bench {

class MetaServers {
 public:
  explicit MetaServers(const MetaBenchOptions& options) : options_(options) {}

  // They run until this object is destroyed, and may not be settled yet.
  absl::Status Start();
  std::string address() const { return file_.address(); }
  net::Identity identity() const { return pool_->identity(); }
  net::Identity ClientIdentity() const;

  launch::Survey Survey() const;
  // Ready, with every server up and leading its share.
  bool IsSettled(const launch::Survey& survey) const;
  std::vector<double> CpuSecondsOfEach() const;
  uint64_t ResidentBytesOf(const std::string& server);

  // `fault` is one of kMetaFaults.
  absl::Status Strike(const std::string& fault, const std::string& server);
  absl::Status Heal(const std::string& fault, const std::string& server);
  // Pauses etcd and every other server, and returns once they have stopped.
  void StallAllBut(const std::string& server) const;
  void EndStall() const;

 private:
  const MetaBenchOptions& options_;
  std::unique_ptr<Pool> pool_;
  launch::PoolFile file_;
};

}  // namespace kvtarn::bench
