#include "net/aliases.h"

#include "net/resolve.h"
#include "wire/pinned.h"

namespace kvtarn::net {
namespace {

struct Search {
  size_t left = 0;
  std::function<void(Aliases)> done;
  Aliases found;
  const std::atomic<bool> aborted = false;
};

Task<void> LookUp(asio::io_context& io, std::string address, std::shared_ptr<Search> search) {
  if (const absl::StatusOr<HostPort> parsed = ParseAddress(address); parsed.ok()) {
    const Endpoints endpoints = co_await Resolve(io, *parsed, search->aborted);
    for (const auto& endpoint : endpoints)
      search->found[address].insert(PinnedEnd(Pinned(endpoint.address().to_string(), address)));
  }
  if (--search->left == 0) search->done(std::move(search->found));
}

}  // namespace

void FindAliases(asio::io_context& io, const std::set<std::string>& addresses,
                 std::function<void(Aliases)> done) {
  if (addresses.empty()) return done({});
  const auto search = std::make_shared<Search>();
  search->left = addresses.size();
  search->done = std::move(done);
  for (const std::string& address : addresses) Spawn(io, LookUp(io, address, search));
}

Aliases FindAliases(const std::set<std::string>& addresses, Duration timeout) {
  Aliases aliases;
  asio::io_context io(1);
  FindAliases(io, addresses, [&](Aliases found) { aliases = std::move(found); });
  io.run_for(timeout);
  return aliases;
}

}  // namespace kvtarn::net
