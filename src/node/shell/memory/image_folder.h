// Which folder a memory image is in.
//
// The usual place is under /dev/shm, where any user can take the name first. The node then uses a *spare*
// folder beside it, whose name ends in random letters. Its successor looks in both.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <vector>

namespace kvtarn::node {

// Whether it, or a folder on the way to it, is another user's and lies where anybody could have made it.
bool IsSquatted(const std::filesystem::path& folder);

absl::StatusOr<std::filesystem::path> MakeSpareFolder(const std::filesystem::path& folder);

// The folder and its spares, less those that are squatted.
std::vector<std::filesystem::path> ImageFolders(const std::filesystem::path& folder);

// How many bytes an image may take there or in a spare: most of what is free, since others need /dev/shm too.
absl::StatusOr<uint64_t> RoomForImage(const std::filesystem::path& folder);

}  // namespace kvtarn::node
