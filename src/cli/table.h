// Columns of text for a terminal.
#pragma once

#include <string>
#include <vector>

namespace kvtarn::cli {

// Each column is as wide as its widest cell. Rows may be short.
std::string FormatTable(const std::vector<std::vector<std::string>>& rows);

}  // namespace kvtarn::cli
