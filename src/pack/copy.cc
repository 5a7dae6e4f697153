#include "pack/copy.h"

#include "pack/output.h"

namespace kvtarn::pack {

void CopyAndSum(std::span<const std::byte> from, const Pieces& to, PayloadSummer& summer) {
  const Scattered pieces(to);
  KVTARN_CHECK(pieces.size() == from.size());
  const Kernels& kernels = ChosenKernels();
  Output output(pieces, 0, summer, kernels);
  for (size_t size = 0; !from.empty(); from = from.subspan(size)) {
    size = std::min(from.size(), kTileBytes);
    for (size_t at = 0; at < size; at += kTileBytes / 2) {
      kernels.fetch(&from[at], std::min(size - at, kTileBytes / 2), output.tile() + at / kValueBytes);
      output.Step();
    }
    output.Accept(size);
  }
  output.Finish();
}

}  // namespace kvtarn::pack
