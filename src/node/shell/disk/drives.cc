#include "node/shell/disk/drives.h"

namespace kvtarn::node {

void Drives::Door::Pass(FileDisk::Event event) {
  const std::lock_guard lock(mutex);
  if (to) to(std::move(event));
}

void Drives::Attach(std::vector<Folder> folders, uint64_t bytes, BufferPlan buffers, FileDisk::Logic logic) {
  post_->to = std::move(logic.post);
  run_->to = std::move(logic.run);
  const FileDisk::Logic doors{std::bind_front(&Door::Pass, post_), std::bind_front(&Door::Pass, run_)};
  for (Folder& folder : folders)
    disks_.push_back(std::make_unique<FileDisk>(std::move(folder), bytes, doors, buffers));
}

void Drives::Detach() {
  for (Door* door : {run_.get(), post_.get()}) {
    const std::lock_guard lock(door->mutex);
    door->to = nullptr;
  }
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
