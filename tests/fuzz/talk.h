// One side's part on a connection to a node: frames and payloads, sound but for what the input spoils.
#pragma once

#include "base/random.h"
#include "fuzz/spoil.h"
#include "unit/peer/flows/wires.h"
#include "wire/convert.h"
#include "wire/frame.h"

namespace kvtarn::fuzz {

// On either side of each size at which the code does something else.
inline constexpr uint32_t kSizes[] = {1,       100,     5000,     kBlockBytes, kBlockBytes + 1,
                                      600'000, 1 << 20, 4'200'000};

// Mostly small, which is fast.
inline uint32_t PickSize(FuzzedDataProvider& input) {
  return kSizes[input.ConsumeIntegralInRange<size_t>(0, input.ConsumeIntegralInRange(0, 7) == 7 ? 7 : 2)];
}

// How much of so many bytes one read brings. Mostly all, and otherwise little enough to split headers.
inline size_t PickReadBytes(FuzzedDataProvider& input, size_t bytes) {
  if (input.ConsumeIntegralInRange(0, 3) < 3) return SIZE_MAX;
  return bytes / 64 + input.ConsumeIntegralInRange<size_t>(1, 16);
}

// Different for each `name`, and as long as any of kSizes.
inline std::string_view Noise(uint8_t name, size_t size_bytes) {
  static const std::string kAll = [] {
    Random random(1);
    std::string all(std::ranges::max(kSizes) + 256, '\0');
    for (char& byte : all) byte = static_cast<char>(random.Next());
    return all;
  }();
  return std::string_view(kAll).substr(name, size_bytes);
}

inline Checksum SumOf(std::string_view bytes) { return PayloadSum({std::as_bytes(std::span(bytes))}); }

// Appends the frame, and now and then spoils it first or puts stray bytes before it.
inline void Say(wire::NodeMessage& frame, FuzzedDataProvider& input, std::string& talk) {
  const int choice = input.ConsumeIntegralInRange(0, 31);
  if (choice == 31) talk += input.ConsumeRandomLengthString(16);
  for (int n = choice - 26; n > 0; --n) Spoil(frame, input);
  wire::AppendFrame(frame, talk);
}

// Mostly none, and now and then enough for each of the endpoint's timers.
inline Duration PickPause(FuzzedDataProvider& input) {
  if (input.ConsumeIntegralInRange(0, 7) < 7) return {};
  return input.PickValueInArray<Duration>({1ms, 1ms, 20ms, 20ms, 300ms, 300ms, kLongestSilence + 1s});
}

inline bool Take(std::string_view& talk, wire::NodeMessage& frame) {
  return wire::TakeFrame(talk, kMostHeaderBytes, frame) == wire::FrameState::kComplete;
}

inline std::string_view Take(std::string_view& talk, size_t most_bytes) {
  const std::string_view taken = talk.substr(0, most_bytes);
  talk.remove_prefix(taken.size());
  return taken;
}

}  // namespace kvtarn::fuzz
