#include "node/shell/memory/image_table.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "base/check.h"
#include "node/replicas/long_lists.h"

namespace kvtarn::node {
namespace {

using google::protobuf::internal::WireFormatLite;

constexpr size_t kBytesAtOnce = 1 << 20;

// Returns whether the text is nothing but fields.
bool ForEachField(std::string_view text, absl::FunctionRef<void(int number, std::string_view field)> visit) {
  while (!text.empty()) {
    google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(text.data()),
                                                 static_cast<int>(std::min<size_t>(text.size(), INT_MAX)));
    const uint32_t tag = input.ReadTag();
    if (tag == 0 || !WireFormatLite::SkipField(&input, tag)) return false;
    visit(WireFormatLite::GetTagFieldNumber(tag), text.substr(0, input.CurrentPosition()));
    text.remove_prefix(input.CurrentPosition());
  }
  return true;
}

bool IsRow(int number) {
  return number == ImageTable::kReplicasFieldNumber || number == ImageTable::kOnSsdFieldNumber;
}

}  // namespace

TableWriter::TableWriter(const net::Fd& file, std::vector<ImageKey::Signer> signers)
    : file_(file), signers_(std::move(signers)) {
  KVTARN_CHECK(XXH3_64bits_reset(hash_.get()) == XXH_OK);
}

void TableWriter::Add(const ImageTable& part) {
  part.AppendToString(&pending_);
  if (pending_.size() >= kBytesAtOnce) Flush();
}

void TableWriter::Flush() {
  for (ImageKey::Signer& signer : signers_) signer.Add(pending_);
  XXH3_64bits_update(hash_.get(), pending_.data(), pending_.size());
  if (error_ == 0 && !MoveAll(pwrite, file_, std::span(pending_), written_)) error_ = errno;
  written_ += pending_.size();
  pending_.clear();
}

int TableWriter::Finish() {
  Flush();
  ImageTable ending;
  for (ImageKey::Signer& signer : std::exchange(signers_, {})) ending.add_signatures(signer.Finish());
  Add(ending);
  Flush();
  const uint64_t hash = XXH3_64bits_digest(hash_.get());
  pending_.assign(reinterpret_cast<const char*>(&hash), sizeof hash);
  Flush();
  return error_;
}

absl::StatusOr<std::string> ReadTable(const net::Fd& file) {
  struct stat facts = {};
  fstat(file.get(), &facts);
  // A file with holes may claim any size. One that its file system has compressed is not that much smaller.
  const auto most = std::max<uint64_t>(INT_MAX, 8 * uint64_t{512} * facts.st_blocks);
  std::string text(std::min<uint64_t>(facts.st_size, most), '\0');
  if (text.empty()) return absl::DataLossError("it was never finished");
  const bool read = MoveAll(pread, file, std::span(text), 0);
  const size_t size = text.size() - std::min(text.size(), sizeof(uint64_t));
  const uint64_t hash = XXH3_64bits(text.data(), size);
  if (!read || size == 0 || std::memcmp(&hash, &text[size], sizeof hash) != 0)
    return absl::DataLossError("its table is damaged");
  text.resize(size);
  return text;
}

std::optional<TableHead> HeadOf(std::string_view text) {
  TableHead head;
  const bool whole = ForEachField(text, [&](int number, std::string_view field) {
    head.replicas += number == ImageTable::kReplicasFieldNumber;
    head.standings += number == ImageTable::kOnSsdFieldNumber;
    if (!IsRow(number)) head.text.append(field);
  });
  return whole ? std::optional(std::move(head)) : std::nullopt;
}

void ConsumeRows(std::string text, absl::FunctionRef<void(const ImageTable&)> visit) {
  ImageTable row;
  size_t seen = 0, released = 0;
  ForEachField(text, [&](int number, std::string_view field) {
    if (IsRow(number) && row.ParseFromArray(field.data(), static_cast<int>(field.size()))) visit(row);
    seen += field.size();
    if (seen - released < kBytesAtOnce) return;
    ReleasePages(&text[released], seen - released);
    released = seen;
  });
}

}  // namespace kvtarn::node
