// Every state of a replica's node, against every question that a leader asks.
#include "meta/leader/nodes/standing.h"

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

namespace kvtarn::meta {
namespace {

using enum Health::Payload;
using enum Health::Presence;
using enum Holding::Phase;

template <typename Enum>
const char* NameOf(Enum value, std::initializer_list<const char*> names) {
  return std::data(names)[static_cast<size_t>(value)];
}

// The order to read it, as a source, its key, and writes; and then a letter for each that holds:
// Counted, Keeps readable, Stands in, Relays, Takes later, Answers, Leaving, aWay.
std::string Answers(const Standing& is) {
  return absl::StrCat(NameOf(is.read, {"first", "slow", "doubt", "cut", "hidden"}), " ",
                      NameOf(is.source, {"sound", "slow", "doubt", "last", "none"}), " ",
                      NameOf(is.key, {"held", "doubt", "unsettled", "free"}), " ",
                      NameOf(is.write, {"gladly", "needed", "last", "never"}), " ", is.counted ? "C" : "",
                      is.keeps_readable ? "K" : "", is.stands_in ? "S" : "", is.relays ? "R" : "",
                      is.may_take_later ? "T" : "", is.answers ? "A" : "", is.leaving ? "L" : "",
                      is.away ? "W" : "");
}

Health Heard(Health node) {
  node.presence = kPresent;
  node.connected = true;
  return node;
}

TEST(Standing, EveryStateHasItsAnswers) {
  struct Row {
    const char* state;
    Health node;
    Holding replica;
    const char* answers;
  };
  // clang-format off
  const Row rows[] = {
    {"sound",             Heard({}), {},                                           "first sound held gladly CKSRTA"},
    {"slow",              Heard({.slow = true}), {},                               "slow slow held needed CKSTA"},
    {"lately slow",       Heard({.lately_slow = true}), {},                        "first slow held gladly CKSRTA"},
    {"in doubt",          Heard({.payload = kInDoubt}), {},                        "doubt doubt held needed CTA"},
    {"stuck",             Heard({.payload = kStuck}), {},                          "doubt doubt held last CTA"},
    {"stuck and slow",    Heard({.payload = kStuck, .slow = true}), {},            "doubt doubt held last CTA"},
    {"long stuck",        Heard({.payload = kLongStuck}), {},                      "doubt last doubt last A"},
    {"cannot receive",    Heard({.payload = kLongStuck, .still_sends = true}), {}, "doubt last held last A"},
    {"draining",          Heard({.draining = true}), {},                           "first sound held never CKAL"},
    {"stopping",          Heard({.back_within = 1min}), {},                        "first sound held never CTAW"},
    {"beside a bad SSD",  Heard({.drive_in_doubt = true}), {},                     "first sound held gladly CKSRTA"},
    {"on a bad SSD",      Heard({.drive_in_doubt = true}), {.on_ssd = true},       "first sound held gladly CKSRTAL"},
    {"unconfirmed",       Heard({}), {.confirmed = false},                         "first sound held gladly CRTA"},
    {"relisting",         Heard({}), {kRelisting},                                 "first none unsettled never CTW"},
    {"listing",           Heard({}), {kListing},                                   "hidden none free never CTW"},
    {"overdue",           Heard({.overdue = true}), {kListing},                    "hidden none free never TW"},
    {"overdue elsewhere", Heard({.overdue = true}), {},                            "first sound held gladly CKSRTA"},
    {"disconnected",      {.presence = kPresent}, {},                              "cut none unsettled never CTW"},
    {"absent",            {.presence = kAbsent}, {},                               "hidden none free never CTW"},
    {"heard elsewhere",   {.heard_elsewhere = true}, {},                           "hidden none unsettled never CTW"},
    {"to be replaced",    {.replace_now = true, .back_within = 1min}, {},          "hidden none free never TW"},
    {"retired",           {.retired = true}, {},                                   "hidden none free never CW"},
    {"gone",              {.presence = kGone}, {},                                 "hidden none free never CW"},
    {"lost",              Heard({}), {kEnded},                                     "hidden none free never W"},
  };
  // clang-format on
  for (const Row& row : rows) EXPECT_EQ(Answers(StandingOf(row.node, row.replica)), row.answers) << row.state;
}

}  // namespace
}  // namespace kvtarn::meta
