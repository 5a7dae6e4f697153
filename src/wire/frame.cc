#include "wire/frame.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstring>
#include <vector>

#include "base/check.h"

namespace kvtarn::wire {

void AppendFrame(const google::protobuf::MessageLite& message, std::string& output) {
  const auto length = static_cast<uint32_t>(message.ByteSizeLong());
  output.append(reinterpret_cast<const char*>(&length), sizeof length);
  output.resize(output.size() + length);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output.data() + output.size() - length));
}

void AppendFrame(std::span<const std::string_view> parts, std::string& output) {
  uint32_t length = 0;
  for (const std::string_view part : parts) length += part.size();
  output.append(reinterpret_cast<const char*>(&length), sizeof length);
  for (const std::string_view part : parts) output.append(part);
}

// A serialized message is its fields end to end, and any selection of them is a message too.
void AppendFrames(const google::protobuf::Message& batch, uint32_t max_bytes, std::string& output) {
  using google::protobuf::internal::WireFormatLite;
  if (batch.ByteSizeLong() <= max_bytes) return AppendFrame(batch, output);
  const std::string bytes = batch.SerializeAsString();
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  std::string common;
  std::vector<std::string_view> items;
  for (size_t begin = 0; begin < bytes.size(); begin = input.CurrentPosition()) {
    const uint32_t tag = input.ReadTag();
    const bool skipped = WireFormatLite::SkipField(&input, tag);
    KVTARN_CHECK(skipped);
    const auto encoded = std::string_view(bytes).substr(begin, input.CurrentPosition() - begin);
    const auto* field = batch.GetDescriptor()->FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
    if (field != nullptr && !field->is_repeated() && field->message_type() == nullptr) {
      common += encoded;
    } else {
      items.push_back(encoded);
    }
  }

  std::string frame = common;
  const auto append_frame = [&] {
    const auto length = static_cast<uint32_t>(frame.size());
    output.append(reinterpret_cast<const char*>(&length), sizeof length).append(frame);
    frame.resize(common.size());
  };
  for (const std::string_view item : items) {
    if (frame.size() > common.size() && frame.size() + item.size() > max_bytes) append_frame();
    frame += item;
  }
  append_frame();
}

FrameState TakeFrame(std::string_view& input, uint32_t max_bytes, std::string_view& message) {
  uint32_t length = 0;
  if (input.size() < sizeof length) return FrameState::kIncomplete;
  std::memcpy(&length, input.data(), sizeof length);
  if (length > max_bytes) return FrameState::kMalformed;
  if (input.size() - sizeof length < length) return FrameState::kIncomplete;
  message = input.substr(sizeof length, length);
  input.remove_prefix(sizeof length + length);
  return FrameState::kComplete;
}

FrameState TakeFrame(std::string_view& input, uint32_t max_bytes, google::protobuf::MessageLite& message) {
  std::string_view bytes;
  const FrameState state = TakeFrame(input, max_bytes, bytes);
  if (state != FrameState::kComplete) return state;
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ? state
                                                                              : FrameState::kMalformed;
}

}  // namespace kvtarn::wire
