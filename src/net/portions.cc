#include "net/portions.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "wire/message.pb.h"

namespace kvtarn::net {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

constexpr size_t kPortionBytes = 8 << 10;
constexpr size_t kPortionItems = 128;

CodedInputStream Reading(std::string_view frame) {
  return CodedInputStream(reinterpret_cast<const uint8_t*>(frame.data()), static_cast<int>(frame.size()));
}

}  // namespace

size_t FirstPortionBytes(std::string_view frame) {
  CodedInputStream input = Reading(frame);
  size_t bytes = 0;
  for (size_t items = 0; items < kPortionItems && bytes < std::min(frame.size(), kPortionBytes); ++items) {
    if (!WireFormatLite::SkipField(&input, input.ReadTag())) return frame.size();
    bytes = input.CurrentPosition();
  }
  return bytes;
}

std::string EnvelopeOf(std::string_view frame) {
  CodedInputStream input = Reading(frame);
  std::string fields;
  for (size_t begin = 0; begin < frame.size(); begin = input.CurrentPosition()) {
    const uint32_t tag = input.ReadTag();
    if (!WireFormatLite::SkipField(&input, tag)) break;
    const int field = WireFormatLite::GetTagFieldNumber(tag);
    if (field == wire::Message::kPoolFieldNumber || field == wire::Message::kDetouredFieldNumber)
      fields.append(frame, begin, input.CurrentPosition() - begin);
  }
  // A frame may repeat them any number of times.
  wire::Message envelope;
  envelope.ParseFromString(fields);
  envelope.DiscardUnknownFields();
  return envelope.SerializeAsString();
}

}  // namespace kvtarn::net
