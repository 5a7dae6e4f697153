// Bytes from the network or from etcd, up to the point where an actor would see them.
#include "fuzz/target.h"
#include "meta/control/record.h"
#include "wire/frame.h"
#include "wire/payload.pb.h"
#include "wire/rights.h"

namespace kvtarn::fuzz {
namespace {

template <typename Message, typename Use>
void ForEachFrame(std::string_view input, Use use) {
  Message message;
  const auto take = [&](std::string_view frame) {
    if (!message.ParseFromArray(frame.data(), static_cast<int>(frame.size()))) return;
    if constexpr (std::is_same_v<Message, wire::Message>) {
      use(message, frame);
    } else {
      use(message);
    }
  };
  take(input);
  for (std::string_view frame; wire::TakeFrame(input, 4096, frame) == wire::FrameState::kComplete;)
    take(frame);
}

}  // namespace

void Fuzz(std::string_view input) {
  const Rights reader({Scope::Level::kRead, {"chat/*"}}, "chat/model", "secret");
  const Rights writer({Scope::Level::kWrite, {"chat/*"}}, "chat/model", "secret");
  ForEachFrame<wire::Message>(input, [&](wire::Message& batch, std::string_view frame) {
    if (reader.Screen(batch, frame)) {
      KVTARN_CHECK(batch.claims().empty() && batch.publishes().empty() && batch.removes().empty() &&
                   batch.clears().empty() && !batch.has_heartbeat() && !batch.has_replication());
    }
    if (writer.Screen(batch, frame)) KVTARN_CHECK(batch.evictions().empty() && !batch.has_retire());
    writer.Sign(batch);
  });
  ForEachFrame<wire::NodeMessage>(input, [&](const wire::NodeMessage& request) {
    const bool allowed = writer.Allows(request, "node", [] { return std::vector<std::string>{"secret"}; });
    KVTARN_CHECK(!allowed || request.writes().empty());  // No ticket can be guessed.
  });
  ForEachFrame<wire::Hello>(input, [](const wire::Hello& hello) {
    if (const auto scope = Scope::FromText(hello.scope())) scope->Covers(hello.name_space());
  });
  KVTARN_CHECK(
      !MayMonitor({"8d41b0c7a95e"}, Credential::Derive("another", Credential::Parse(input).scope).ToToken()));

  if (const auto record = meta::ParseRecord(std::string(input))) meta::MapOf(*record);
}

}  // namespace kvtarn::fuzz
