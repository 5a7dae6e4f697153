// The one rule of this module: the client's threads never take the GIL. So they cannot be held up by Python
// code, and they are safe while the interpreter shuts down.
#pragma once

#include <Python.h>
#include <cxxabi.h>
#include <unistd.h>

namespace kvtarn::python {

// Lets other Python threads run during this scope.
class WithoutGil {
 public:
  WithoutGil() : thread_(PyEval_SaveThread()) {}
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;

  ~WithoutGil() {
    try {
      PyEval_RestoreThread(thread_);
    } catch (const abi::__forced_unwind&) {
      // Before 3.14, Python ends a daemon thread that wakes during shutdown with pthread_exit, and unwinding
      // through here would abort the process. Sleep until the exit instead, as later versions do.
      while (true) pause();
    }
  }

 private:
  PyThreadState* thread_;
};

}  // namespace kvtarn::python
