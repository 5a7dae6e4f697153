#include "meta/control/retirements.h"

#include <absl/strings/str_cat.h>

namespace kvtarn::meta {

bool Retirements::HasSuccessor(const PoolRecord& record, Incarnation leaving) const {
  return std::ranges::any_of(record.servers, [&](const ServerRecord& other) {
    return other.id != leaving && !other.retiring && peers_.Responsive(other.id);
  });
}

std::string Retirements::Receive(const Address& from, const wire::Retire& request) {
  const auto server = std::ranges::find(record_.servers, request.server(), &ServerRecord::name);
  if (server == record_.servers.end()) return absl::StrCat("no metadata server is called ", request.server());
  if (request.dead() && peers_.Responsive(server->id)) return absl::StrCat(server->name, " is still running");
  if (!HasSuccessor(record_, server->id)) return "no other metadata server could take its shards";
  return queue_.Add(Retiring{from, server->id, request.dead()}) ? "" : ChangeQueue::kFull;
}

void Retirements::Plan(PoolRecord& next) {
  for (const Retiring& retiring : queue_.All<Retiring>()) {
    // Others may have been retired since the request was accepted.
    if (!HasSuccessor(next, retiring.server)) continue;
    if (ServerRecord* server = next.Server(retiring.server)) server->retiring = true;
    if (retiring.dead)
      std::erase_if(next.servers, [&](const auto& server) { return server.id == retiring.server; });
  }
}

std::vector<Address> Retirements::Answer() {
  std::vector<Address> recorded;
  queue_.Answer<Retiring>([&](const Retiring& retiring) {
    const ServerRecord* server = record_.Server(retiring.server);
    const bool done = server == nullptr || (server->retiring && !retiring.dead);
    if (done) recorded.push_back(retiring.from);
    return done;
  });
  return recorded;
}

}  // namespace kvtarn::meta
