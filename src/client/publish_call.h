// Publish: a batch of Puts that share a few streams. A Put that has its ticket never waits for another's.
#pragma once

#include <deque>
#include <list>

#include "client/prompt_group.h"
#include "client/put.h"

namespace kvtarn::client {

struct PublishRequest {
  std::vector<HashedKey> keys;
  std::vector<ConstPieces> buffers;
  PromptPosition position = {};
};

class PublishCall final : public Call {
 public:
  PublishCall(Context& context, PromptMemory& prompts, Instant now, Instant deadline, PublishRequest request,
              std::function<void(std::vector<PutResult>)> done);

 private:
  struct Stream {
    Watched transfer;
    std::vector<std::pair<Put*, Put::Copy>> copies;
  };

  void Expire(StopReason why) override;
  Instant Advance(Instant now) override;

  void Watch(Instant now, Stream& stream);
  bool StartStream(Instant now);
  void Finish(Instant now, std::list<Stream>::iterator stream, const std::vector<PartResult>& results);

  std::function<void(std::vector<PutResult>)> done_;
  GroupSearch search_;
  std::deque<Put> puts_;
  size_t ended_puts_ = 0;           // The Puts before this one have their result.
  size_t unanswered_in_a_row_ = 0;  // The last of those.
  std::list<Stream> streams_;
  bool met_stall_ = false;
  const Instant started_at_;  // Its place in every queue, here and at the nodes.
  const Instant begin_by_;    // A copy that has not had its turn by then is not sent.
};

}  // namespace kvtarn::client
