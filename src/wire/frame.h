// A frame is a length, as four little-endian bytes, and a protobuf message of that length.
#pragma once

#include <google/protobuf/message.h>

#include <span>
#include <string>
#include <string_view>

namespace kvtarn::wire {

// The longest frame to or from a metadata server.
inline constexpr uint32_t kMaxFrameBytes = 32 << 20;
// The longest from a client. Parsing takes the server's one thread, and memory many times the frame's size.
inline constexpr uint32_t kMaxClientFrameBytes = 256 << 10;

enum class FrameState { kComplete, kIncomplete, kMalformed };

void AppendFrame(const google::protobuf::MessageLite& message, std::string& output);
// The same for a message in parts, each of which is an encoded message of its type.
void AppendFrame(std::span<const std::string_view> parts, std::string& output);
// The same for a batch of independent items, which goes in as many frames as `max_bytes` calls for.
// An item is an element of a repeated field, or a field that is a message, and goes in one frame. Any other
// field says something of the batch as a whole, as `detoured` does, and goes in every frame.
void AppendFrames(const google::protobuf::Message& batch, uint32_t max_bytes, std::string& output);

// If `input` begins with a complete frame, takes it off and gives its message, unparsed or parsed.
FrameState TakeFrame(std::string_view& input, uint32_t max_bytes, std::string_view& message);
FrameState TakeFrame(std::string_view& input, uint32_t max_bytes, google::protobuf::MessageLite& message);

}  // namespace kvtarn::wire
