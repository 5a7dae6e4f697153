// How a file declares a subcommand. This is a thin cover over CLI11, which is slow to compile and so is
// included by command.cc alone.
//
//   void AddGreetCommand(Command& kvtarn) {
//     Command& greet = kvtarn.Subcommand("greet", "Say hello");
//     auto& flags = greet.Keep<GreetFlags>();
//     greet.Add("NAME", flags.name, "Whom to greet").Required();
//     greet.Add("--times", flags.times, "How often", 1, 10);
//     greet.Run([&flags] { return Greet(flags); });
//   }
#pragma once

#include <absl/status/status.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <limits>
#include <list>
#include <memory>
#include <string>
#include <type_traits>
#include <vector>

#include "base/time.h"

namespace kvtarn::cli {

// A flag ("--name") or a positional argument ("NAME").
struct Option {
  enum class Kind { kValue, kSwitch, kList };

  Option& Required() {
    required = true;
    return *this;
  }
  // Replaces the word for the value in the help: "HOST:PORT" says more than "TEXT".
  Option& Shown(std::string word) {
    value_word = std::move(word);
    return *this;
  }
  // If the flag is absent, KVTARN_NAME is read. That goes without saying in a command that ReadsSettings.
  Option& FromVariable() {
    from_variable = true;
    return *this;
  }

  std::string name;
  std::string help;
  std::string value_word;
  std::string default_text;
  // Stores the value, or says what was expected.
  std::function<absl::Status(const std::string&)> set;
  Kind kind = Kind::kValue;
  bool required = false;
  bool from_variable = false;
  bool given = false;  // Whether any source set it. Valid inside Run.
};

class Command {
 public:
  Command(std::string name, std::string description) : name_(name), description_(description) {}

  Command& Subcommand(std::string name, std::string description);
  // More help, below the options.
  void Footer(std::string text) { footer_ = std::move(text); }

  // A T that lives as long as the command, for options to be stored in.
  template <typename T>
  T& Keep() {
    return *static_cast<T*>(kept_.emplace_back(std::make_shared<T>()).get());
  }

  // What a variable holds when it is added is its default. Limits are inclusive.
  Option& Add(std::string name, std::string& value, std::string help);
  Option& Add(std::string name, bool& value, std::string help);
  Option& Add(std::string name, std::vector<std::string>& values, std::string help);  // May be repeated.
  Option& Add(std::string name, Duration& value, std::string help, Duration min = 1ms, Duration max = 24h);
  template <typename Number>
  requires std::is_arithmetic_v<Number> Option& Add(
      std::string name, Number& value, std::string help, std::type_identity_t<Number> min = 0,
      std::type_identity_t<Number> max = std::numeric_limits<Number>::max()) {
    return AddNumber(name, help, std::is_integral_v<Number>, static_cast<double>(value),
                     static_cast<double>(min), static_cast<double>(max),
                     [&value](double number) { value = static_cast<Number>(number); });
  }
  Option& AddSize(std::string name, uint64_t& bytes, std::string help, uint64_t min = 0,
                  uint64_t max = uint64_t{1} << 50);
  Option& AddChoice(std::string name, std::string& value, std::string help, std::vector<std::string> choices);
  Option& AddCustom(Option option) { return options_.emplace_back(std::move(option)); }

  // Each option --some-name then comes from the first of: the flag, the variable KVTARN_SOME_NAME, and the
  // key some-name of the TOML file that --config names.
  void ReadsSettings();
  // For a command that is not run, and has some of a server's options: fills them in as that server would,
  // from their variables and else from this file. The file's other keys are passed over.
  absl::Status ReadSettingsOfServer(const std::string& config_file);

  // An error's message is printed, and its code becomes the exit code:
  //   1 NotFound   2 InvalidArgument, std::invalid_argument   4 PermissionDenied, Rejected
  //   5 another protocol (net/refusal.h)   3 any other
  void Run(std::function<absl::Status()> body) { body_ = std::move(body); }

  // Whether any source set this option. Valid inside Run.
  bool Given(std::string_view name) const {
    return std::ranges::any_of(options_, [&](const Option& each) { return each.name == name && each.given; });
  }

  // Parses, runs the subcommand that was named, and returns the exit code.
  int Execute(int argc, char** argv);

 private:
  friend class Parser;

  Option& AddNumber(std::string name, std::string help, bool whole, double initial, double min, double max,
                    std::function<void(double)> store);

  std::string name_;
  std::string description_;
  std::string footer_;
  std::list<Command> subcommands_;
  std::list<Option> options_;
  std::vector<std::shared_ptr<void>> kept_;
  bool reads_settings_ = false;
  std::string config_file_;
  std::function<absl::Status()> body_;
};

}  // namespace kvtarn::cli
