// Cuts a narrow token's frame into portions, each of which is a message and a short turn's work (R17).
#pragma once

#include <string>
#include <string_view>

namespace kvtarn::net {

// The length of the first portion: one item, or a few that are small. All that cannot be read counts as one,
// which the parser will refuse.
size_t FirstPortionBytes(std::string_view frame);

// The fields that hold for all the frame's items, and so belong in every portion.
std::string EnvelopeOf(std::string_view frame);

}  // namespace kvtarn::net
