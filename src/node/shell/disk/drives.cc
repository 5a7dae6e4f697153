#include "node/shell/disk/drives.h"

namespace kvtarn::node {

void Drives::Attach(std::vector<Folder> folders, uint64_t bytes, FileDisk::Post post) {
  listener_->post = std::move(post);
  const auto pass_event = [listener = listener_](std::function<void(Instant)> event) {
    const std::lock_guard lock(listener->mutex);
    if (listener->post) listener->post(std::move(event));
  };
  for (Folder& folder : folders)
    disks_.push_back(std::make_unique<FileDisk>(std::move(folder), bytes, pass_event));
}

void Drives::Detach() {
  const std::lock_guard lock(listener_->mutex);
  listener_->post = nullptr;
}

std::vector<Disk*> Drives::disks() const {
  std::vector<Disk*> disks;
  disks.reserve(disks_.size());
  for (const auto& disk : disks_) disks.push_back(disk.get());
  return disks;
}

void Drives::BeginClosing() {
  for (std::unique_ptr<FileDisk>& disk : std::exchange(disks_, {})) {
    std::promise<void> closed;
    closed_.push_back(closed.get_future());
    std::thread([disk = std::move(disk), closed = std::move(closed)]() mutable {
      disk.reset();
      closed.set_value_at_thread_exit();
    }).detach();
  }
}

bool Drives::AwaitClosed(Duration patience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  return std::ranges::all_of(closed_, [&](const std::future<void>& closed) {
    return closed.wait_until(deadline) == std::future_status::ready;
  });
}

}  // namespace kvtarn::node
