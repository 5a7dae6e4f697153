#include "client/prompt_group.h"

#include <gtest/gtest.h>

namespace kvtarn::client {
namespace {

std::vector<Key> KeysOf(uint64_t first, uint64_t end) {
  std::vector<Key> keys;
  for (uint64_t n = first; n < end; ++n) keys.push_back({.high = n});
  return keys;
}

PromptPosition Recalled(PromptMemory& memory, uint64_t first, uint64_t end) {
  std::vector<HashedKey> keys;
  for (const Key& key : KeysOf(first, end)) keys.push_back({key});
  PromptPosition position{.proposal = static_cast<GroupId>(end)};
  memory.Recall(keys, position);
  return position;
}

TEST(PromptMemory, APublishWithoutAPrefixGoesOnFromTheReadThatMissed) {
  PromptMemory memory;
  memory.NoteRead(KeysOf(0, 10), 6);
  EXPECT_EQ(Recalled(memory, 6, 10).depth, 6);
  EXPECT_EQ(Recalled(memory, 6, 10).parent, Key{.high = 5});
  EXPECT_EQ(Recalled(memory, 0, 10).depth, 0);  // The whole prompt.
  EXPECT_EQ(Recalled(memory, 0, 10).parent, Key{.high = 5});
  EXPECT_EQ(Recalled(memory, 20, 30).parent, std::nullopt);
}

TEST(PromptMemory, ItForgetsOldReads) {
  PromptMemory memory;
  for (uint64_t n = 0; n < 10'000; n += 2) memory.NoteRead(KeysOf(n, n + 2), 1);
  EXPECT_EQ(Recalled(memory, 1, 2).parent, std::nullopt);
  EXPECT_EQ(Recalled(memory, 9'999, 10'000).parent, Key{.high = 9'998});
}

TEST(PromptMemory, RunsOfLonePutsShareAGroup) {
  PromptMemory memory;
  std::set<GroupId> groups;
  for (uint64_t n = 0; n < 256; ++n) groups.insert(Recalled(memory, n, n + 1).proposal);
  EXPECT_EQ(groups.size(), 4);
}

TEST(SharedGroup, AWriterFollowsItsFirstRivalButNotWithALongTailOfItsOwn) {
  SharedGroup sharing;
  sharing.NoteShared(9);
  EXPECT_EQ(sharing.GroupAt(0), std::nullopt);
  EXPECT_TRUE(sharing.Follow(GroupId{1}));
  EXPECT_FALSE(sharing.Follow(GroupId{2}));
  EXPECT_EQ(sharing.GroupAt(29), GroupId{1});
  EXPECT_EQ(sharing.GroupAt(30), std::nullopt);
}

}  // namespace
}  // namespace kvtarn::client
