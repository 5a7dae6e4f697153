// How a large record lies in etcd. Its Clears, quotas, orders and eras are in pages, each a key of its own,
// and the rest is its head. A swap compares the head, and writes only the pages that have changed, in one
// transaction. etcd keeps each request for a long time, so the cost of Clears would otherwise grow with their
// square.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace kvtarn::meta {

// By what follows the record's key, which for the head is nothing. Bytes that are few, or are no record of
// the present format, are all head.
std::map<std::string, std::string> SplitRecord(std::string_view bytes);

// The bytes that were split, from the head and the pages.
std::string JoinRecord(const std::vector<std::string>& parts);

}  // namespace kvtarn::meta
