#include "launch/find_pool.h"

#include <mutex>

#include "base/parallel.h"
#include "net/aliases.h"
#include "net/ask.h"
#include "net/refusal.h"
#include "net/socket.h"

namespace kvtarn::launch {

const wire::ShardMap* TakeCanvass(Canvass& canvass, Duration patience,
                                  const std::function<void(const std::vector<std::string>&)>& ask) {
  const std::vector<std::string> seeds = canvass.Addresses();
  ask(seeds);
  if (const std::vector<std::string> all = canvass.Addresses(); all.size() > seeds.size())
    ask({all.begin() + std::ssize(seeds), all.end()});
  const wire::ShardMap* likeliest = canvass.Likeliest();
  if (likeliest == nullptr || canvass.Means(likeliest->pool(), /*waited=*/true)) return likeliest;
  canvass.Resolved(net::FindAliases(canvass.ToResolve(), patience));
  return canvass.Likeliest();
}

absl::StatusOr<wire::ShardMap> AskForMap(const std::string& addresses, const net::Identity& identity,
                                         Duration patience) {
  const absl::StatusOr<std::vector<std::string>> seeds = net::ParseAddressList(addresses);
  if (!seeds.ok()) return absl::InvalidArgumentError(seeds.status().message());
  wire::Message question;
  question.mutable_map_request();
  absl::Status failure = absl::UnavailableError("the pool is down; see `kvtarn status`");
  Canvass canvass(*seeds);
  std::mutex mutex;
  const wire::ShardMap* map = TakeCanvass(canvass, patience, [&](const std::vector<std::string>& some) {
    InParallel(some.size(), some.size(), [&](size_t i) {
      std::vector<Address> pinned;
      const absl::StatusOr<wire::Message> answer =
          net::AskMeta(some[i], identity, question, patience, &pinned);
      const std::lock_guard lock(mutex);
      canvass.Dialled(some[i], pinned);
      if (answer.ok()) canvass.answers()[some[i]] = answer->map();
      if (net::IsRefusal(answer.status())) failure = answer.status();
    });
  });
  if (map != nullptr && canvass.Means(map->pool(), /*waited=*/true)) return *map;
  return canvass.HasOffer() ? canvass.Doubt() : failure;
}

}  // namespace kvtarn::launch
