// What a node keeps of etcd's contents, so that a metadata server can tell when etcd has lost some, and give
// them back (meta/control/witnesses.h). No notebook is replaced until a server has checked it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "wire/actor.h"

namespace kvtarn::node {

// As drives and kept memory hold one: docs/formats.md. Nothing if the bytes are damaged, or of a later
// format.
std::string EncodeNotebook(const wire::Notebook& notebook);
std::optional<wire::Notebook> DecodeNotebook(std::string_view stored);

class Notebooks {
 public:
  // One from before this process started, or no bytes. Returns whether there is now more to be checked.
  bool Found(std::string_view stored);
  // Until this is true the node gives no inventory, since its replicas may be of a history that etcd has
  // lost.
  bool all_checked() const { return unchecked_.empty(); }

  // A server may have been replaced, by one that has never seen this node's notebook.
  void NoteBrokenConnection();
  void Show(wire::Heartbeat& heartbeat);
  // Returns whether the node has just left a history that etcd has lost.
  bool Hear(const Address& from, const wire::NotebookAnswer& answer, Outbox& outbox);

  // For the drives. It is another pointer whenever it has changed, and null while they must keep what they
  // have.
  std::shared_ptr<const std::string> to_store() const { return all_checked() ? own_encoded_ : nullptr; }
  // For the next process.
  std::string ToKeep() const;

 private:
  wire::Notebook own_;
  std::shared_ptr<const std::string> own_encoded_;
  int heartbeats_with_eras_ = 0;
  std::vector<wire::Notebook> unchecked_;  // That of the kept memory is the first.
};

}  // namespace kvtarn::node
