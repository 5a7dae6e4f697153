// What the commands that set, remove and show a limit on a pattern of namespaces have in common.
#pragma once

#include <nlohmann/json.hpp>

#include <string>
#include <vector>

#include "cli/commands.h"
#include "cli/pool_flags.h"
#include "launch/usage.h"

namespace kvtarn::cli {

class LimitCommand {
 public:
  struct Words {
    std::string command;  // "quota"
    std::string limit;    // "quota"
    std::string value;    // "SIZE"
    std::string example;  // "256GiB"
  };

  virtual ~LimitCommand() = default;

 protected:
  // The first row has the headings.
  struct Shown {
    std::vector<std::vector<std::string>> rows;
    nlohmann::ordered_json json = nlohmann::ordered_json::array();
  };

  explicit LimitCommand(Words words) : words_(std::move(words)) {}

  // The value's own argument goes between these two.
  void AddPattern(Command& command);
  void AddFlagsAndRun(Command& command);

  virtual bool HasValue() const = 0;
  virtual bool IsSet(const launch::Listing& listing) const = 0;
  // Sets the value, or removes the limit if there is none, and says what now holds.
  virtual absl::Status Set(const wire::ShardMap& map, const net::Identity& identity,
                           const launch::Listing& before) const = 0;
  virtual Shown Describe(const launch::Listing& listing) const = 0;

  void WarnIfOneNamespace() const;
  const std::string& pattern() const { return pattern_; }
  Duration timeout() const { return timeout_; }

 private:
  absl::Status Run();
  absl::Status Change() const;
  absl::Status Show() const;

  Words words_;
  PoolFlags pool_;
  std::string pattern_;
  bool remove_ = false;
  bool json_ = false;
  Duration timeout_ = 5s;
};

}  // namespace kvtarn::cli
