// The file of an image's table (memory_image.proto), written and read a row at a time.
//
// As one message it would take several times the memory of the node's records, and could pass protobuf's
// limit of 2 GiB. But messages that are laid end to end are read as one, so each row is a message of its own.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <xxhash.h>

#include <memory>

#include "net/socket.h"
#include "node/shell/memory/image_key.h"
#include "node/shell/memory/memory_image.pb.h"

namespace kvtarn::node {

// `call` is pread or pwrite.
template <typename Call, typename Bytes>
bool MoveAll(Call call, const net::Fd& file, Bytes bytes, uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t count = call(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count <= 0) return false;
    bytes = bytes.subspan(count);
    offset += count;
  }
  return true;
}

class TableWriter {
 public:
  // Each signer expects all the bytes that will be added.
  TableWriter(const net::Fd& file, std::vector<ImageKey::Signer> signers);

  void Add(const ImageTable& part);
  // Adds the signatures and the hash. Returns zero, or the errno of a write that failed.
  int Finish();

 private:
  void Flush();

  const net::Fd& file_;
  std::vector<ImageKey::Signer> signers_;
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash_{XXH3_createState(), XXH3_freeState};
  std::string pending_;
  uint64_t written_ = 0;
  int error_ = 0;
};

// The table as it was written, without its hash.
absl::StatusOr<std::string> ReadTable(const net::Fd& file);

struct TableHead {
  std::string text;  // All but the rows.
  size_t replicas = 0;
  size_t standings = 0;
};
// Nothing if it is no message.
std::optional<TableHead> HeadOf(std::string_view text);

// Shows each row that can be parsed, as a table with only that. The text's memory is given up meanwhile.
void ConsumeRows(std::string text, absl::FunctionRef<void(const ImageTable&)> visit);

}  // namespace kvtarn::node
