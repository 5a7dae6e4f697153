#include "wire/frame.h"

#include <cstring>

namespace kvtarn::wire {

void AppendFrame(const google::protobuf::MessageLite& message, std::string& output) {
  const auto length = static_cast<uint32_t>(message.ByteSizeLong());
  output.append(reinterpret_cast<const char*>(&length), sizeof length);
  output.resize(output.size() + length);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output.data() + output.size() - length));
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
