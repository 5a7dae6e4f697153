// Redis, driven as fast as we know how: keys spread over the servers, a dozen connections to each, and values
// received straight into the caller's buffers. (Client libraries, hiredis too, would copy them on the way.)
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <sys/socket.h>

#include <atomic>

#include "bench/blocking_io.h"
#include "bench/stores/lanes.h"
#include "bench/stores/plugin.h"

namespace kvtarn::bench {
namespace {

constexpr int kReadStreams = 8;
// Apart from the reads, which would wait behind them, and fewer, because a server keeps a buffer for each.
constexpr int kWriteStreams = 4;

// One conversation in Redis's protocol. A broken connection or a surprising reply throws.
class Connection {
 public:
  explicit Connection(std::string_view address) : socket_(Connect(address).value()) {}

  bool Exists(const std::string& key) {
    Send(absl::StrCat("*2\r\n", Word("EXISTS"), Word(key)));
    return ReadLine() == ":1";
  }

  bool Get(const std::string& key, std::span<std::byte> buffer) {
    Send(absl::StrCat("*2\r\n", Word("GET"), Word(key)));
    const std::string reply = ReadLine();
    if (reply == "$-1") return false;
    Expect(reply == absl::StrCat("$", buffer.size()) && ReceiveAll(socket_.get(), buffer) &&
           ReadLine().empty());
    return true;
  }

  PutResult SetIfAbsent(const std::string& key, std::span<const std::byte> value) {
    Send(absl::StrCat("*3\r\n", Word("SETNX"), Word(key), "$", value.size(), "\r\n"));
    Expect(SendAll(socket_.get(), value));
    Send("\r\n");
    const std::string reply = ReadLine();
    return reply == ":1" ? PutResult::kStored : reply == ":0" ? PutResult::kExists : PutResult::kRefused;
  }

 private:
  static std::string Word(const std::string& word) {
    return absl::StrCat("$", word.size(), "\r\n", word, "\r\n");
  }

  static void Expect(bool fine) {
    if (!fine) throw std::runtime_error("a Redis server hung up or answered strangely");
  }

  void Send(const std::string& text) { Expect(SendAll(socket_.get(), std::as_bytes(std::span(text)))); }

  // Takes nothing beyond the line, so that a value need not be copied out of a buffer.
  std::string ReadLine() {
    std::string line;
    while (!line.ends_with('\n')) {
      char ahead[64];
      const ssize_t count = recv(socket_.get(), ahead, sizeof(ahead), MSG_PEEK);
      Expect(count > 0);
      const size_t taken = std::min<size_t>(std::find(ahead, ahead + count, '\n') - ahead + 1, count);
      Expect(ReceiveAll(socket_.get(), std::as_writable_bytes(std::span(ahead, taken))));
      line.append(ahead, taken);
    }
    return line.substr(0, line.size() - 2);
  }

  net::Fd socket_;
};

class Redis : public Store {
 public:
  explicit Redis(const std::string& addresses) {
    for (auto& stream : connections_) {
      for (const auto& address : absl::StrSplit(addresses, ',')) stream.emplace_back(std::string(address));
    }
  }

  // Chunks are fetched side by side, in order, until one misses. Asking first which exist would cost a wait
  // for the busiest server.
  void Restore(Restoring call) override {
    const std::vector<std::string> keys = KeysOf(call.ids);
    const auto first_miss = std::make_shared<std::atomic<size_t>>(keys.size());
    std::vector<Lanes::Job> jobs;
    for (size_t i = 0; i < keys.size(); ++i) {
      jobs.push_back([=, this, id = call.ids[i], key = keys[i], buffer = call.buffers[i],
                      deadline = call.deadline](int lane) {
        if (i > *first_miss) return true;
        const bool in_time = std::chrono::steady_clock::now() < deadline;
        if (in_time && ServerOf(id, lane).Get(key, buffer)) return true;
        for (size_t seen = *first_miss; i < seen && !first_miss->compare_exchange_weak(seen, i);) {
        }
        return in_time;
      });
    }
    reads_.Run(Lanes::kUrgent, std::move(jobs), [first_miss, call = std::move(call)](bool in_time) {
      const StopReason stop = *first_miss == call.ids.size() ? StopReason::kNone : StopReason::kMiss;
      call.done(*first_miss, in_time ? stop : StopReason::kTimeout);
    });
  }

  void Publish(Publishing call) override {
    const std::vector<std::string> keys = KeysOf(call.ids);
    const auto results = std::make_shared<std::vector<PutResult>>(keys.size(), PutResult::kRefused);
    std::vector<Lanes::Job> jobs;
    for (size_t i = 0; i < keys.size(); ++i) {
      jobs.push_back([=, this, id = call.ids[i], key = keys[i], chunk = call.chunks[i],
                      deadline = call.deadline](int lane) {
        if (std::chrono::steady_clock::now() >= deadline) return false;
        Connection& server = ServerOf(id, kReadStreams + lane);
        (*results)[i] = server.Exists(key) ? PutResult::kExists : server.SetIfAbsent(key, chunk);
        return true;
      });
    }
    writes_.Run(Lanes::kUrgent, std::move(jobs),
                [results, done = std::move(call.done)](bool) { done(*results); });
  }

 private:
  Connection& ServerOf(uint64_t id, int lane) { return connections_[lane][id % connections_[lane].size()]; }

  std::vector<Connection> connections_[kReadStreams + kWriteStreams];
  Lanes reads_{kReadStreams};
  Lanes writes_{kWriteStreams};
};

}  // namespace
}  // namespace kvtarn::bench

kvtarn::bench::Store* OpenPluginStore(const std::string& address, std::span<const std::byte>,
                                      std::span<std::byte>) {
  return new kvtarn::bench::Redis(address);
}
