#include "cli/drain_commands.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/status.h"
#include "base/timing.h"
#include "base/units.h"
#include "cli/configured_server.h"
#include "launch/problems.h"
#include "net/ask.h"
#include "net/clock.h"
#include "wire/incarnations.h"

namespace kvtarn::cli {
namespace {

using launch::Count;
using launch::Survey;

constexpr Duration kTryAgainAfter = 500ms;

// Ends the process when its time is up, whatever server it is waiting for, and says what was left.
class Deadline {
 public:
  // With no time, it never does.
  Deadline(std::string node, Duration within) : node_(std::move(node)), within_(within) {
    if (within > 0s) thread_ = std::jthread(std::bind_front(&Deadline::Watch, this));
  }

  void NoteLeft(const wire::NodeStats& stats) {
    const std::lock_guard lock(mutex_);
    left_ = stats;
  }
  void NoteOrdered() {
    const std::lock_guard lock(mutex_);
    ordered_ = true;
  }
  // Repeats `attempt` for as long as the pool or the node may only be out of reach. With no time, it does
  // not.
  absl::Status Persist(absl::FunctionRef<absl::Status()> attempt) {
    for (;; std::this_thread::sleep_for(kTryAgainAfter)) {
      absl::Status status = attempt();
      // The last is for a pool of which too few servers answer to tell that it is the one meant.
      const bool may_pass =
          absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) || absl::IsAborted(status);
      if (!may_pass || within_ == 0s) return status;
      const std::lock_guard lock(mutex_);
      obstacle_ = std::string(status.message());
    }
  }
  // The command has its own ending to tell.
  void Cancel() { thread_ = {}; }

 private:
  void Watch(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    const Duration to_exit = std::min<Duration>(within_ / 10, 50ms);
    if (wake_.wait_for(lock, stop, within_ - to_exit, [&] { return stop.stop_requested(); })) return;
    if (ordered_) {
      absl::PrintF(
          "Time is up. %s still has %s, of %s. The most used have gone first, and the drain goes on.\n",
          node_, Count(left_.replicas(), "replica"),
          FormatSize(left_.memory_used_bytes() + left_.ssd_used_bytes()));
    } else {
      absl::FPrintF(stderr, "kvtarn: the drain of %s was not confirmed within %s: %s\n", node_,
                    FormatDuration(within_), obstacle_);
    }
    std::fflush(stdout);
    std::_Exit(3);  // Objects may still need the node.
  }

  const std::string node_;
  const Duration within_;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  wire::NodeStats left_;
  bool ordered_ = false;
  std::string obstacle_ = "see `kvtarn status`";
  std::jthread thread_;
};

// Whether the metadata servers agree with a node that says that it is empty. Its heartbeats must have told
// them so too: if it were stopped before the next one, it would be taken for a failure.
bool IsEmptyInTheIndex(const AdminFlags& flags) {
  const absl::StatusOr<Survey> survey = launch::SurveyMeta(flags.pool.address, flags.pool.identity());
  if (!survey.ok() || survey->shards == 0 || survey->unserved_shards() + survey->rebuilding_shards > 0)
    return false;
  const auto unaware = [&](const wire::NodeStatus& node) {
    return node.name() == flags.name && node.up() && !node.emptied();
  };
  const auto lists_it = [&](const wire::MetaStatus::Shard& shard) {
    return std::ranges::count(shard.draining_holders(), flags.name) > 0;
  };
  return !survey->unreachable_holders.contains(flags.name) &&
         std::ranges::none_of(survey->meta, [&](const Survey::Meta& server) {
           return std::ranges::any_of(server.status.nodes(), unaware) ||
                  std::ranges::any_of(server.status.leads(), lists_it);
         });
}

// Fails if another node has taken its address.
absl::StatusOr<wire::NodeStatus> AskNodeItself(const AdminFlags& flags, const Address& address) {
  wire::NodeMessage question;
  question.mutable_status_request();
  const absl::StatusOr<wire::NodeMessage> answer =
      net::AskNode(address, flags.pool.identity(), question, kAskPatience);
  KVTARN_TRY(answer.status());
  if (const std::string& name = answer->node_status().name(); name != flags.name) {
    return absl::FailedPreconditionError(
        absl::StrCat("its address, ", address, ", is now that of '", absl::CHexEscape(name),
                     "'. If it is gone for good, use `kvtarn retire --dead`"));
  }
  return answer->node_status();
}

absl::Status NoSuchNode(const AdminFlags& flags) {
  return absl::InvalidArgumentError(
      absl::StrCat("the pool has no node '", flags.name, "'; see `kvtarn status`"));
}

enum class Term { kUntilCancelled, kUntilRestart };

// A node that is running learns of it with its next heartbeat, and until then refuses Puts.
absl::Status CancelDrain(const AdminFlags& flags, const Survey& survey, Term term) {
  const Incarnation only_for{term == Term::kUntilRestart ? 1U : 0U};  // Any ends any departure.
  const auto listed = std::ranges::find(survey.nodes, flags.name, &wire::NodeStatus::name);
  if (listed == survey.nodes.end())
    return HasDrainOrder(flags, survey) ? Order(flags, survey, wire::NodeOrder::CANCEL, only_for)
                                        : NoSuchNode(flags);
  const Address& address = listed->address();
  KVTARN_TRY(Order(flags, survey, wire::NodeOrder::CANCEL, only_for));
  const Instant deadline = Now() + kAskPatience;
  const auto drains = [&](const wire::NodeStatus& node) {
    return node.name() == flags.name && node.draining();
  };
  const auto avoids_it = [&](const Survey::Meta& server) {
    return std::ranges::any_of(server.status.nodes(), drains);
  };
  while (
      Now() < deadline &&
      (drains(AskNodeItself(flags, address).value_or(wire::NodeStatus())) ||
       std::ranges::any_of(
           launch::SurveyMeta(flags.pool.address, flags.pool.identity()).value_or(Survey()).meta, avoids_it)))
    std::this_thread::sleep_for(kPollInterval);
  return absl::OkStatus();
}

// Tells when a node that keeps only what no other can take has nothing more to wait for. Its counts are of
// the leaders' past answers. So they hold only once it has asked again, with the same nodes staying.
class Standstill {
 public:
  bool IsFinal(const AdminFlags& flags, const wire::NodeStatus& node) {
    const uint64_t replicas = node.stats().replicas();
    const Survey survey =
        node.replicas_without_node() < replicas
            ? Survey()
            : launch::SurveyMeta(flags.pool.address, flags.pool.identity()).value_or(Survey());
    std::set<std::string> staying;
    awaited_.clear();
    for (const wire::NodeStatus& other : survey.nodes) {
      if (!other.draining()) (other.up() ? staying : awaited_).insert(other.name());
    }
    if (node.replicas_needed() == 0) awaited_.clear();
    const auto stays = [&](const std::string& name) { return staying.contains(name); };
    const bool settled = survey.shards > 0 &&
                         survey.unserved_shards() + survey.rebuilding_shards + survey.attaching_shards == 0 &&
                         std::ranges::none_of(survey.unreachable_holders, stays);
    if (std::exchange(staying_, staying) != staying || !settled) since_ = Now();
    // A node with many replicas asks about each less often. That matters only if objects may need it.
    const bool degraded =
        node.replicas_needed() + survey.awaiting_repair > 0 || !survey.unreachable_holders.empty();
    const Duration round = degraded ? static_cast<int64_t>(replicas) * 1ms : 0ms;
    return awaited_.empty() &&
           Now() > since_ + std::max(round, Timing().DrainReminder()) + Timing().claim_term;
  }

  // Nodes that are down, and for lack of which objects need this one. They may only be late.
  const std::set<std::string>& awaited() const { return awaited_; }

 private:
  std::set<std::string> staying_;
  std::set<std::string> awaited_;
  Instant since_ = Now();
};

// For a node that keeps only what no other node can take.
absl::Status TellOfTooFewNodes(const wire::NodeStatus& node, const std::set<std::string>& down) {
  const std::string kept = absl::StrCat(node.name(), " keeps ", Count(node.stats().replicas(), "replica"),
                                        ", since every node that stays has a piece of those objects already");
  if (node.replicas_needed() > 0) {
    return absl::FailedPreconditionError(absl::StrCat(
        kept, ". Without the draining nodes, ", Count(node.replicas_needed(), "object"), " would be lost. ",
        down.empty() ? "Add" : "Bring back " + absl::StrJoin(down, ", ") + ", add",
        " a node, or run `kvtarn drain --cancel NODE`"));
  }
  absl::PrintF(
      "%s.\nThey can be read without it, so it can be stopped. They are then short of a replica until a node "
      "is added.\n",
      kept);
  return absl::OkStatus();
}

// `departing` is given if the drain ends with that incarnation.
absl::Status AwaitEnd(const AdminFlags& flags, Address address, std::optional<Incarnation> departing,
                      Deadline& deadline) {
  wire::NodeStatus node;
  bool is_back = false;
  Standstill standstill;
  const absl::Status ended = CountDown(flags, "replicas", [&]() -> std::optional<uint64_t> {
    const absl::StatusOr<wire::NodeStatus> answer = AskNodeItself(flags, address);
    if (!answer.ok()) {  // It may have restarted, at another address.
      const Survey latest = launch::SurveyMeta(flags.pool.address, flags.pool.identity()).value_or(Survey());
      const auto moved = std::ranges::find(latest.nodes, flags.name, &wire::NodeStatus::name);
      if (moved != latest.nodes.end() && moved->up()) address = moved->address();
      return std::nullopt;
    }
    node = *answer;
    is_back = departing && !ServedThroughout(*departing, Incarnation{node.incarnation()}) &&
              node.unattached_shards() == 0 && !node.draining();
    if (is_back) return 0;
    deadline.NoteLeft(node.stats());
    const uint64_t replicas = node.stats().replicas();
    const bool is_final = replicas > 0 && standstill.IsFinal(flags, node);
    // A node that has just started counts nothing until it has read its SSD, which it does before it
    // attaches.
    if (node.unattached_shards() > 0 || (replicas == 0 && !IsEmptyInTheIndex(flags))) return std::nullopt;
    return is_final ? 0 : replicas;
  });
  deadline.Cancel();
  if (!ended.ok() && node.replicas_needed() > 0) return TellOfTooFewNodes(node, standstill.awaited());
  KVTARN_TRY(ended);
  if (is_back) {
    return absl::FailedPreconditionError(
        absl::StrCat(flags.name, " has started again, which has ended its drain. It has ",
                     Count(node.stats().replicas(), "replica")));
  }
  if (node.stats().replicas() > 0) return TellOfTooFewNodes(node, {});
  absl::PrintF("%s is empty, and can be stopped\n", flags.name);
  return absl::OkStatus();
}

struct Ordered {
  Address address;
  std::optional<Incarnation> departing;
};

absl::StatusOr<Ordered> OrderDrain(const AdminFlags& flags, const Survey& survey, Term term,
                                   Deadline& deadline) {
  const auto node = std::ranges::find(survey.nodes, flags.name, &wire::NodeStatus::name);
  if (node == survey.nodes.end()) {
    if (survey.unserved_shards() + survey.rebuilding_shards == 0) return NoSuchNode(flags);
    return absl::UnavailableError(absl::StrCat("the pool is not ready, and has yet to hear of ", flags.name));
  }
  const absl::StatusOr<wire::NodeStatus> itself = AskNodeItself(flags, node->address());
  if (!itself.ok()) {
    return absl::Status(itself.status().code(),
                        absl::StrCat(flags.name, " cannot be drained: ", itself.status().message()));
  }
  deadline.NoteLeft(itself->stats());
  std::optional<Incarnation> departing;
  if (term == Term::kUntilRestart) departing = Incarnation{itself->incarnation()};
  KVTARN_TRY(Order(flags, survey, wire::NodeOrder::DRAIN, departing.value_or(Incarnation{})));
  deadline.NoteOrdered();
  return Ordered{node->address(), departing};
}

// It asks no other node, since many may be leaving.
absl::StatusOr<Survey> Look(const AdminFlags& flags) {
  return launch::SurveyMeta(flags.pool.address, flags.pool.identity());
}

// A stop hook runs this once, so it does not give up while it has time.
absl::Status DrainWithin(const AdminFlags& flags, Term term, Duration within) {
  Deadline deadline(flags.name, within);
  std::optional<Ordered> ordered;
  const auto attempt = [&]() -> absl::Status {
    absl::StatusOr<Survey> survey = Look(flags);
    // Most servers of a closed pool may have stopped already.
    if (term == Term::kUntilRestart && survey.ok() && survey->closed()) return absl::OkStatus();
    survey = launch::ToChange(std::move(survey));
    KVTARN_TRY(survey.status());
    const absl::StatusOr<Ordered> order = OrderDrain(flags, *survey, term, deadline);
    if (order.ok()) ordered = *order;
    return order.status();
  };
  KVTARN_TRY(deadline.Persist(attempt));
  if (ordered) return AwaitEnd(flags, ordered->address, ordered->departing, deadline);
  absl::PrintF("The pool is closed, so %s keeps its replicas.\n", flags.name);
  return absl::OkStatus();
}

absl::Status Run(AdminFlags& flags, Term term, Duration within, bool cancel) {
  if (cancel && within > 0s) return absl::InvalidArgumentError("--within does not go with --cancel");
  KVTARN_TRY(ResolveAsOwner(flags));
  if (!cancel) return DrainWithin(flags, term, within);
  const absl::StatusOr<Survey> survey = launch::ToChange(Look(flags));
  KVTARN_TRY(survey.status());
  return CancelDrain(flags, *survey, term);
}

Duration& AddWithin(Command& command) {
  auto& within = command.Keep<Duration>();
  command.Add("--within", within, "End by then; exits 3 if replicas are left. 0 for no limit", 0s);
  return within;
}

void AddDrain(Command& kvtarn) {
  Command& drain = kvtarn.Subcommand("drain", "Move a node's replicas to other nodes, the most used first");
  drain.Footer(
      "It waits until the node is empty, or keeps only what too few nodes are left to take. The node keeps\n"
      "running. It takes nothing new, even after a restart or a long absence, until the drain is cancelled\n"
      "or the node is retired with --dead. The drain goes on when this command has ended.");
  AdminFlags& flags = AddMovingFlags(drain, "NODE", "Its name");
  const Duration& within = AddWithin(drain);
  bool& cancel = drain.Keep<bool>();
  drain.Add("--cancel", cancel, "Let it take replicas again");
  drain.Run([&]() -> absl::Status {
    if (!drain.Given("--timeout")) flags.stall = std::max(flags.stall, within);
    return Run(flags, Term::kUntilCancelled, within, cancel);
  });
}

void AddDepart(Command& kvtarn) {
  Command& depart =
      kvtarn.Subcommand("depart", "Drain a node whose machine is going away, from its stop hook");
  depart.Footer(
      "It is `kvtarn drain`, but the drain ends if the node starts again, and in a closed pool it does "
      "nothing.");
  auto& flags = depart.Keep<AdminFlags>();
  auto& config = depart.Keep<std::string>();
  depart.Add("NODE", flags.name, "Its name");
  depart.Add("--node-config", config, "In place of NODE: the node's --config, which also names its pool");
  AddPoolFlags(depart, flags.pool);
  const Duration& within = AddWithin(depart);
  bool& cancel = depart.Keep<bool>();
  depart.Add("--cancel", cancel, "Its machine stays after all. A drain by `kvtarn drain` goes on");
  depart.Run([&]() -> absl::Status {
    if (config.empty() == flags.name.empty())
      return absl::InvalidArgumentError("give either NODE or --node-config");
    if (!config.empty()) {
      const absl::StatusOr<ConfiguredServer> server = FindServer(config, flags.pool);
      KVTARN_TRY(server.status());
      flags.name = server->name;
    }
    flags.stall = std::max(flags.stall, within);
    return Run(flags, Term::kUntilRestart, within, cancel);
  });
}

}  // namespace

absl::Status Drain(const AdminFlags& flags, const Survey& survey) {
  Deadline none(flags.name, 0s);
  const absl::StatusOr<Ordered> ordered = OrderDrain(flags, survey, Term::kUntilCancelled, none);
  KVTARN_TRY(ordered.status());
  return AwaitEnd(flags, ordered->address, ordered->departing, none);
}

void AddDrainCommands(Command& kvtarn) {
  AddDrain(kvtarn);
  AddDepart(kvtarn);
}

}  // namespace kvtarn::cli
