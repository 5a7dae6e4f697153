#include "peer/sockets/parcel_writer.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "net/clock.h"

namespace kvtarn {
namespace {

// The kernel takes more than this in several steps.
constexpr uint64_t kLeastCorkedBytes = 64 << 10;

}  // namespace

void ParcelWriter::Add(std::unique_ptr<Parcel> parcel) {
  const std::lock_guard lock(mutex_);
  unwritten_bytes_ += parcel->left();
  queue_.push_back(std::move(parcel));
}

size_t ParcelWriter::parcels() const {
  const std::lock_guard lock(mutex_);
  return queue_.size();
}

ssize_t ParcelWriter::WriteSome(net::Stream& stream, net::Lender* lender, uint64_t most_bytes) {
  net::TlsSession* tls = stream.tls();
  // None of these keeps hold of a byte that it has not counted, since a parcel may offer others next time.
  const auto sink = [&](const Parcel::Bytes& bytes) {
    if (tls != nullptr) return tls->Encrypt(bytes.pieces);
    const Lending lending = lender == nullptr ? Lending::kNone : bytes.lending;
    const int socket = stream.socket().get();
    if (lending == Lending::kWholePages) return lender->Offer(socket, bytes.pieces, bytes.more);
    if (lending == Lending::kAll) {
      if (const auto sent = lender->OfferAll(socket, bytes.pieces, bytes.more)) return *sent;
    }
    return stream.SendNow(bytes.pieces, bytes.more);
  };
  uint64_t written = 0;
  ssize_t result = 0;
  for (Parcel* parcel = Front(); parcel != nullptr && written < most_bytes; parcel = Front()) {
    if (unwritten_bytes_ > kLeastCorkedBytes) Cork(stream, true);
    result = parcel->SendSome(sink);
    if (result < 0) break;
    written += result;
    unwritten_bytes_ -= result;
    if (parcel->left() == 0) RetireFront();
  }
  if (tls != nullptr && (result >= 0 || result == -EAGAIN)) result = FlushRecords(*tls);
  if (unwritten_bytes_ == 0) Cork(stream, false);
  if (result != -EAGAIN) {
    full_since_ = kNever;
  } else if (written > 0 || full_since_ == kNever) {
    full_since_ = Now();
  }
  return result < 0 && result != -EAGAIN ? result : static_cast<ssize_t>(written);
}

// Otherwise each acknowledgement sends off the last step's tail as a packet of its own, MSG_MORE or not.
void ParcelWriter::Cork(const net::Stream& stream, bool corked) {
  const int value = corked ? 1 : 0;
  if (std::exchange(corked_, corked) != corked)
    setsockopt(stream.socket().get(), IPPROTO_TCP, TCP_CORK, &value, sizeof value);
}

int ParcelWriter::FlushRecords(net::TlsSession& tls) {
  const int result = tls.Flush();
  unwritten_bytes_ += tls.unsent_bytes() - std::exchange(record_bytes_, tls.unsent_bytes());
  return result;
}

void ParcelWriter::DropParcels() {
  const std::lock_guard lock(mutex_);
  queue_.clear();
  sent_.clear();
}

Parcel* ParcelWriter::Front() const {
  const std::lock_guard lock(mutex_);
  return queue_.empty() ? nullptr : queue_.front().get();
}

void ParcelWriter::RetireFront() {
  const std::lock_guard lock(mutex_);
  sent_.splice(sent_.end(), queue_, queue_.begin());
}

}  // namespace kvtarn
