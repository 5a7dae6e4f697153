// One object of a publish, which is a key or a run of them: claim, copy, publish, and start over if an
// attempt fails. A run that cannot be had whole falls apart into smaller Puts.
#pragma once

#include <optional>

#include "client/call.h"
#include "wire/convert.h"

namespace kvtarn::client {

// One key of a publish.
struct PutKey {
  HashedKey key;
  ConstPieces bytes;
  uint32_t depth;
  std::optional<PutResult> result = {};
  bool under_quota = false;  // As in wire::ClaimAnswer. A Put tells only its first key.
};

class Put {
 public:
  // Of one size. They must outlive the Put.
  using Keys = std::vector<PutKey*>;

  // One replica of one attempt.
  struct Copy {
    uint64_t attempt;
    size_t target;
  };

  // It claims nothing until it has a `group`. `wake` is called when an answer has given it something to do. A
  // Put must not move once polled.
  Put(Context& context, Keys keys, const std::optional<GroupId>& group, std::function<void()> wake);
  // For keys that `parent` has let go. It has that one's doubts, and what is left of its attempts.
  Put(const Put& parent, Keys keys, std::function<void()> wake);

  // The keys that it has let go, each list for a Put of its own. It never lets its first key go.
  std::vector<Keys> TakeParted() { return std::exchange(parted_, {}); }

  // Asks whatever is due. A claim is renewed only while `advancing`, so a stuck writer yields to a waiter.
  // While the call's other bytes advance, one that is sealed may wait for them, so that a leader gets the
  // call's publishes in one frame and can confirm them in one to each node. It waits no longer than its claim
  // would go unrenewed, and not past `publish_by`.
  Instant Poll(Instant now, bool advancing, Instant publish_by);
  // Ends it as refused, or as unknown if a publish may have got through (R3).
  void GiveUp();
  void GiveUpIfUnsent();
  // The node has fallen silent. An attempt that still needs it starts over, rather than find that out anew.
  void Avoid(Instant now, const Address& node);

  // The targets that wait for their bytes.
  std::vector<std::pair<Address, Copy>> UnsentCopies() const;
  // Every copy taken must come back through Finish.
  WritePart Take(const Copy& copy);
  // `may_retry`: there is time for another attempt, if the node had none for this.
  void Finish(Instant now, const Copy& copy, const PartResult& result, bool may_retry);
  bool Wants(const Copy& copy) const { return phase_ == Phase::kCopying && copy.attempt == attempt_; }

  // Of the keys that it has yet to settle.
  uint64_t size_bytes() const { return member_bytes_ * keys_.size(); }
  // It was refused because the pool had no time for it.
  bool shed() const { return turned_away_ && result_ == PutResult::kRefused; }
  // Whether it ended because its claim could not be asked for.
  bool unanswered() const { return unanswered_; }
  bool ended() const { return phase_ == Phase::kEnded; }

 private:
  enum class Phase { kResting, kClaiming, kCopying, kSealed, kPublishing, kEnded };
  struct Target {
    wire::Target target;
    bool taken = false;
    std::optional<PartResult> seal;
  };

  template <typename Request>
  void ListFailedNodes(Request& request) const;
  void AskForClaim(Instant now, bool renewal);
  void OnClaimAnswer(Instant now, const wire::ClaimAnswer& answer);
  bool Divide(Instant now, const wire::ClaimAnswer& answer);
  void OnRefusal(Instant now);
  void ClaimAnew(Instant now, Keys keys);
  bool IsOwnTicket(const wire::ClaimAnswer& answer) const;
  RunMembers Members(std::span<const Checksum> stride_sums = {}) const;
  ConstPieces BytesOf(uint32_t piece, uint32_t data_pieces) const;
  void Settle(PutKey& key, PutResult result);
  bool is_run() const { return keys_.size() > 1; }
  void RefreshTargets(const wire::ClaimAnswer& answer);
  void AskToPublish(Instant now);
  void OnPublishAnswer(Instant now, const wire::PublishAnswer& answer);
  void StartOver(Instant now);
  void DropAttempt();
  void End(PutResult result);

  Context& context_;
  Keys keys_;
  std::vector<Keys> parted_;
  const std::optional<GroupId>& group_;
  uint64_t member_bytes_;
  std::function<void()> wake_;

  Phase phase_ = Phase::kResting;
  Instant due_at_ = Instant::min();  // Of the next attempt, or of the claim's renewal.
  Tag pending_request_{};
  int attempts_ = 0;
  bool unhurried_ = false;  // As the leader last said.
  uint64_t attempt_ = 0;
  Key key_;  // Of the attempt's object.
  std::vector<Address> avoid_;
  bool any_node_ = false;  // The pool could not do without those that are to be avoided.
  bool unanswered_ = false;
  bool turned_away_ = false;  // By a node whose line was too long.
  wire::Object object_;
  std::vector<Target> targets_;
  std::shared_ptr<StripeSums> stripe_;    // Of this attempt. Null if the object has no parity.
  std::optional<wire::Object> in_doubt_;  // Of the first attempt that may have been published.
  std::optional<PutResult> result_;
};

}  // namespace kvtarn::client
