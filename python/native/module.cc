// kvtarn._native: the C++ client's asynchronous calls. python/kvtarn builds the public API on them.
#include <nanobind/nanobind.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/vector.h>

#include <cstring>

#include "call.h"
#include "connection.h"
#include "gil.h"

namespace kvtarn::python {
namespace {

using namespace nb::literals;
using Seconds = std::optional<double>;

std::chrono::nanoseconds ToDuration(double seconds) {
  constexpr double kDay = 86400;
  if (!(seconds > 0 && seconds <= kDay))
    throw nb::value_error("timeout must be over 0 and at most 86400 seconds");
  return std::chrono::ceil<std::chrono::nanoseconds>(std::chrono::duration<double>(seconds));
}

CallOptions ToOptions(Seconds timeout, bool past_gaps = false) {
  return {.timeout = timeout ? std::optional(ToDuration(*timeout)) : std::nullopt, .past_gaps = past_gaps};
}

auto OnRead(const Call& call) {
  return [outcome = call.outcome()](ReadResult result) {
    outcome->read = std::move(result);
    outcome->End();
  };
}

void StartLookup(Connection& connection, Call& call, nb::handle keys, Seconds timeout) {
  const auto names = ToKeys(keys);
  const auto client = connection.client();
  call.Started(client, client->LookupAsync(names, OnRead(call), ToOptions(timeout)));
}

void StartRestore(Connection& connection, Call& call, nb::handle keys, nb::handle buffers, bool past_gaps,
                  Seconds timeout) {
  const auto names = ToKeys(keys);
  const auto pieces = call.memory().ForWriting(buffers);
  const auto client = connection.client();
  call.Started(client, client->RestoreAsync(names, pieces, OnRead(call), ToOptions(timeout, past_gaps)));
}

void StartPublish(Connection& connection, Call& call, nb::handle keys, nb::handle buffers, nb::handle prefix,
                  Seconds timeout) {
  const auto names = ToKeys(keys);
  const auto earlier = ToKeys(prefix);
  CallOptions options = ToOptions(timeout);
  options.prefix = earlier;
  const auto pieces = call.memory().ForReading(buffers);
  const auto done = [outcome = call.outcome()](std::vector<PutResult> results) {
    outcome->puts = std::move(results);
    outcome->End();
  };
  const auto client = connection.client();
  call.Started(client, client->PublishAsync(names, pieces, done, options));
}

void StartGet(Connection& connection, Call& call, nb::handle key, Seconds timeout) {
  const auto allocate = [outcome = call.outcome()](size_t size) {
    outcome->object = std::make_unique_for_overwrite<std::byte[]>(size);
    outcome->object_bytes = size;
    return std::span(outcome->object.get(), size);
  };
  const auto client = connection.client();
  call.Started(client, client->GetAsync(ToKey(key), allocate, OnRead(call), ToOptions(timeout)));
}

auto OnConfirmed(const Call& call) {
  return [outcome = call.outcome()](bool confirmed) {
    outcome->confirmed = confirmed;
    outcome->End();
  };
}

void StartRemove(Connection& connection, Call& call, nb::handle key, Seconds timeout) {
  const auto client = connection.client();
  call.Started(client, client->RemoveAsync(ToKey(key), OnConfirmed(call), ToOptions(timeout)));
}

void StartClear(Connection& connection, Call& call, Seconds timeout) {
  const auto client = connection.client();
  call.Started(client, client->ClearAsync(OnConfirmed(call), ToOptions(timeout)));
}

nb::tuple WaitForRead(Call& call) {
  const ReadResult& read = call.Wait().read;
  nb::list found;
  for (const bool one : read.found) found.append(one);
  const bool stopped = read.stopped_by != StopReason::kNone;
  return nb::make_tuple(read.count, stopped ? nb::cast(ToString(read.stopped_by)) : nb::none(), found);
}

std::vector<std::string_view> WaitForPuts(Call& call) {
  std::vector<std::string_view> names;
  for (const PutResult result : call.Wait().puts) names.push_back(ToString(result));
  return names;
}

nb::object WaitForObject(Call& call) {
  const Outcome& outcome = call.Wait();
  if (outcome.read.count == 0) return nb::none();
  nb::object bytes = nb::steal(PyBytes_FromStringAndSize(nullptr, Py_ssize_t(outcome.object_bytes)));
  if (!bytes.is_valid()) throw nb::python_error();
  {
    const WithoutGil unlocked;
    std::memcpy(PyBytes_AS_STRING(bytes.ptr()), outcome.object.get(), outcome.object_bytes);
  }
  return bytes;
}

void Connect(Connection* self, std::string address, std::string name_space, int replicas, double timeout,
             std::string token, std::string token_file, std::string tls_dir, std::string local_node,
             int threads, int max_connections) {
  new (self) Connection({.address = std::move(address),
                         .name_space = std::move(name_space),
                         .replicas = replicas,
                         .timeout = ToDuration(timeout),
                         .token = std::move(token),
                         .token_file = std::move(token_file),
                         .tls_dir = std::move(tls_dir),
                         .local_node = std::move(local_node),
                         .threads = threads,
                         .max_connections = max_connections});
}

// Python's share of an Inbox. Dropping the last share must not need the GIL, since a client's thread may.
struct InboxHandle {
  std::shared_ptr<Inbox> inbox = std::make_shared<Inbox>();
};

}  // namespace

NB_MODULE(_native, module) {
  // Daemon threads may still hold objects at exit, which is no fault.
  nb::set_leak_warnings(false);
  Py_AtExit(&Connection::CloseAll);

  module.attr("VERSION") = KVTARN_VERSION;
  module.attr("MAX_KEYS_PER_CALL") = kMaxKeysPerCall;
  module.attr("MAX_OBJECT_BYTES") = kMaxObjectBytes;
  nb::exception<Rejected>(module, "Rejected", PyExc_PermissionError).attr("__doc__") =
      "The pool refused this client's token or protocol version, or could not prove itself.";

  nb::class_<InboxHandle>(module, "Inbox")
      .def(nb::init<>())
      .def("fileno", [](InboxHandle& self) { return self.inbox->descriptor(); })
      .def("drain", [](InboxHandle& self) { return self.inbox->Drain(); });

  nb::class_<Call>(module, "Call")
      .def(
          "__init__",
          [](Call* self, InboxHandle* handle, uint64_t tag) {
            new (self) Call(handle ? handle->inbox : nullptr, tag);
          },
          "inbox"_a.none(), "tag"_a)
      .def("done", &Call::done)
      .def("cancel", &Call::Cancel)
      .def("wait_for_read", &WaitForRead)
      .def("wait_for_puts", &WaitForPuts)
      .def("wait_for_object", &WaitForObject)
      .def("wait_for_confirmation", [](Call& self) { return self.Wait().confirmed; });

  nb::class_<Connection>(module, "Connection")
      .def("__init__", &Connect)
      .def("lookup", &StartLookup, "call"_a, "keys"_a.none(), "timeout"_a.none())
      .def("restore", &StartRestore, "call"_a, "keys"_a.none(), "buffers"_a.none(), "past_gaps"_a,
           "timeout"_a.none())
      .def("publish", &StartPublish, "call"_a, "keys"_a.none(), "buffers"_a.none(), "prefix"_a.none(),
           "timeout"_a.none())
      .def("get", &StartGet, "call"_a, "key"_a.none(), "timeout"_a.none())
      .def("remove", &StartRemove, "call"_a, "key"_a.none(), "timeout"_a.none())
      .def("clear", &StartClear, "call"_a, "timeout"_a.none())
      .def("counters", [](Connection& self) { return self.client()->Counters(); })
      .def("close", &Connection::Close);
}

}  // namespace kvtarn::python
