// What a namespace's clients get from the pool, in the forms that the commands and the status page share.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "wire/admin.pb.h"

namespace kvtarn::launch {

// Each adds to a row of a table.
void AddRestoreHeadings(std::vector<std::string>& row);
void AddRestoreCells(const wire::Restores& restores, std::vector<std::string>& row);
nlohmann::ordered_json RestoresJson(const wire::Restores& restores);

// A sentence for each model that is in use under several namespaces. Those have names that differ only in the
// digest with which the adapters and `namespace_for` end them.
std::vector<std::string> UnsharedModels(const std::vector<wire::Usage>& namespaces);

}  // namespace kvtarn::launch
