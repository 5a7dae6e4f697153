#include "peer/posting_thread.h"

#include "net/thread.h"

namespace kvtarn {

PostingThread::~PostingThread() {
  const std::lock_guard lock(shared_->mutex);
  shared_->closed = true;
  shared_->changed.notify_one();
}

void PostingThread::Post(const LinkNotice& notice) {
  {
    const std::lock_guard lock(shared_->mutex);
    shared_->unwritten = notice;
    shared_->started = shared_->started || net::StartDetached([shared = shared_] { Run(shared); });
  }
  shared_->changed.notify_one();
}

void PostingThread::Run(const std::shared_ptr<Shared>& shared) {
  net::PreferShortWaits();
  while (true) {
    std::unique_lock lock(shared->mutex);
    shared->changed.wait(lock, [&] { return shared->unwritten || shared->closed; });
    const std::optional<LinkNotice> notice = std::exchange(shared->unwritten, std::nullopt);
    if (shared->closed || !notice) return;
    lock.unlock();
    shared->board->Post(*notice);
  }
}

}  // namespace kvtarn
