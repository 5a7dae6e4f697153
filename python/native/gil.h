// The one rule of this module: the client's threads never take the GIL. So they cannot be held up by Python
// code, and they are safe while the interpreter shuts down.
#pragma once

#include <Python.h>
#include <cxxabi.h>
#include <unistd.h>

namespace kvtarn::python {

// For a call of Python's that may give up the GIL, as any that runs Python code may. Before 3.14, Python ends
// a daemon thread that wakes during shutdown with pthread_exit. That would unwind our frames without the GIL,
// so sleep until the exit instead, as later versions do.
template <typename Function>
auto MayLoseGil(Function function) {
  try {
    return function();
  } catch (const abi::__forced_unwind&) {
    while (true) pause();
  }
}

// Lets other Python threads run during this scope.
class WithoutGil {
 public:
  WithoutGil() : thread_(PyEval_SaveThread()) {}
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;

  ~WithoutGil() {
    MayLoseGil([this] { PyEval_RestoreThread(thread_); });
  }

 private:
  PyThreadState* thread_;
};

}  // namespace kvtarn::python
