#include "wire/frame.h"

#include <google/protobuf/io/coded_stream.h>

#include <cstring>

namespace kvtarn::wire {

void AppendFrame(const google::protobuf::MessageLite& message, std::string& output) {
  const auto length = static_cast<uint32_t>(message.ByteSizeLong());
  output.append(reinterpret_cast<const char*>(&length), sizeof length);
  output.resize(output.size() + length);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output.data() + output.size() - length));
}

// A serialized batch is its items end to end, each a tag, a length and so many bytes.
void AppendFrames(const google::protobuf::MessageLite& batch, uint32_t max_bytes, std::string& output) {
  if (batch.ByteSizeLong() <= max_bytes) return AppendFrame(batch, output);
  const std::string items = batch.SerializeAsString();
  uint32_t begin = 0;
  uint32_t end = 0;
  const auto append_frame = [&] {
    const uint32_t length = end - begin;
    output.append(reinterpret_cast<const char*>(&length), sizeof length).append(items, begin, length);
    begin = end;
  };
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(items.data()), items.size());
  for (int length = 0; input.ReadTag() != 0 && input.ReadVarintSizeAsInt(&length) && input.Skip(length);) {
    if (input.CurrentPosition() - begin > max_bytes) append_frame();
    end = input.CurrentPosition();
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
