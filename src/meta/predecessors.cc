#include "meta/predecessors.h"

#include <absl/strings/str_cat.h>

#include "net/ask.h"

namespace kvtarn::meta {
namespace {

// An ordinary restart may have to wait this out, as when its host's name still leads to its former machine.
constexpr Duration kPatience = 500ms;
constexpr Duration kPatienceForProof = 5s;

}  // namespace

absl::StatusOr<std::vector<Address>> CheckPredecessorsHaveStopped(const std::string& record,
                                                                  const ServerRecord& self,
                                                                  const net::Identity& identity) {
  wire::Message question;
  question.mutable_status_request();
  const PoolRecord pool = ParseRecord(record).value_or(PoolRecord());
  std::vector<Address> lead_here;
  for (const ServerRecord& server : pool.servers) {
    const bool same_name = server.name == self.name;
    if (!same_name && server.address != self.address) continue;
    const absl::StatusOr<wire::Message> answer =
        net::AskMeta(server.address, identity, question, same_name ? kPatience : kPatienceForProof);
    const Incarnation there{answer.ok() ? answer->meta_status().incarnation() : 0};
    if (there == self.id) {
      lead_here.push_back(server.address);
      continue;
    }
    if (server.address == self.address && there != Incarnation{}) {
      return absl::InvalidArgumentError(absl::StrCat("the metadata server ", server.name, " is running at ",
                                                     server.address, "; give this one another --advertise"));
    }
    if (there == server.id) {
      return absl::InvalidArgumentError(absl::StrCat("the metadata server at ", server.address,
                                                     " is already called ", self.name,
                                                     "; give this one another --name"));
    }
    if (!same_name) {
      return absl::UnavailableError(absl::StrCat(
          server.address, " is the address of ", server.name,
          ", and does not lead to this server; correct --advertise, or if that one is gone for good, "
          "take its --name or `kvtarn retire --dead` it"));
    }
  }
  return lead_here;
}

}  // namespace kvtarn::meta
