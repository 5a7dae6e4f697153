// Reading the catalogue's rows out of a file that SQLite has given up on.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace kvtarn::node {

// Gives each row's three columns, in no order. They may be garbage, which the row's own checksum must tell.
// No row that had been erased is among them. The file must have no log beside it.
void ForEachIntactRow(const std::filesystem::path& file,
                      absl::FunctionRef<void(int64_t id, std::string_view row, int64_t sum)> take);

}  // namespace kvtarn::node
