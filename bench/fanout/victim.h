// Victims of a fault that only the run itself can name:
//
//   holder   the node with the most of the prompt's replicas
//   relay    of the nodes with none, the one whose link has sent most since the crowd came
//   leader   the metadata server that leads the shard of the prompt's first chunk
#pragma once

#include <optional>
#include <string_view>

#include "bench/fanout/prompt.h"
#include "bench/fault.h"

namespace kvtarn::bench {

inline constexpr std::string_view kPromptVictims[] = {"holder", "relay", "leader"};

// Like Fault::Inflict, for a crowd that begins to arrive at `start`. Returns the victim's name, if it struck.
// A relay must have sent a chunk's worth, so that fault may strike late, or never.
std::optional<std::string> Strike(Fault fault, const Pool& pool, const Prompt& prompt,
                                  const Whereabouts& where, Instant start, const std::stop_token& stop);

}  // namespace kvtarn::bench
