// A node's drives, which may outlive its logic: one that hangs must not keep the node from stopping.
#pragma once

#include <future>
#include <memory>
#include <vector>

#include "node/shell/disk/file_disk.h"

namespace kvtarn::node {

class Drives {
 public:
  // Each gets `bytes` and `buffers`. Until Detach, their events go to `logic`.
  void Attach(std::vector<Folder> folders, uint64_t bytes, BufferPlan buffers, FileDisk::Logic logic);
  void Detach();

  std::vector<Disk*> disks() const;
  FileDisk& operator[](size_t index) { return *disks_[index]; }

  // Once the logic has gone: closes each on a thread of its own.
  void BeginClosing();
  // If false, some drive's threads may still use the node's memory, and the process can only exit at once.
  bool AwaitClosed(Duration patience);

 private:
  struct Door {
    void Pass(FileDisk::Event event);

    std::mutex mutex;
    std::function<void(FileDisk::Event)> to;  // Null once it has been shut.
  };

  // Two, since an event that is run may post another.
  const std::shared_ptr<Door> post_ = std::make_shared<Door>();
  const std::shared_ptr<Door> run_ = std::make_shared<Door>();
  std::vector<std::unique_ptr<FileDisk>> disks_;
  std::vector<std::future<void>> closed_;
};

}  // namespace kvtarn::node
