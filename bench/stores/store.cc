#include "bench/stores/store.h"

#include "net/clock.h"

namespace kvtarn::bench {
namespace {

template <typename Span>
std::vector<std::vector<Span>> InOnePiece(const std::vector<Span>& chunks) {
  std::vector<std::vector<Span>> buffers;
  for (const Span& chunk : chunks) buffers.push_back({chunk});
  return buffers;
}

CallOptions Until(Instant deadline) { return {.timeout = std::max<Duration>(deadline - Now(), 1us)}; }

std::vector<std::string> KeysOfPrompt(std::vector<uint64_t> prefix, const std::vector<uint64_t>& rest) {
  prefix.insert(prefix.end(), rest.begin(), rest.end());
  return GroupKeys(KeysOf(prefix));
}

Store::Account AccountOf(const RestoreReport& report) {
  return {
      {report.lookup, report.writers, report.queue, report.near, report.memory, report.ssd, report.copying},
      report.slowest_node,
      report.slowest_node_time};
}

class PoolStore : public Store {
 public:
  explicit PoolStore(const ClientOptions& options) : client_(options) {}

  void Restore(Restoring call) override {
    CallOptions options = Until(call.deadline);
    options.wait = call.wait;
    const std::vector<std::string> keys = KeysOfPrompt(call.prefix, call.ids);
    client_.RestoreAsync(
        std::span(keys).last(call.ids.size()), InOnePiece(call.buffers),
        [done = std::move(call.done), explain = std::move(call.explain)](const ReadResult& result) {
          if (explain) explain(AccountOf(result.report));
          done(result.count, result.stopped_by);
        },
        options);
  }

  void Publish(Publishing call) override {
    const std::vector<std::string> keys = KeysOfPrompt(call.prefix, call.ids);
    CallOptions options = Until(call.deadline);
    options.prefix = std::span(keys).first(call.prefix.size());
    client_.PublishAsync(
        std::span(keys).last(call.ids.size()), InOnePiece(call.chunks),
        [this, done = std::move(call.done),
         explain = std::move(call.explain)](std::vector<PutResult> results) {
          if (explain) explain(AccountOfLastPublish());
          done(std::move(results));
        },
        options);
  }

  std::map<std::string, uint64_t> Counters() const override { return client_.Counters(); }
  uint64_t NearBytes() const override { return Counters().at("bytes_from_near_copies"); }

 private:
  // The client's thread adds a call's times to the counters, and then calls back.
  Account AccountOfLastPublish() {
    const auto counters = client_.Counters();
    Account account;
    for (size_t i = 0; i < kPublishPhases.size(); ++i) {
      const uint64_t total = counters.at(absl::StrFormat("publish_%s_microseconds", kPublishPhases[i]));
      account.phases.emplace_back(std::chrono::microseconds(total - std::exchange(published_us_[i], total)));
    }
    return account;
  }

  std::array<uint64_t, kPublishPhases.size()> published_us_ = {};
  Client client_;
};

}  // namespace

StoreOpener PoolOpener(ClientOptions options, std::vector<std::string> local_nodes) {
  return [=](const Tape&, std::span<std::byte>, uint32_t server) {
    ClientOptions here = options;
    if (!local_nodes.empty()) here.local_node = local_nodes[server];
    return std::make_unique<PoolStore>(here);
  };
}

}  // namespace kvtarn::bench
