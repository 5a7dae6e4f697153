#include "meta/tenants/namespaces.h"

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

#include "base/key.h"
#include "base/namespaces.h"
#include "meta/tenants/saved_names.h"

namespace kvtarn::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Holdings kOne{.objects = 1, .bytes = 10, .stored_bytes = 20};

class NamespacesTest : public testing::Test, ShardLog {
 protected:
  NamespaceId Connect(const std::string& name) {
    namespaces_.Connected("client of " + name, HashNamespace(name), name);
    return HashNamespace(name);
  }
  void Disconnect(const std::string& name) { namespaces_.Disconnected("client of " + name); }
  void ClearPrefix(const std::string& pattern) {
    ++version_;
    prefixes_[pattern] = {Generation{version_}, Generation{version_}};
  }
  wire::NamespacesAnswer List(const std::string& pattern, const std::string& tenant = "") {
    wire::NamespacesRequest request;
    request.add_patterns(pattern);
    request.set_tenant(tenant);
    wire::NamespacesAnswer answer;
    namespaces_.List(now_, request, answer);
    return answer;
  }
  wire::MetaStatus Status() {
    wire::MetaStatus status;
    namespaces_.ReportTenants(status);
    return status;
  }

  Instant now_ = Instant{} + 100s;
  WishedSpace wished_;
  Quotas quotas_{1, wished_};
  Namespaces namespaces_{*this, quotas_};

 private:
  void Append(ShardId, std::string_view) override {}
  Round NextRound(ShardId) override { return {}; }
  bool Congested(ShardId) const override { return false; }
  bool Stuck(ShardId) const override { return false; }
  Generation CurrentGeneration(NamespaceId) const override { return {}; }
  bool IsCleared(NamespaceId, Generation) const override { return false; }
  const ClearedPrefixes& cleared_prefixes() const override { return prefixes_; }
  uint64_t generations_version() const override { return version_; }

  ClearedPrefixes prefixes_;
  uint64_t version_ = 0;
};

TEST(Patterns, CoverNamesAndNarrowerPatterns) {
  for (const char* within : {"chat/", "chat/a", "chat/*", "chat/a*", "chat/**"})
    EXPECT_TRUE(Covers("chat/*", within)) << within;
  for (const char* outside : {"chat", "chat*", "chatter/a", "*", ""})
    EXPECT_FALSE(Covers("chat/*", outside)) << outside;
  EXPECT_FALSE(Covers("chat/**", "chat/*"));  // Its prefix ends in a *, and the other's does not.
  EXPECT_FALSE(Covers("chat/a", "chat/a*"));
}

TEST_F(NamespacesTest, AListingSaysWhenItMayMissANamelessNamespaceWhichAClearOfAllReaches) {
  const NamespaceId id = HashNamespace("chat/model");
  EXPECT_FALSE(List("chat/*").has_nameless());
  namespaces_.Add(id, Generation{0}, kOne);
  EXPECT_TRUE(List("chat/*").has_nameless());
  EXPECT_TRUE(List("chat/model").has_nameless());
  EXPECT_FALSE(List("chat/other").has_nameless());
  EXPECT_FALSE(List("*").has_nameless());

  ClearPrefix("search/*");
  EXPECT_FALSE(namespaces_.IsCleared(id, Generation{0}));
  ClearPrefix("*");
  EXPECT_TRUE(namespaces_.IsCleared(id, Generation{0}));
  EXPECT_FALSE(namespaces_.IsCleared(id, namespaces_.CurrentGeneration(id)));
  Connect("chat/model");
  EXPECT_FALSE(List("chat/*").has_nameless());
}

TEST_F(NamespacesTest, AClearOfAPrefixReachesANamespaceAsSoonAsItsNameIsKnown) {
  const NamespaceId id = HashNamespace("chat/model");
  ClearPrefix("chat/*");
  namespaces_.Add(id, Generation{0}, kOne);
  namespaces_.Add(id, Generation{1}, kOne);
  EXPECT_EQ(List("*").namespaces().at(0).objects(), 2);
  EXPECT_THAT(namespaces_.TakeErrands(now_).find, ElementsAre(id));

  const uint64_t version = namespaces_.clears_version();
  Connect("chat/model");
  EXPECT_GT(namespaces_.clears_version(), version);
  EXPECT_TRUE(namespaces_.IsCleared(id, Generation{0}));
  EXPECT_FALSE(namespaces_.IsCleared(id, Generation{1}));
  EXPECT_EQ(List("chat/*").namespaces().at(0).objects(), 1);
  EXPECT_THAT(namespaces_.TakeErrands(now_).save, ElementsAre("chat/model"));
  EXPECT_THAT(namespaces_.TakeErrands(now_ + 1min).find, IsEmpty());

  ClearPrefix("c*");
  EXPECT_EQ(namespaces_.CurrentGeneration(id), Generation{2});
  EXPECT_FALSE(namespaces_.IsCleared(Connect("search/model"), Generation{0}));
}

TEST_F(NamespacesTest, OnlyIdleNamesAreForgottenAndNoTotalFallsWithThem) {
  Connect("chat/connected");
  namespaces_.Add(Connect("chat/holding"), {}, kOne);
  Disconnect("chat/holding");
  for (int i = 0; i < 10'000; ++i) {
    ++namespaces_.ActivityOf(Connect(absl::StrCat("chat/idle-", i))).misses_unknown;
    Disconnect(absl::StrCat("chat/idle-", i));
  }
  EXPECT_EQ(List("chat/idle-*").namespaces_size(), 4096);
  EXPECT_EQ(List("chat/connected").namespaces_size() + List("chat/holding").namespaces_size(), 2);
  EXPECT_EQ(Status().tenants().at(0).misses_unknown(), 10'000);
}

TEST_F(NamespacesTest, ATenantHasOnlySoManyNamespacesAndMustWaitAfterListingThem) {
  for (int i = 0; i < 4096; ++i) namespaces_.Add(Connect(absl::StrCat("chat/", i)), {}, kOne);
  EXPECT_FALSE(namespaces_.HasRoomFor(Connect("chat/more")));
  EXPECT_TRUE(namespaces_.HasRoomFor(HashNamespace("chat/0")));
  EXPECT_TRUE(namespaces_.HasRoomFor(Connect("search/model")));
  namespaces_.Subtract(HashNamespace("chat/0"), {}, kOne);
  EXPECT_TRUE(namespaces_.HasRoomFor(HashNamespace("chat/more")));

  EXPECT_FALSE(List("chat/*", "chat/*").busy());
  EXPECT_TRUE(List("chat/*", "chat/*").busy());
  EXPECT_FALSE(List("search/*", "search/*").busy());
  EXPECT_FALSE(List("*").busy());
  now_ += 100ms;
  EXPECT_FALSE(List("chat/*", "chat/*").busy());
}

TEST_F(NamespacesTest, OnlyTheLargestTenantsAreReported) {
  for (int i = 0; i < 2000; ++i) namespaces_.Add(Connect(absl::StrCat("small-", i, "/model")), {}, kOne);
  namespaces_.Add(Connect("very large/model"), {}, {2, 20, 40});
  const wire::MetaStatus status = Status();
  EXPECT_EQ(status.tenants_size(), 1024);
  EXPECT_EQ(status.unlisted_tenants(), 2001 - 1024);
  EXPECT_EQ(status.tenants(0).name(), "very large");
}

TEST(SavedNames, ATenantThatMakesUpNamesDisplacesOnlyItsOwn) {
  std::string value = WithNames("not a list of names", {"search/model"});
  EXPECT_EQ(WithNames(value, {"search/model"}), value);
  for (int i = 0; i < 200; ++i)
    value = WithNames(value, {absl::StrCat("chat/", i, "/", std::string(400, 'x'))});
  EXPECT_LE(value.size(), 32 << 10);
  EXPECT_THAT(value, testing::HasSubstr("search/model"));
  EXPECT_THAT(value, testing::HasSubstr("chat/199/"));
  EXPECT_THAT(value, testing::Not(testing::HasSubstr("chat/0/")));
}

}  // namespace
}  // namespace kvtarn::meta
