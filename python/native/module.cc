// kvtarn._native: the C++ client's asynchronous calls. python/kvtarn builds the public API on them.
#include <cstring>

#include "base/release.h"
#include "binding.h"
#include "call.h"
#include "connection.h"
#include "gil.h"

namespace kvtarn::python {
namespace {

using Seconds = std::optional<double>;

std::chrono::nanoseconds ToDuration(double seconds) {
  constexpr double kDay = 86400;
  if (!(seconds > 0 && seconds <= kDay))
    throw std::invalid_argument("timeout must be over 0 and at most 86400 seconds");
  return std::chrono::ceil<std::chrono::nanoseconds>(std::chrono::duration<double>(seconds));
}

std::chrono::nanoseconds ToKeep(double seconds) {
  if (!(seconds >= 0 && seconds <= kLongestKeep.count()))
    throw std::invalid_argument("the time to keep must be from 0 to 86400 seconds");
  return seconds > 0 ? ToDuration(seconds) : std::chrono::nanoseconds::zero();
}

// From None, or a tuple of its dimensions.
std::optional<Layout> ToLayout(PyObject* dimensions) {
  if (dimensions == Py_None) return std::nullopt;
  Layout layout;
  if (!PyArg_ParseTuple(dimensions, "III", &layout.planes, &layout.block_tokens, &layout.row))
    throw PythonError();
  return layout;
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

void StartLookup(Connection& connection, Call& call, PyObject* keys, bool read_ahead, Seconds timeout) {
  const auto names = ToKeys(keys);
  const auto client = connection.client();
  CallOptions options = ToOptions(timeout);
  options.read_ahead = read_ahead;
  call.Started(client, client->LookupAsync(names, OnRead(call), options));
}

void StartProbe(Connection& connection, Call& call, PyObject* keys, bool near, Seconds timeout) {
  const auto names = ToKeys(keys);
  const auto client = connection.client();
  CallOptions options = ToOptions(timeout);
  options.near = near;
  call.Started(client, client->ProbeAsync(names, OnRead(call), options));
}

void Prefetch(Connection& connection, PyObject* keys, bool near) {
  const auto names = ToKeys(keys);
  connection.client()->Prefetch(names, {.near = near});
}

void StartKeep(Connection& connection, Call& call, PyObject* keys, double seconds, Seconds timeout) {
  const auto names = ToKeys(keys);
  const auto client = connection.client();
  call.Started(client, client->KeepAsync(names, ToKeep(seconds), OnRead(call), ToOptions(timeout)));
}

void StartRestore(Connection& connection, Call& call, PyObject* keys, PyObject* buffers, bool past_gaps,
                  Seconds wait, bool shared, Seconds timeout) {
  const auto names = ToKeys(keys);
  const auto pieces = call.memory().ForWriting(buffers);
  const auto client = connection.client();
  CallOptions options = ToOptions(timeout, past_gaps);
  if (wait) options.wait = ToDuration(*wait);
  options.shared = shared;
  options.on_ready = [outcome = call.outcome()](size_t count) { outcome->SetReady(count); };
  call.Started(client, client->RestoreAsync(names, pieces, OnRead(call), options));
}

void StartPublish(Connection& connection, Call& call, PyObject* keys, PyObject* buffers, PyObject* prefix,
                  double keep_for, PyObject* layout, Seconds timeout) {
  const auto names = ToKeys(keys);
  const auto earlier = ToKeys(prefix);
  CallOptions options = ToOptions(timeout);
  options.prefix = earlier;
  options.keep_for = ToKeep(keep_for);
  options.layout = ToLayout(layout);
  const auto pieces = call.memory().ForReading(buffers);
  const auto done = [outcome = call.outcome()](std::vector<PutResult> results) {
    outcome->puts = std::move(results);
    outcome->End();
  };
  const auto client = connection.client();
  call.Started(client, client->PublishAsync(names, pieces, done, options));
}

void StartGet(Connection& connection, Call& call, PyObject* key, Seconds timeout) {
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

void StartRemove(Connection& connection, Call& call, PyObject* key, Seconds timeout) {
  const auto client = connection.client();
  call.Started(client, client->RemoveAsync(ToKey(key), OnConfirmed(call), ToOptions(timeout)));
}

void StartClear(Connection& connection, Call& call, Seconds timeout) {
  const auto client = connection.client();
  call.Started(client, client->ClearAsync(OnConfirmed(call), ToOptions(timeout)));
}

Object WaitForRead(Call& call) {
  const ReadResult& read = call.Wait().read;
  const bool stopped = read.stopped_by != StopReason::kNone;
  return MakeTuple(read.count, stopped ? ToPython(ToString(read.stopped_by)) : None(), read.found,
                   read.being_written, read.in_memory);
}

Object WaitForReport(Call& call) {
  const RestoreReport& report = call.Wait().read.report;
  const auto seconds = [](std::chrono::duration<double> time) {
    return Own(PyFloat_FromDouble(time.count()));
  };
  return MakeTuple(seconds(report.lookup), seconds(report.writers), seconds(report.queue),
                   seconds(report.near), seconds(report.memory), seconds(report.ssd), seconds(report.copying),
                   report.near_bytes, report.memory_bytes, report.ssd_bytes,
                   report.slowest_node.empty() ? None() : ToPython(report.slowest_node),
                   seconds(report.slowest_node_time));
}

std::vector<std::string_view> WaitForPuts(Call& call) {
  std::vector<std::string_view> names;
  for (const PutResult result : call.Wait().puts) names.push_back(ToString(result));
  return names;
}

Object WaitForObject(Call& call) {
  const Outcome& outcome = call.Wait();
  if (outcome.read.stopped_by == StopReason::kSize) throw std::bad_alloc();  // See GetAsync.
  if (outcome.read.count == 0) return None();
  Object bytes = Own(PyBytes_FromStringAndSize(nullptr, Py_ssize_t(outcome.object_bytes)));
  char* into = PyBytes_AsString(bytes.get());
  const WithoutGil unlocked;
  std::memcpy(into, outcome.object.get(), outcome.object_bytes);
  return bytes;
}

bool WaitForConfirmation(Call& call) { return call.Wait().confirmed; }
bool IsDone(Call& call) { return call.ReleaseIfDone(); }
void Cancel(Call& call) { call.Cancel(); }

auto Counters(Connection& connection) { return connection.client()->Counters(); }
void Close(Connection& connection) { connection.Close(); }

auto Connect(std::string address, std::string name_space, int replicas, double timeout, std::string token,
             std::string token_file, std::string tls_dir, std::string local_node, int threads,
             int max_connections, std::string share_with, uint64_t shared_bytes, bool near_copies,
             PyObject* layout) {
  ClientOptions options{.address = std::move(address),
                        .name_space = std::move(name_space),
                        .replicas = replicas,
                        .timeout = ToDuration(timeout),
                        .token = std::move(token),
                        .token_file = std::move(token_file),
                        .tls_dir = std::move(tls_dir),
                        .local_node = std::move(local_node),
                        .threads = threads,
                        .max_connections = max_connections,
                        .share_with = std::move(share_with),
                        .shared_bytes = shared_bytes};
  options.near_copies = near_copies;
  options.layout = ToLayout(layout);
  return std::make_unique<Connection>(std::move(options));
}

size_t WaitReady(Call& call, uint64_t count, double seconds) {
  return call.WaitReady(count, seconds > 0 ? ToDuration(seconds) : std::chrono::nanoseconds::zero());
}

// Python's share of an Inbox. Dropping the last share must not need the GIL, since a client's thread may.
struct InboxHandle {
  std::shared_ptr<Inbox> inbox = std::make_shared<Inbox>();
};

auto MakeInbox() { return std::make_unique<InboxHandle>(); }
int Descriptor(InboxHandle& handle) { return handle.inbox->descriptor(); }
auto Peek(InboxHandle& handle) { return handle.inbox->Peek(); }
void DropFirst(InboxHandle& handle, uint64_t count) { handle.inbox->DropFirst(count); }

auto MakeCall(InboxHandle* handle, uint64_t tag) {
  return std::make_unique<Call>(handle != nullptr ? handle->inbox : nullptr, tag);
}

Object Grouped(PyObject* /*module*/, PyObject* keys) {
  Object list = Own(PyList_New(0));
  for (const std::string& key : GroupKeys(ToKeys(keys))) {
    const Object bytes = Own(PyBytes_FromStringAndSize(key.data(), Py_ssize_t(key.size())));
    Check(PyList_Append(list.get(), bytes.get()));
  }
  return list;
}

// python/kvtarn/_native.pyi describes the same.
Object MakeModule() {
  static PyMethodDef inbox[] = {
      Method<Descriptor>("fileno"), Method<Peek>("peek"), Method<DropFirst>("drop_first"), {}};
  static PyMethodDef call[] = {
      Method<IsDone>("done"),
      Method<Cancel>("cancel"),
      Method<WaitReady>("wait_ready"),
      Method<WaitForRead>("wait_for_read"),
      Method<WaitForReport>("wait_for_report"),
      Method<WaitForPuts>("wait_for_puts"),
      Method<WaitForObject>("wait_for_object"),
      Method<WaitForConfirmation>("wait_for_confirmation"),
      {},
  };
  static PyMethodDef connection[] = {
      Method<StartLookup>("lookup"), Method<StartProbe>("probe"),     Method<Prefetch>("prefetch"),
      Method<StartKeep>("keep"),     Method<StartRestore>("restore"), Method<StartPublish>("publish"),
      Method<StartGet>("get"),       Method<StartRemove>("remove"),   Method<StartClear>("clear"),
      Method<Counters>("counters"),  Method<Close>("close"),          {},
  };
  static PyMethodDef functions[] = {Method<Grouped>("group_keys"), {}};
  static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kvtarn._native", nullptr, /*m_size=*/-1,
                                   functions};

  Object module = Own(PyModule_Create(&definition));
  AddClass<MakeInbox>(module.get(), "kvtarn._native.Inbox", inbox);
  AddClass<MakeCall>(module.get(), "kvtarn._native.Call", call);
  AddClass<Connect>(module.get(), "kvtarn._native.Connection", connection);

  const char* meaning = "The pool refused this client's token, or could not prove itself.";
  rejected_error =
      Own(PyErr_NewExceptionWithDoc("kvtarn._native.Rejected", meaning, PyExc_PermissionError, nullptr))
          .release();
  Check(PyModule_AddObjectRef(module.get(), "Rejected", rejected_error));
  Check(PyModule_AddStringConstant(module.get(), "VERSION", KVTARN_VERSION));
  Check(PyModule_AddIntConstant(module.get(), "MAX_KEYS_PER_CALL", kMaxKeysPerCall));
  Check(PyModule_AddIntConstant(module.get(), "MAX_OBJECT_BYTES", kMaxObjectBytes));
  Py_AtExit(&Connection::CloseAll);
  return module;
}

}  // namespace
}  // namespace kvtarn::python

PyMODINIT_FUNC PyInit__native() { return kvtarn::python::Guarded(kvtarn::python::MakeModule); }
