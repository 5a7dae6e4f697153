// References to Python objects, and Python's errors as C++ exceptions. Everything here needs the GIL.
//
// The module uses only the limited C API of Python 3.11, so that one build of it serves every later Python.
// No binding library that we tried can do that for 3.11: journal/packaging.md.
#pragma once

#include <Python.h>

#include <memory>
#include <string>

#include "gil.h"

namespace kvtarn::python {

struct DropReference {
  void operator()(PyObject* object) const {
    // Even an allocation can run Python code, through the collector, so a thread may be ended outside
    // MayLoseGil.
    if (Py_IsInitialized()) MayLoseGil([object] { Py_DECREF(object); });
  }
};

// Owns one reference. A plain PyObject* is borrowed.
using Object = std::unique_ptr<PyObject, DropReference>;

// Takes the error that Python has just reported, so that other Python code may run while the stack unwinds.
class PythonError {
 public:
  PythonError() {
    PyObject *type = nullptr, *value = nullptr, *traceback = nullptr;
    PyErr_Fetch(&type, &value, &traceback);
    type_.reset(type);
    value_.reset(value);
    traceback_.reset(traceback);
  }

  bool Is(PyObject* type) const { return PyErr_GivenExceptionMatches(type_.get(), type) != 0; }
  std::string Text() const {
    const Object text(PyObject_Str(value_.get()));
    const char* letters = text == nullptr ? nullptr : PyUnicode_AsUTF8AndSize(text.get(), nullptr);
    if (letters == nullptr) PyErr_Clear();
    return letters == nullptr ? "" : letters;
  }
  // Makes it Python's current error again.
  void Restore() { PyErr_Restore(type_.release(), value_.release(), traceback_.release()); }

 private:
  Object type_, value_, traceback_;
};

[[noreturn]] inline void Raise(PyObject* type, const std::string& message) {
  PyErr_SetString(type, message.c_str());
  throw PythonError();
}

// For the C API's functions that return a new reference, or null with an error set.
inline Object Own(PyObject* result) {
  if (result == nullptr) throw PythonError();
  return Object(result);
}

// For those that return a negative number with an error set.
inline int Check(int result) {
  if (result < 0) throw PythonError();
  return result;
}

inline Object None() { return Object(Py_NewRef(Py_None)); }

[[noreturn]] inline void WrongType(const char* expected, PyObject* got) {
  PyErr_Format(PyExc_TypeError, "%s, not %U", expected, Own(PyType_GetName(Py_TYPE(got))).get());
  throw PythonError();
}

template <typename Visit>
void ForEach(PyObject* iterable, Visit visit) {
  const Object iterator = Own(MayLoseGil([&] { return PyObject_GetIter(iterable); }));
  while (const Object item{MayLoseGil([&] { return PyIter_Next(iterator.get()); })}) visit(item.get());
  if (PyErr_Occurred() != nullptr) throw PythonError();
}

}  // namespace kvtarn::python
