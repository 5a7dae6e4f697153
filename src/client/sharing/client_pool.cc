#include "client/sharing/client_pool.h"

#include "client/client_thread.h"
#include "net/clock.h"

namespace kvtarn::client::sharing {

// Gives the callback for the client's thread.
std::function<void(ReadResult)> ClientPool::OpenCall(std::function<void(ReadResult)> done) {
  ++open_calls_;
  return [this, done = std::move(done)](ReadResult result) {
    post_([this, done, result = std::move(result)] {
      --open_calls_;
      done(result);
    });
  };
}

CallId ClientPool::Lookup(Instant deadline, std::vector<HashedKey> keys, std::function<void(Prefix)> done) {
  const auto report = OpenCall([done = std::move(done)](const ReadResult& result) {
    Prefix prefix{.stopped_by = result.stopped_by};
    for (size_t i = 0; i < result.count; ++i) prefix.objects.push_back(ObjectId{result.versions[i]});
    prefix.next_is_being_written =
        result.stopped_by == StopReason::kMiss && result.being_written[result.count];
    done(std::move(prefix));
  });
  return client_.Start(deadline - Now(),
                       [keys = std::move(keys), report](ClientActor& logic, CallStart start) {
                         logic.Lookup(start, keys, report);
                       });
}

CallId ClientPool::Restore(Instant deadline, Read read) {
  const auto on_ready = [this, tell = std::move(read.on_ready)](size_t count) {
    post_(std::bind_front(tell, count));
  };
  RestoreRequest request{.keys = std::move(read.keys),
                         .optional = true,
                         .on_ready = on_ready,
                         .wait = read.wait,
                         .objects = std::move(read.objects)};
  request.ReadInto(read.buffers);
  return client_.Start(deadline - Now(),
                       [request = std::move(request), report = OpenCall(std::move(read.done))](
                           ClientActor& logic, CallStart start) mutable {
                         logic.Restore(start, std::move(request), std::move(report));
                       });
}

void ClientPool::Cancel(CallId call) { client_.Cancel(call); }

}  // namespace kvtarn::client::sharing
