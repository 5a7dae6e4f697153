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

Way SplitVia(const Address& address) {
  const size_t mark = address.find('>');
  return mark == Address::npos ? Way{address} : Way{address.substr(mark + 1), address.substr(0, mark)};
}

wire::Message& Outbox::To(const Address& peer) {
  wire::Message*& batch = by_peer_[peer];
  if (batch == nullptr) {
    batch = Arena::CreateMessage<wire::Message>(arena().get());
    batches_.emplace_back(peer, std::shared_ptr<wire::Message>(arenas_, batch));
  }
  return *batch;
}

wire::Message* Outbox::Readdress(const Address& peer, const Address& instead) {
  if (by_peer_.erase(peer) == 0) return nullptr;
  auto& [address, batch] = *std::ranges::find(batches_, peer, &Batches::value_type::first);
  address = instead;
  return by_peer_[instead] = batch.get();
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
