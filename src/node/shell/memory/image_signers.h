// The tokens with which a stopping node signs its image: every pool token that it has had.
//
// It cannot know which of them its successor will have. A token that is wrong or withdrawn does no harm: a
// node trusts only a token that it has now, and no signature helps to forge another (image_key.h).
#pragma once

#include <string>
#include <vector>

#include "net/identity.h"

namespace kvtarn::node {

// For one thread at a time.
class ImageSigners {
 public:
  explicit ImageSigners(const net::Identity& identity) : identity_(identity) { Note(); }

  // Remembers the tokens that the node has now. Returns all, with those first.
  const std::vector<std::string>& Note();

 private:
  const net::Identity& identity_;
  std::vector<std::string> tokens_;
};

}  // namespace kvtarn::node
