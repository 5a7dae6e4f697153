#include "bench/fanout/prompt.h"

#include <absl/strings/str_cat.h>

#include "base/key.h"
#include "base/status.h"
#include "bench/stats.h"
#include "launch/usage.h"
#include "net/ask.h"
#include "wire/convert.h"

namespace kvtarn::bench {
namespace {

constexpr Duration kAskPatience = 5s;

}  // namespace

Prompt::Prompt(uint64_t run, uint64_t name, uint32_t chunks, uint64_t bytes_each) : chunk_bytes(bytes_each) {
  for (uint32_t i = 0; i < chunks; ++i) {
    ids.push_back(Mix(run + (name << 32) + i));
    keys.push_back(absl::StrCat("fanout/", ids.back()));
  }
  keys = GroupKeys(keys);
}

absl::Status Publish(Client& client, const Tape& tape, const Prompt& prompt,
                     std::span<const std::string> prefix) {
  std::vector<ConstBuffer> buffers;
  for (const uint64_t id : prompt.ids) buffers.push_back({tape.Chunk(id, prompt.chunk_bytes)});
  while (true) {
    const std::vector<PutResult> results = client.Publish(prompt.keys, buffers, {.prefix = prefix});
    const auto lacking = std::ranges::find_if(results, [](PutResult result) {
      return result != PutResult::kStored && result != PutResult::kExists;
    });
    if (lacking == results.end()) return absl::OkStatus();
    if (std::ranges::count(results, PutResult::kStored) > 0) continue;
    return absl::UnavailableError(
        absl::StrCat("the pool did not take the prompt: ", std::string(ToString(*lacking))));
  }
}

absl::StatusOr<Whereabouts> Locate(const Pool& pool, const Prompt& prompt) {
  const ClientOptions client = pool.client_options();
  net::Identity identity = pool.identity();
  identity.name_space = client.name_space;
  const absl::StatusOr<wire::ShardMap> map = launch::AskForMap(client.address, identity, kAskPatience);
  KVTARN_TRY(map.status());

  Whereabouts where;
  double replicas = 0, on_ssd = 0;
  for (const std::string& name : prompt.keys) {
    const Key key = HashKey(client.name_space, name).key;
    const Address& leader = map->shards(static_cast<int>(Raw(ShardOf(key, map->shards_size())))).leader();
    if (where.leader.empty()) where.leader = leader;
    wire::Message question;
    ToWire(key, question.mutable_explain()->mutable_key());
    const absl::StatusOr<wire::Message> answer = net::AskMeta(leader, identity, question, kAskPatience);
    KVTARN_TRY(answer.status());
    if (answer->explanation().replicas().empty()) {
      return absl::UnavailableError(
          absl::StrCat("a chunk of the prompt is not in the pool: ", answer->explanation().summary()));
    }
    for (const wire::Explanation::Replica& replica : answer->explanation().replicas()) {
      ++where.holders[replica.node_name()];
      ++replicas;
      on_ssd += replica.location().tier() == wire::SSD;
    }
  }
  where.on_ssd_share = Ratio(on_ssd, replicas);
  return where;
}

}  // namespace kvtarn::bench
