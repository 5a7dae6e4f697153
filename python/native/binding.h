// Presents C++ classes and functions to Python. A function's own signature says how its arguments, which are
// all positional, and its result are converted:
//
//   bool IsDone(Call& self, std::optional<double> timeout);
//   static PyMethodDef methods[] = {Method<IsDone>("is_done"), {}};
//   AddClass<MakeCall>(module, "kvtarn._native.Call", methods);
#pragma once

#include <map>
#include <optional>
#include <stdexcept>
#include <tuple>
#include <utility>
#include <vector>

#include "base/memory_reserve.h"
#include "kvtarn/client.h"
#include "object.h"

namespace kvtarn::python {

// The Python exception for Rejected.
inline PyObject* rejected_error = nullptr;

// A Python object that owns a T.
template <typename T>
struct Instance {
  static inline PyTypeObject* type = nullptr;  // Set by AddClass.

  PyObject head;
  T* value;
};

template <typename T>
constexpr bool kIsOptional = false;
template <typename T>
constexpr bool kIsOptional<std::optional<T>> = true;

// A PyObject* takes any object. A reference takes an instance of a class, and a pointer takes that or None.
template <typename T>
T FromPython(PyObject* object) {
  if constexpr (std::is_same_v<T, PyObject*>) {
    return object;
  } else if constexpr (kIsOptional<T>) {
    return object == Py_None ? T() : T(FromPython<typename T::value_type>(object));
  } else if constexpr (std::is_pointer_v<T>) {
    return object == Py_None ? nullptr : &FromPython<std::remove_pointer_t<T>&>(object);
  } else if constexpr (std::is_reference_v<T>) {
    using Expected = Instance<std::remove_cvref_t<T>>;
    if (!Py_IS_TYPE(object, Expected::type)) WrongType("expected an object that kvtarn made", object);
    return *reinterpret_cast<Expected*>(object)->value;
  } else if constexpr (std::is_same_v<T, bool>) {
    return Check(PyObject_IsTrue(object)) != 0;
  } else if constexpr (std::is_integral_v<T>) {
    const long long number = PyLong_AsLongLong(object);
    if (PyErr_Occurred() != nullptr) throw PythonError();
    if (!std::in_range<T>(number)) Raise(PyExc_ValueError, std::to_string(number) + " is out of range");
    return static_cast<T>(number);
  } else if constexpr (std::is_same_v<T, double>) {
    const double number = PyFloat_AsDouble(object);
    if (PyErr_Occurred() != nullptr) throw PythonError();
    return number;
  } else {
    static_assert(std::is_same_v<T, std::string>);
    if (!PyUnicode_Check(object)) WrongType("expected a str", object);
    Py_ssize_t size = 0;
    const char* text = PyUnicode_AsUTF8AndSize(object, &size);
    if (text == nullptr) throw PythonError();
    return {text, size_t(size)};
  }
}

inline Object ToPython(Object object) { return object; }

inline Object ToPython(std::string_view text) {
  return Own(PyUnicode_FromStringAndSize(text.data(), Py_ssize_t(text.size())));
}

template <std::integral T>
Object ToPython(T number) {
  if constexpr (std::is_same_v<T, bool>) return Own(PyBool_FromLong(number));
  return Own(std::is_signed_v<T> ? PyLong_FromLongLong(number) : PyLong_FromUnsignedLongLong(number));
}

template <typename T>
Object ToPython(const std::vector<T>& items) {
  Object list = Own(PyList_New(0));
  for (const T& item : items) Check(PyList_Append(list.get(), ToPython(item).get()));
  return list;
}

template <typename T>
Object ToPython(const std::map<std::string, T>& items) {
  Object dict = Own(PyDict_New());
  for (const auto& [name, item] : items)
    Check(PyDict_SetItemString(dict.get(), name.c_str(), ToPython(item).get()));
  return dict;
}

template <typename... T>
Object MakeTuple(T&&... items) {
  return Own(PyTuple_Pack(sizeof...(T), ToPython(std::forward<T>(items)).get()...));
}

// Where Python calls C++: returns the body's object, or null with its exception set as Python's error. There
// is no `catch (...)`, because Python ends a daemon thread by unwinding it, which must not be stopped.
template <typename Body>
PyObject* Guarded(Body body) {
  try {
    PrepareThreadLocals(OnNoMemory::kDrawOrThrow);
    return body().release();
  } catch (PythonError& error) {
    error.Restore();
  } catch (const Rejected& error) {
    PyErr_SetString(rejected_error, error.what());
  } catch (const std::invalid_argument& error) {
    PyErr_SetString(PyExc_ValueError, error.what());
  } catch (const std::bad_alloc&) {
    PyErr_NoMemory();
  } catch (const std::exception& error) {
    PyErr_SetString(PyExc_RuntimeError, error.what());
  }
  return nullptr;
}

// Calls `function` with `self`, unless that is null, and then the items of the tuple `arguments`.
template <typename Result, typename... Parameters>
Result Apply(Result (*function)(Parameters...), PyObject* self, PyObject* arguments) {
  const Py_ssize_t given = PyTuple_Size(arguments);
  Py_ssize_t next = self == nullptr ? 0 : -1;
  if (given - next != sizeof...(Parameters)) Raise(PyExc_TypeError, "wrong number of arguments");
  [[maybe_unused]] const auto take = [&] {
    const Py_ssize_t index = next++;
    return index < 0 ? self : PyTuple_GetItem(arguments, index);
  };
  // Braces evaluate from left to right.
  return std::apply(function, std::tuple<Parameters...>{FromPython<Parameters>(take())...});
}

// kFunction's first parameter is a reference to the instance.
template <auto kFunction>
PyMethodDef Method(const char* name) {
  const auto call = [](PyObject* self, PyObject* arguments) {
    return Guarded([&] {
      if constexpr (std::is_void_v<decltype(Apply(kFunction, self, arguments))>) {
        Apply(kFunction, self, arguments);
        return None();
      } else {
        return ToPython(Apply(kFunction, self, arguments));
      }
    });
  };
  return {name, call, METH_VARARGS, nullptr};
}

// kMake returns a std::unique_ptr to a new instance. Python keeps `name` and `methods`, which ends with {}.
template <auto kMake>
void AddClass(PyObject* module, const char* name, PyMethodDef* methods) {
  using Self = Instance<typename decltype(Apply(kMake, nullptr, nullptr))::element_type>;
  const newfunc create = [](PyTypeObject* type, PyObject* arguments, PyObject* keywords) {
    return Guarded([&] {
      if (keywords != nullptr && PyDict_Size(keywords) > 0) Raise(PyExc_TypeError, "this takes no keywords");
      auto value = Apply(kMake, nullptr, arguments);
      Object self = Own(PyType_GenericAlloc(type, 0));
      reinterpret_cast<Self*>(self.get())->value = value.release();
      return self;
    });
  };
  const destructor destroy = [](PyObject* self) {
    const Object type(reinterpret_cast<PyObject*>(Py_TYPE(self)));  // Each instance holds a reference to it.
    PythonError pending;  // An object may be dropped while an exception, which must survive, is on its way.
    delete reinterpret_cast<Self*>(self)->value;
    pending.Restore();
    PyObject_Free(self);
  };
  PyType_Slot slots[] = {{Py_tp_new, reinterpret_cast<void*>(create)},
                         {Py_tp_dealloc, reinterpret_cast<void*>(destroy)},
                         {Py_tp_methods, methods},
                         {}};
  PyType_Spec spec = {name, sizeof(Self), 0, Py_TPFLAGS_DEFAULT, slots};
  Self::type = reinterpret_cast<PyTypeObject*>(Own(PyType_FromSpec(&spec)).release());
  Check(PyModule_AddType(module, Self::type));
}

}  // namespace kvtarn::python
