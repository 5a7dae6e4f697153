#include "wire/outbox.h"

namespace kvtarn {
namespace {

google::protobuf::ArenaOptions BlockSizes() {
  google::protobuf::ArenaOptions options;
  options.start_block_size = 8 << 10;
  options.max_block_size = 32 << 10;
  return options;
}

}  // namespace

wire::Message& Outbox::To(const Address& peer) {
  wire::Message*& batch = by_peer_[peer];
  if (batch == nullptr) {
    batch = Arena::CreateMessage<wire::Message>(arena().get());
    batches_.emplace_back(peer, std::shared_ptr<wire::Message>(arenas_, batch));
  }
  return *batch;
}

Outbox::Batches Outbox::Take() {
  arenas_.reset();
  // The next turn is likely to need as much room.
  by_peer_.clear();
  by_peer_.reserve(batches_.size());
  Batches next;
  next.reserve(batches_.size());
  return std::exchange(batches_, std::move(next));
}

const std::shared_ptr<Outbox::Arena>& Outbox::arena() {
  if (!arenas_)
    arenas_ = std::make_shared<std::vector<std::shared_ptr<Arena>>>(1, std::make_shared<Arena>(BlockSizes()));
  return arenas_->front();
}

void Outbox::Borrow(const std::shared_ptr<Arena>& earlier) {
  arena();
  if (arenas_->back() != earlier) arenas_->push_back(earlier);
}

}  // namespace kvtarn
