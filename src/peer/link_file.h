// How the processes of one server, its node and its clients, tell each other about their use of its link.
//
// They share a small file in /dev/shm, named after their network namespace, so they find each other with no
// setting. Each locks a slot in it, and the kernel frees the slot when the process ends. Nobody ever waits
// for anybody. A process that cannot use the file has a queue to itself, and shares the link as TCP does.
//
// Engines and nodes run as different users, so anybody on the machine may write to the file. It is read and
// written by system calls rather than mapped, so that the worst they can do is to make transfers wait, as
// they could by using the link.
#pragma once

#include <string>

#include "net/socket.h"
#include "peer/link_queue.h"

namespace kvtarn {

class LinkFile final : public NoticeBoard {
 public:
  // The file for this process's network namespace, and one direction: "in" or "out".
  static std::string PathFor(std::string_view direction);

  // It is opened when first needed, so a pool on loopback makes none.
  explicit LinkFile(std::string path) : path_(std::move(path)) {}
  ~LinkFile() override;

  void Post(const LinkNotice& notice) override;
  std::vector<LinkNotice> Read() override;

 private:
  bool Open();

  const std::string path_;
  bool tried_ = false;
  net::Fd file_;
  std::optional<size_t> slot_;
};

}  // namespace kvtarn
