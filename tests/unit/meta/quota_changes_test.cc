#include "meta/control/quota_changes.h"

#include <gtest/gtest.h>

#include "base/key.h"

namespace kvtarn::meta {
namespace {

TEST(QuotaChangesTest, ARemovedAgeKeepsItsRoomUntilItsNamespaceIsCleared) {
  const MaxAge removed{.changed_in = 5, .expired_before = Date{1000}};
  PoolRecord record;
  EXPECT_TRUE(Binds("job/1", removed, record));

  record.namespaces[HashNamespace("job/1")].cleared_before = Generation{4};
  EXPECT_TRUE(Binds("job/1", removed, record));

  record.namespaces[HashNamespace("job/1")].cleared_before = Generation{6};
  EXPECT_FALSE(Binds("job/1", removed, record));
  EXPECT_TRUE(Binds("job/1*", removed, record));
  EXPECT_TRUE(Binds("job/2", removed, record));

  record.prefixes["job/*"].cleared_before = Generation{6};
  EXPECT_FALSE(Binds("job/1*", removed, record));
  EXPECT_FALSE(Binds("job/2", removed, record));
}

}  // namespace
}  // namespace kvtarn::meta
