// Posts a process's notices in a link file from a thread for which nobody waits.
//
// Anybody on the machine may write to the file, and a write holds the file's lock in the kernel for as long
// as it lasts. So any user could stall our own writes at will, and with them whatever thread made them. Reads
// take no such lock.
#pragma once

#include <condition_variable>
#include <memory>

#include "peer/link_queue.h"

namespace kvtarn {

class PostingThread final : public NoticeBoard {
 public:
  // The board must allow a Post beside a Read. The thread starts with the first notice.
  explicit PostingThread(std::unique_ptr<NoticeBoard> board) : shared_(new Shared{std::move(board)}) {}
  // It does not wait for the thread either, which destroys the board when it can.
  ~PostingThread() override;

  // A notice that has not been written by the time of the next one never is.
  void Post(const LinkNotice& notice) override;
  std::vector<LinkNotice> Read() override { return shared_->board->Read(); }

 private:
  struct Shared {
    const std::unique_ptr<NoticeBoard> board;
    std::mutex mutex;
    std::condition_variable changed;
    std::optional<LinkNotice> unwritten;
    bool started = false;
    bool closed = false;
  };

  static void Run(const std::shared_ptr<Shared>& shared);

  const std::shared_ptr<Shared> shared_;
};

}  // namespace kvtarn
