// Which folder a memory image is in.
//
// The usual place is under /dev/shm, where any user can take the name first. The node then uses a *spare*
// folder beside it, whose name ends in random letters. Its successor looks in both. If the folder only
// holds an image that the node has left alone, the spare is inside it, and so on the same file system.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <set>
#include <vector>

namespace kvtarn::node {

// Whether it, or a folder on the way to it, is another user's and lies where anybody could have made it.
bool IsSquatted(const std::filesystem::path& folder);

absl::StatusOr<std::filesystem::path> MakeSpareFolder(const std::filesystem::path& folder);
// The spares of this path lie inside the folder.
inline std::filesystem::path InnerFolder(const std::filesystem::path& folder) { return folder / "inner"; }
void RemoveEmptyImageFolder(const std::filesystem::path& folder);

// The folder and its spares, less those that are squatted.
std::vector<std::filesystem::path> ImageFolders(const std::filesystem::path& folder);
// Likewise for every folder whose path begins like this.
std::set<std::filesystem::path> ImageFoldersFrom(const std::string& prefix);

// How many bytes an image may take there or in a spare: most of what is free, since others need /dev/shm too.
absl::StatusOr<uint64_t> RoomForImage(const std::filesystem::path& folder);
// As wire::MemoryDir::file_system.
uint64_t FileSystemOf(const std::filesystem::path& folder);

}  // namespace kvtarn::node
