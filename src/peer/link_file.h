// How the processes of one server, its node and its clients, tell each other about their use of its link.
//
// They share a small file, named after their network namespace, so they find each other with no
// setting. Each locks a slot in it, and the kernel frees the slot when the process ends. Nobody ever waits
// for anybody. A process that cannot use the file has a queue to itself, and shares the link as TCP does.
//
// The file is in /run/kvtarn-links if the machine has that folder, and otherwise in /dev/shm. A container can
// be given the first without being given the nodes' memory images too. Only root can make it, so no other
// user can part a machine's processes by doing so.
//
// Engines and nodes run as different users, so anybody on the machine may write to the file. It is read and
// written by system calls rather than mapped, so that the worst they can do is to make transfers wait, and
// link_queue.h bounds that. They can also hold up a Post: see posting_thread.h.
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
  void TakeSlot();

  const std::string path_;
  std::once_flag tried_;
  net::Fd file_;
  std::optional<size_t> slot_;
};

}  // namespace kvtarn
