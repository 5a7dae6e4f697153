#include "node/shell/memory/image_signers.h"

#include <algorithm>
#include <utility>

#include "node/shell/memory/image_trust.h"

namespace kvtarn::node {

const std::vector<std::string>& ImageSigners::Note() {
  const std::vector<std::string> former = std::exchange(tokens_, {});
  for (const std::vector<std::string>& list : {identity_.Tokens(), former}) {
    for (const std::string& token : list) {
      if (MaySignImages(token) && std::ranges::count(tokens_, token) == 0 &&
          std::ssize(tokens_) < kMostSignatures)
        tokens_.push_back(token);
    }
  }
  return tokens_;
}

}  // namespace kvtarn::node
