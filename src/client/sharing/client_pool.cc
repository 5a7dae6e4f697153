#include "client/sharing/client_pool.h"

#include "client/client_thread.h"
#include "net/clock.h"

namespace kvtarn::client::sharing {

CallId ClientPool::Fetch(Read read) {
  const auto on_outcomes = [this, tell = std::move(read.on_outcome)](ChunkOutcomes outcomes) {
    post_([tell, outcomes = std::move(outcomes)] {
      for (const auto& [index, outcome] : outcomes) tell(index, outcome);
    });
  };
  RestoreRequest request{.keys = std::move(read.keys),
                         .past_gaps = true,
                         .objects = std::move(read.objects),
                         .part_of = read.job,
                         .on_outcomes = on_outcomes};
  request.ReadInto(read.buffers);
  return client_.Start(read.job.deadline - Now(),
                       [request = std::move(request), done = std::bind_front(post_, std::move(read.done))](
                           ClientActor& logic, CallStart start) mutable {
                         start.deadline = request.part_of->deadline;
                         logic.Fetch(start, std::move(request), done);
                       });
}

void ClientPool::Cancel(CallId call) { client_.Cancel(call); }

}  // namespace kvtarn::client::sharing
