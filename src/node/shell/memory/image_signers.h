// Chooses the tokens with which a stopping node signs its image.
//
// Its token file may have gone wrong since the pool let it in. But whoever has a token that signed an image
// can forge that image. So a token that has left the file signs only if the pool, asked at the stop, refuses
// the node's present tokens and takes that one. It then signs alone.
#pragma once

#include <string>
#include <vector>

#include "net/identity.h"

namespace kvtarn::node {

// For one thread at a time.
class ImageSigners {
 public:
  ImageSigners(const net::Identity& identity, const std::vector<std::string>& servers)
      : identity_(identity), servers_(servers) {
    Note();
  }

  // Remembers the token that the node presents now.
  void Note();
  // Waits for the metadata servers, for a few seconds at most, if one of those has left the file.
  std::vector<std::string> Choose() const;

 private:
  const net::Identity& identity_;
  const std::vector<std::string>& servers_;
  std::vector<std::string> presented_;  // The latest first.
};

}  // namespace kvtarn::node
