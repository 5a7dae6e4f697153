// A lookup's hit in the caller's hands: the leader's answer, as bytes. It says where the object lies and what
// its writer's checksum is, so it spares a restore its lookup, and can verify bytes that came another way.
#pragma once

#include <optional>

#include "base/key.h"
#include "wire/client.pb.h"

namespace kvtarn::client {

// Nothing unless it is a hit for this key.
std::optional<wire::LookupAnswer> ParseHit(const Key& key, std::string_view hit);

// Copies `from` to `to`, and says whether what it wrote is the object (R4). `from` may change meanwhile:
// each byte of it is read once, into memory of our own, from which it is both summed and written.
bool CopyVerified(const HashedKey& key, const wire::LookupAnswer& hit, std::span<const std::byte> from,
                  Pieces to);

}  // namespace kvtarn::client
