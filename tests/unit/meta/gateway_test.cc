#include "meta/control/gateway.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include "net/socket.h"

namespace kvtarn::meta {
namespace {

// It takes connections, and never answers.
class SilentMember {
 public:
  SilentMember() { fcntl(listener_.get(), F_SETFL, O_NONBLOCK); }

  std::string url() const { return absl::StrCat("http://127.0.0.1:", net::LocalPort(listener_)); }
  // Since the last call.
  int CountRequests() {
    int count = 0;
    while (net::Fd(accept(listener_.get(), nullptr, nullptr)).get() >= 0) ++count;
    return count;
  }

 private:
  net::Fd listener_ = *net::Listen("127.0.0.1:0");
};

TEST(Gateway, AnEtcdThatIsTooSlowIsAskedLessOftenAndEachMemberInTurn) {
  std::array<SilentMember, 3> members;
  Gateway gateway({.urls = {members[0].url(), members[1].url(), members[2].url()}});
  for (int i = 0; i < 3; ++i) ASSERT_FALSE(gateway.Glance(100ms).ok());
  for (SilentMember& member : members) member.CountRequests();
  for (int i = 0; i < 3; ++i) ASSERT_FALSE(gateway.Glance(600ms).ok());
  for (SilentMember& member : members) EXPECT_EQ(member.CountRequests(), 1);
}

}  // namespace
}  // namespace kvtarn::meta
