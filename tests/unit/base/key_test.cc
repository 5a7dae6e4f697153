// Where plain and grouped keys lie.
#include "base/key.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include <array>
#include <set>

#include "kvtarn/keys.h"

namespace kvtarn {
namespace {

constexpr uint32_t kShards = 64;

// All prompts have their first `shared` chunks in common.
std::vector<std::string> Prompt(int number, size_t chunks, size_t shared = 0) {
  std::vector<std::string> keys(chunks);
  for (size_t i = 0; i < chunks; ++i) keys[i] = absl::StrCat(i < shared ? -1 : number, "/", i);
  return GroupKeys(keys);
}

uint32_t ShardFor(const std::string& key, const std::string& name_space = "default") {
  return Raw(ShardOf(HashKey(name_space, key).key, kShards));
}

// The expected values were computed with Python's hashlib.
TEST(Key, DigestsAreThoseUnderWhichObjectsWereStored) {
  EXPECT_EQ(ToString(HashKey("default", "0/3").key), "499603f46815e61d7059feffbad5770a");
  const std::string grouped = Prompt(0, 4).back();
  EXPECT_EQ(absl::BytesToHexString(grouped), "f93ca15e87d20b64ee19b742c87d952a87cf44757a091cb7302f33");
  EXPECT_EQ(ToString(HashKey("default", grouped).key), "081b416be0cf30d95837e2a57e744f2f");
}

TEST(Key, APrefixOfAPromptHasAPrefixOfItsGroupedKeys) {
  for (std::vector<std::string> keys = Prompt(0, 70); !keys.empty(); keys.pop_back())
    EXPECT_EQ(Prompt(0, keys.size()), keys);
}

TEST(Key, AGroupSharesAShardWhateverIsAppendedToItsKeys) {
  const std::vector<std::string> keys = Prompt(0, 100);
  std::set<Key> digests;
  for (size_t i = 0; i < keys.size(); ++i) {
    for (const char* head : {"", "a", "b"}) {
      EXPECT_EQ(ShardFor(keys[i] + head), ShardFor(keys[FirstOfKeyGroup(i)]));
      EXPECT_TRUE(digests.insert(HashKey("default", keys[i] + head).key).second);
    }
  }
}

TEST(Key, NamespacesPutOneGroupOnDifferentShards) {
  std::set<uint32_t> shards;
  for (uint32_t i = 0; i < kShards; ++i) shards.insert(ShardFor(Prompt(0, 1)[0], absl::StrCat("rank-", i)));
  EXPECT_GT(shards.size(), kShards / 2);
}

TEST(Key, PromptsAddNoMoreToTheShardOfTheirSystemPromptThanTheyShare) {
  constexpr int kPrompts = 200;
  constexpr size_t kChunks = 64;
  for (size_t shared = 0; shared < 20; ++shared) {
    std::array<size_t, kShards> chunks{};
    for (int prompt = 0; prompt < kPrompts; ++prompt) {
      const std::vector<std::string> keys = Prompt(prompt, kChunks, shared);
      for (const std::string& key : std::span(keys).subspan(shared)) ++chunks[ShardFor(key)];
    }
    const size_t by_chance = 2 * kChunks / kShards;
    EXPECT_LE(std::ranges::max(chunks), kPrompts * (shared + by_chance)) << shared;
  }
}

}  // namespace
}  // namespace kvtarn
