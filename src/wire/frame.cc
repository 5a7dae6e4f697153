#include "wire/frame.h"

#include <cstring>

namespace kvtarn::wire {

void AppendFrame(const google::protobuf::MessageLite& message, std::string& output) {
  const auto length = static_cast<uint32_t>(message.ByteSizeLong());
  output.append(reinterpret_cast<const char*>(&length), sizeof length);
  output.resize(output.size() + length);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output.data() + output.size() - length));
}

FrameState TakeFrame(std::string_view& input, uint32_t max_bytes, google::protobuf::MessageLite& message) {
  uint32_t length = 0;
  if (input.size() < sizeof length) return FrameState::kIncomplete;
  std::memcpy(&length, input.data(), sizeof length);
  if (length > max_bytes) return FrameState::kMalformed;
  if (input.size() - sizeof length < length) return FrameState::kIncomplete;
  if (!message.ParseFromArray(input.data() + sizeof length, static_cast<int>(length))) {
    return FrameState::kMalformed;
  }
  input.remove_prefix(sizeof length + length);
  return FrameState::kComplete;
}

}  // namespace kvtarn::wire
