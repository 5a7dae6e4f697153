#include "call.h"

#include <sys/eventfd.h>

#include <system_error>
#include <utility>

#include "gil.h"

namespace kvtarn::python {
namespace {

// How long Ctrl-C can go unnoticed.
constexpr std::chrono::milliseconds kSignalCheckInterval{50};

}  // namespace

Inbox::Inbox() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), owner_(getpid()) {
  if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
}

Inbox::~Inbox() { close(descriptor_); }

void Inbox::ThrowIfInherited() const {
  if (owner_ != getpid())
    throw std::invalid_argument("these Completions were made before fork, and belong to the parent");
}

int Inbox::descriptor() const {
  ThrowIfInherited();
  return descriptor_;
}

void Inbox::Post(std::list<uint64_t>& tag) {
  const std::lock_guard lock(mutex_);
  tags_.splice(tags_.end(), tag);
  if (tags_.size() == 1) eventfd_write(descriptor_, 1);
}

std::vector<uint64_t> Inbox::Peek() {
  ThrowIfInherited();
  const std::lock_guard lock(mutex_);
  return {tags_.begin(), tags_.end()};
}

void Inbox::DropFirst(size_t count) {
  ThrowIfInherited();
  const std::lock_guard lock(mutex_);
  tags_.erase(tags_.begin(), std::next(tags_.begin(), static_cast<ptrdiff_t>(std::min(count, tags_.size()))));
  eventfd_t ignored = 0;
  if (tags_.empty()) eventfd_read(descriptor_, &ignored);
}

void Outcome::End() {
  end.set_value();
  SetReady(ready);
  if (inbox != nullptr) inbox->Post(tag);
}

void Outcome::SetReady(size_t count) {
  const std::lock_guard lock(ready_mutex);
  ready = count;
  ready_changed.notify_all();
}

Call::Call(std::shared_ptr<Inbox> inbox, uint64_t tag)
    : outcome_(std::make_shared<Outcome>()), owner_(getpid()) {
  if (inbox != nullptr) inbox->ThrowIfInherited();
  if (inbox != nullptr) outcome_->tag.push_back(tag);
  outcome_->inbox = std::move(inbox);
}

Call::~Call() {
  Cancel();
  // Leaked on purpose: a thread that the child does not have may hold its lock.
  if (inherited()) new std::shared_ptr<Outcome>(outcome_);
}

void Call::Started(const std::shared_ptr<Client>& client, CallId id) {
  client_ = client;
  id_ = id;
}

bool Call::ReleaseIfDone() {
  if (!done()) return false;
  memory_.Clear();
  return true;
}

const Outcome& Call::Wait() {
  if (inherited())
    throw std::invalid_argument("this call was started before fork, and belongs to the parent");
  while (!done()) {
    {
      const WithoutGil unlocked;
      if (outcome_->ended.wait_for(kSignalCheckInterval) == std::future_status::ready) break;
    }
    if (PyErr_CheckSignals() != 0) {
      PythonError raised;
      Cancel();
      throw raised;
    }
  }
  memory_.Clear();
  if (const auto client = client_.lock()) client->ThrowIfRejected();
  return *outcome_;
}

size_t Call::WaitReady(size_t count, std::chrono::nanoseconds longest) {
  if (inherited())
    throw std::invalid_argument("this call was started before fork, and belongs to the parent");
  const auto reached = [&] { return outcome_->ready >= count || done(); };
  if (!reached()) {
    const WithoutGil unlocked;
    std::unique_lock lock(outcome_->ready_mutex);
    outcome_->ready_changed.wait_for(lock, std::min<std::chrono::nanoseconds>(longest, kSignalCheckInterval),
                                     reached);
  }
  return outcome_->ready;
}

void Call::Cancel() {
  if (id_ && !done() && !inherited()) {
    if (const auto client = client_.lock()) client->Cancel(*id_);
    const WithoutGil unlocked;
    outcome_->ended.wait();
  }
  memory_.Clear();
}

bool Call::inherited() const { return owner_ != getpid(); }

}  // namespace kvtarn::python
