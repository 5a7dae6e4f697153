#include "client/near/keeper_search.h"

#include "base/log.h"
#include "client/near/group_keeper.h"
#include "near/meeting.h"
#include "near/shared_memory.h"
#include "net/thread.h"

namespace kvtarn::client {
namespace {

using near::Link;

// Between two attempts to join.
constexpr Duration kLeastPause = 2ms;
constexpr Duration kLongestPause = 2s;
// Between two looks at whether a region that it has left is still in use.
constexpr Duration kLingerPause = 100ms;

// Freeing a region's pages can take seconds, in which the client's thread would end no call.
void DestroyElsewhere(std::shared_ptr<const void> owner) {
  if (!owner) return;
  net::StartDetached([last = std::move(owner)]() mutable {
    pthread_setname_np(pthread_self(), "kvtarn-unmap");
    last.reset();
  });
}

net::Task<void> UnmapOnceUnused(std::shared_ptr<const near::SharedMemory> memory) {
  while (memory.use_count() > 1) co_await net::Sleep(kLingerPause);
  DestroyElsewhere(std::move(memory));
}

Credential CredentialOf(const net::Identity& identity) {
  const std::vector<std::string> tokens = identity.RecentTokens();
  return tokens.empty() ? Credential{} : Credential::Parse(tokens.front());
}

// An abstract socket, which ends with its process. Anybody can see its name, so no secret goes into that.
std::string GroupSocket(const ClientOptions& options, const net::Identity& identity) {
  if (options.share_with.empty()) return "";
  const std::string group = absl::StrCat(near::kNotesVersion, "\n", geteuid(), "\n", options.address, "\n",
                                         CredentialOf(identity).scope, "\n", options.share_with);
  return std::string(1, '\0') + "kvtarn-buffers-" + ToString(HashKey(options.name_space, group).key);
}

std::string GroupSecret(const std::string& socket, const net::Identity& identity) {
  return socket + CredentialOf(identity).secret;
}

}  // namespace

class KeeperSearch::Impl {
 public:
  Impl(const ClientOptions& options, const Timing& timing, const net::Identity& identity,
       net::ActorLoop& loop, Rank& rank)
      : timing_(timing),
        identity_(identity),
        wants_node_(options.near_copies),
        local_node_(options.local_node),
        group_socket_(GroupSocket(options, identity)),
        group_bytes_(group_socket_.empty() ? 0 : options.shared_bytes),
        loop_(loop),
        rank_(rank) {}

  void BelongTo(Instant now, PoolId pool) {
    if (pool == PoolId{} || std::exchange(pool_, pool) != PoolId{}) return;
    if (wants_node_ || group_bytes_ > 0) rank_.Seek(now);
    wants_node_ ? net::Spawn(loop_.io(), SeekNode()) : DoWithoutNode();
  }

 private:
  net::Task<void> SeekNode() {
    bool warned = false;
    for (Duration pause = kLeastPause;; pause = std::min(2 * pause, kLongestPause)) {
      Credential credential = CredentialOf(identity_);
      nodes_scope_ = credential.scope;
      absl::StatusOr<near::Met> met = absl::NotFoundError("the token is not for this namespace");
      // A token file may hold another tenant's token for a while. That tenant can read its region.
      if (const auto scope = Scope::FromText(credential.scope); scope && scope->Covers(identity_.name_space))
        met = co_await near::MeetNode(pool_, local_node_, credential, group_bytes_);
      absl::Status outcome = met.status();
      if (met.ok()) outcome = co_await Stay(std::move(met->link), std::move(met->region), /*by_node=*/true);
      if (outcome.ok()) pause = kLeastPause;
      if (!outcome.ok() && !absl::IsNotFound(outcome) && !std::exchange(warned, true))
        KVTARN_LOG(kWarn, "cannot use near copies; restoring without them", {"reason", outcome.ToString()});
      DoWithoutNode();
      co_await net::Sleep(pause);
    }
  }

  void DoWithoutNode() {
    if (group_bytes_ == 0) {
      Tell(&Rank::Leave);
    } else if (!std::exchange(seeks_group_, true)) {
      net::Spawn(loop_.io(), SeekGroup());
    }
  }

  net::Task<void> SeekGroup() {
    for (Duration pause = kLeastPause; !at_node_;) {
      absl::Status outcome = KeepIfNobodyDoes();
      if (outcome.ok()) outcome = co_await StayInGroup();
      if (keeper_ && !keeper_->status().ok()) outcome = std::exchange(keeper_, nullptr)->status();
      const Duration next = outcome.ok() ? kLeastPause : std::min(2 * pause, kLongestPause);
      if (std::exchange(pause, next) < kLongestPause && next == kLongestPause)
        KVTARN_LOG(kWarn, "cannot share buffers; restoring without them", {"reason", outcome.ToString()});
      if (!at_node_) co_await net::Sleep(pause);
    }
    DestroyElsewhere(std::move(keeper_));
    seeks_group_ = false;
  }

  absl::Status KeepIfNobodyDoes() {
    if (keeper_) return absl::OkStatus();
    auto keeper = GroupKeeper::StartIfFirst(
        group_socket_, std::bind_front(GroupSecret, group_socket_, identity_), group_bytes_, timing_);
    if (!keeper.ok()) return keeper.status();
    keeper_ = *std::move(keeper);
    return absl::OkStatus();
  }

  net::Task<absl::Status> StayInGroup() {
    near::Local::socket socket = near::Adopt(loop_.io().get_executor(), near::Connect(group_socket_));
    if (!socket.is_open()) co_return absl::UnavailableError("their keeper takes no connection");
    const auto link = std::make_shared<Link>(std::move(socket));
    const absl::Status greeted =
        co_await link->Greet(Link::Side::kRank, GroupSecret(group_socket_, identity_));
    if (!greeted.ok()) co_return greeted;
    net::Fd file = co_await link->ReceiveFile();
    if (at_node_) co_return absl::OkStatus();
    co_return co_await Stay(link, std::move(file), /*by_node=*/false);
  }

  // OK if it has joined, and that keeper has since gone or been replaced by the node.
  net::Task<absl::Status> Stay(std::shared_ptr<Link> link, net::Fd file, bool by_node) {
    auto opened = near::SharedMemory::Open(std::exchange(file, net::Fd()));
    if (!opened.ok()) co_return opened.status();
    std::shared_ptr<const near::SharedMemory> memory = *std::move(opened);
    if (link_) link_->StopReceiving();
    link_ = link;
    at_node_ = by_node;
    Rank::Keeping keeping;
    // It has a count of its own, by which a borrower sees that the client has left the region.
    keeping.region = {&memory->region(), [memory](const near::Region*) {}};
    keeping.send = [link](const std::vector<near::Note>& notes) { link->Send(notes); };
    keeping.by_node = by_node;
    Tell([joined = std::move(keeping)](Rank& rank, Instant now) { rank.Join(now, joined); });
    const auto deliver = [this, &link](std::span<const near::Note> notes) {
      if (link_ != link) return;
      // With other rights, it belongs in another region.
      if (at_node_ && CredentialOf(identity_).scope != nodes_scope_) return link->StopReceiving();
      Tell([copy = std::vector(notes.begin(), notes.end())](Rank& rank, Instant now) {
        rank.Receive(now, copy);
      });
    };
    co_await link->ReceiveAll(deliver);
    if (link_ == link) {
      link_ = nullptr;
      at_node_ = false;
      Tell(&Rank::Seek);
    }
    net::Spawn(loop_.io(), UnmapOnceUnused(std::move(memory)));
    co_return absl::OkStatus();
  }

  // As part of a turn, so that the calls are polled afterwards.
  void Tell(std::function<void(Rank& rank, Instant now)> event) {
    loop_.Post([this, event = std::move(event)](Instant now) { event(rank_, now); });
  }

  const Timing timing_;
  const net::Identity identity_;
  const bool wants_node_;
  const std::string local_node_;
  const std::string group_socket_;
  const uint64_t group_bytes_;  // Zero without `share_with`.
  net::ActorLoop& loop_;
  Rank& rank_;

  PoolId pool_{};
  std::shared_ptr<Link> link_;  // To the rank's keeper.
  bool at_node_ = false;
  std::string nodes_scope_;  // Of the token that the node was last shown.
  bool seeks_group_ = false;
  std::unique_ptr<GroupKeeper> keeper_;
};

KeeperSearch::KeeperSearch(const ClientOptions& options, const Timing& timing, const net::Identity& identity,
                           net::ActorLoop& loop, Rank& rank)
    : impl_(std::make_unique<Impl>(options, timing, identity, loop, rank)) {}
KeeperSearch::~KeeperSearch() = default;

void KeeperSearch::BelongTo(Instant now, PoolId pool) { impl_->BelongTo(now, pool); }

}  // namespace kvtarn::client
