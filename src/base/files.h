// Small files, whole. Errors are sentences that name the file.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

namespace kvtarn {

// Also reads pipes. The error is InvalidArgument.
absl::StatusOr<std::string> ReadFile(const std::string& path, size_t max_bytes = size_t{16} << 20);
// The same for a file that is open, from its present position. `name` is for messages.
absl::StatusOr<std::string> ReadRest(int fd, const std::string& name, size_t max_bytes);

// Readers, and a crash, see either the old contents or the new, and the new once it has returned. Writers
// must not race.
absl::Status ReplaceFile(const std::string& path, std::string_view contents, unsigned mode = 0644);
// Makes it durable that this file has been made, renamed or removed.
absl::Status SyncFolderOf(const std::string& path);

}  // namespace kvtarn
