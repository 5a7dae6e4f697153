// Mooncake Store. Its wheel has only a Python API, so this embeds Python and calls mooncake_peer.py, which
// must be on PYTHONPATH. Only addresses pass through Python, and the wheel releases the GIL while bytes move.
#include <Python.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>

#include "bench/stores/lanes.h"
#include "bench/stores/plugin.h"

namespace kvtarn::bench {
namespace {

// Calls in flight, of each kind. Its calls block, and a restore must never wait for a thread behind
// publishes. Few at once put the restores in order; many fill a link that is not the limit.
int Calls() { return std::atoi(std::getenv("CALLS")); }

PyObject* OrDie(PyObject* result) {
  if (result != nullptr) return result;
  PyErr_Print();
  std::_Exit(1);
}

class Mooncake : public Store {
 public:
  Mooncake(const std::string& master, std::span<const std::byte> tape, std::span<std::byte> buffers) {
    Py_InitializeEx(/*install_signal_handlers=*/0);
    PyObject* module = OrDie(PyImport_ImportModule("mooncake_peer"));
    client_ = OrDie(PyObject_CallMethod(module, "Client", "s[(KK)(KK)]", master.c_str(), tape.data(),
                                        tape.size(), buffers.data(), buffers.size()));
    PyEval_SaveThread();
  }

  void Restore(Restoring call) override {
    RunOn(restores_, [this, call = std::move(call)] {
      if (Overdue(call.deadline)) return call.done(0, StopReason::kTimeout);
      const std::vector<long> answer = Call("restore", call.ids, call.buffers);
      const size_t count = answer[0];
      const StopReason stop = count == call.ids.size() ? StopReason::kNone : StopReason::kMiss;
      call.done(count, answer[1] != 0 ? StopReason::kUnavailable : stop);
    });
  }

  // It answers zero both for a key that it stored and for one that it already had.
  void Publish(Publishing call) override {
    RunOn(publishes_, [this, call = std::move(call)] {
      if (Overdue(call.deadline)) return call.done(std::vector(call.ids.size(), PutResult::kRefused));
      std::vector<PutResult> results;
      for (const long code : Call("publish", call.ids, call.chunks)) {
        results.push_back(code == 0 ? PutResult::kStored : PutResult::kRefused);
      }
      call.done(results);
    });
  }

 private:
  static void RunOn(Lanes& lanes, std::function<void()> work) {
    const auto job = [work = std::move(work)](int) {
      // A call spins until its transfers end, which must not take a core from the threads that move them.
      setpriority(PRIO_PROCESS, gettid(), 10);
      work();
      return true;
    };
    lanes.Run(Lanes::kUrgent, {job}, [](bool) {});
  }

  static bool Overdue(Instant deadline) { return std::chrono::steady_clock::now() >= deadline; }

  // client.method(keys, addresses, chunk_bytes), which returns a list of numbers.
  template <typename Span>
  std::vector<long> Call(const char* method, std::span<const uint64_t> ids, const std::vector<Span>& chunks) {
    const std::vector<std::string> names = KeysOf(ids);
    const PyGILState_STATE gil = PyGILState_Ensure();
    PyObject* keys = PyList_New(std::ssize(ids));
    PyObject* addresses = PyList_New(std::ssize(ids));
    for (Py_ssize_t i = 0; i < std::ssize(ids); ++i) {
      PyList_SetItem(keys, i, PyUnicode_FromString(names[i].c_str()));
      PyList_SetItem(addresses, i, PyLong_FromSize_t(reinterpret_cast<uintptr_t>(chunks[i].data())));
    }
    PyObject* list = OrDie(PyObject_CallMethod(client_, method, "NNK", keys, addresses, chunks[0].size()));
    std::vector<long> numbers;
    for (Py_ssize_t i = 0; i < PyList_Size(list); ++i)
      numbers.push_back(PyLong_AsLong(PyList_GetItem(list, i)));
    Py_DECREF(list);
    PyGILState_Release(gil);
    return numbers;
  }

  PyObject* client_;
  Lanes restores_{Calls()};
  Lanes publishes_{Calls()};
};

}  // namespace
}  // namespace kvtarn::bench

kvtarn::bench::Store* OpenPluginStore(const std::string& address, std::span<const std::byte> tape,
                                      std::span<std::byte> buffers) {
  return new kvtarn::bench::Mooncake(address, tape, buffers);
}
