#include "bench/fanout/victim.h"

#include <thread>

#include "net/clock.h"

namespace kvtarn::bench {
namespace {

constexpr Duration kBetweenLooks = 20ms;

std::string BusiestHolder(const Whereabouts& where) {
  return std::ranges::max_element(where.holders, {}, [](const auto& holder) { return holder.second; })->first;
}

std::string Leader(const Pool& pool, const Whereabouts& where) {
  const launch::Survey survey = pool.SurveyMeta();
  const auto server = std::ranges::find(survey.meta, where.leader, &launch::Survey::Meta::address);
  return server == survey.meta.end() ? "" : server->name;
}

std::string AwaitRelay(const Fault& fault, const Prompt& prompt, const Whereabouts& where, Instant start,
                       const std::stop_token& stop) {
  std::this_thread::sleep_until(start);
  const std::vector<LinkBytes> before = fault.fleet->Carried();
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kBetweenLooks)) {
    if (Now() < start + fault.at) continue;
    const std::vector<LinkBytes> carried = fault.fleet->Carried();
    std::string busiest;
    uint64_t most = prompt.chunk_bytes;
    for (int server = 0; server < fault.fleet->size(); ++server) {
      const uint64_t sent = carried[server].sent - before[server].sent;
      if (sent < most || where.holders.contains(Fleet::NodeName(server))) continue;
      most = sent;
      busiest = Fleet::NodeName(server);
    }
    if (!busiest.empty()) return busiest;
  }
  return "";
}

}  // namespace

std::optional<std::string> Strike(Fault fault, const Pool& pool, const Prompt& prompt,
                                  const Whereabouts& where, Instant start, const std::stop_token& stop) {
  std::string name = fault.victim.name;
  if (name == "holder") name = BusiestHolder(where);
  if (name == "leader") name = Leader(pool, where);
  if (name == "relay") name = AwaitRelay(fault, prompt, where, start, stop);
  const auto victim = std::ranges::find(pool.servers(), name, &Server::name);
  if (victim == pool.servers().end()) return std::nullopt;
  fault.victim = *victim;
  fault.at = std::max(fault.at, Now() - start);
  return fault.Inflict(start, stop) ? std::optional(name) : std::nullopt;
}

}  // namespace kvtarn::bench
