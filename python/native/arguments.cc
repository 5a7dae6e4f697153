#include "arguments.h"

#include <absl/cleanup/cleanup.h>
#include <dlpack/dlpack.h>

#include <utility>

#include "binding.h"

namespace kvtarn::python {
namespace {

// DLPack 1's DLManagedTensorVersioned, which Debian 12's header is too old to have.
struct VersionedTensor {
  static constexpr uint64_t kReadOnly = 1, kCopied = 2;

  uint32_t major, minor;
  void* context;
  void (*deleter)(VersionedTensor*);
  uint64_t flags;
  DLTensor tensor;
};

bool IsText(PyObject* value) { return PyUnicode_Check(value) || PyBytes_Check(value); }

// Only DLPack 1 can describe memory that is read-only. Older libraries do not know how to be asked for it.
Object ExportTensor(PyObject* tensor) {
  const Object method = Own(PyObject_GetAttrString(tensor, "__dlpack__"));
  const Object version = Own(Py_BuildValue("{s:(ii)}", "max_version", 1, 0));
  Object capsule(
      MayLoseGil([&, none = MakeTuple()] { return PyObject_Call(method.get(), none.get(), version.get()); }));
  if (capsule == nullptr && PyErr_ExceptionMatches(PyExc_TypeError)) {
    PyErr_Clear();
    capsule.reset(MayLoseGil([&] { return PyObject_CallNoArgs(method.get()); }));
  }
  if (capsule != nullptr) return capsule;
  PythonError refusal;
  if (!refusal.Is(PyExc_Exception)) throw refusal;
  Raise(PyExc_ValueError, "a tensor must be in host memory and need no gradient: " + refusal.Text());
}

// With its format if it has one. Some types have none, such as bfloat16 in NumPy.
bool GetView(PyObject* piece, Py_buffer& view) {
  const auto get = [&](int flags) {
    return MayLoseGil([&] { return PyObject_GetBuffer(piece, &view, flags); }) == 0;
  };
  if (get(PyBUF_STRIDES | PyBUF_FORMAT)) return true;
  if (!PyErr_ExceptionMatches(PyExc_Exception)) return false;
  PyErr_Clear();
  return get(PyBUF_STRIDES);
}

bool HoldsPointers(PyObject* piece, const Py_buffer& view) {
  if (view.format == nullptr) {
    if (!PyObject_HasAttrString(piece, "dtype")) return false;
    const Object type = Own(PyObject_GetAttrString(piece, "dtype"));
    return PyObject_HasAttrString(type.get(), "hasobject") &&
           FromPython<bool>(Own(PyObject_GetAttrString(type.get(), "hasobject")).get());
  }
  bool in_name = false;  // Those of a structure's fields stand between colons.
  for (const char code : std::string_view(view.format)) {
    in_name ^= code == ':';
    if (code == 'O' && !in_name) return true;
  }
  return false;
}

// Nothing unless the tensor is in host memory and contiguous in C order.
std::optional<std::span<std::byte>> MemoryOf(const DLTensor& tensor) {
  const DLDeviceType device = tensor.device.device_type;
  if (device != kDLCPU && device != kDLCUDAHost && device != kDLROCMHost) return std::nullopt;
  int64_t elements = 1;
  bool contiguous = true;
  for (int axis = tensor.ndim - 1; axis >= 0; --axis) {
    contiguous &= tensor.strides == nullptr || tensor.shape[axis] == 1 || tensor.strides[axis] == elements;
    elements *= tensor.shape[axis];
  }
  if (elements == 0) return std::span<std::byte>();
  if (!contiguous || tensor.data == nullptr) return std::nullopt;
  const size_t bytes = (size_t(elements) * tensor.dtype.bits * tensor.dtype.lanes + 7) / 8;
  return std::span(static_cast<std::byte*>(tensor.data) + tensor.byte_offset, bytes);
}

// Its elements are values, and not rows or other buffers.
bool IsFlatArray(PyObject* batch) {
  Py_buffer view;
  if (!PyObject_CheckBuffer(batch)) return false;
  if (!GetView(batch, view)) throw PythonError();
  const absl::Cleanup release = [&] { MayLoseGil([&] { PyBuffer_Release(&view); }); };
  return view.ndim == 1 && !HoldsPointers(batch, view);
}

}  // namespace

std::string ToKey(PyObject* key) {
  if (!IsText(key)) WrongType("a key must be str or bytes", key);
  if (PyBytes_Check(key)) return {PyBytes_AsString(key), size_t(PyBytes_Size(key))};
  return FromPython<std::string>(key);
}

std::vector<std::string> ToKeys(PyObject* keys) {
  if (IsText(keys)) WrongType("keys must be a list of keys", keys);
  std::vector<std::string> converted;
  ForEach(keys, [&](PyObject* key) { converted.push_back(ToKey(key)); });
  return converted;
}

std::vector<Buffer> Borrowed::ForWriting(PyObject* buffers) { return BorrowAll<Buffer>(buffers, true); }

std::vector<ConstBuffer> Borrowed::ForReading(PyObject* buffers) {
  return BorrowAll<ConstBuffer>(buffers, false);
}

void Borrowed::Clear() {
  // Releasing can run Python code, during which another thread may call this too.
  std::deque<Py_buffer> views;
  views.swap(views_);
  const auto tensors = std::exchange(tensors_, {});
  for (Py_buffer& view : views) MayLoseGil([&] { PyBuffer_Release(&view); });
}

template <typename Pieces>
std::vector<Pieces> Borrowed::BorrowAll(PyObject* buffers, bool writable) {
  std::vector<Pieces> borrowed;
  const bool is_flat = IsFlatArray(buffers);
  ForEach(buffers, [&](PyObject* buffer) {
    // For an element of a flat array, NumPy gives a copy, which may be cut short or have its bytes swapped.
    if (is_flat)
      WrongType("an array needs a row of numbers for each key; view a flat one, or one of strings, as uint8",
                buffer);
    Pieces& pieces = borrowed.emplace_back();
    if (PyList_Check(buffer) || PyTuple_Check(buffer)) {
      ForEach(buffer, [&](PyObject* piece) { pieces.emplace_back(Borrow(piece, writable)); });
    } else {
      pieces.emplace_back(Borrow(buffer, writable));
    }
  });
  return borrowed;
}

std::span<std::byte> Borrowed::Borrow(PyObject* piece, bool writable) {
  if (!PyObject_CheckBuffer(piece)) return BorrowTensor(piece, writable);
  Py_buffer& view = views_.emplace_back();
  if (!GetView(piece, view)) {
    views_.pop_back();
    throw PythonError();
  }
  if (HoldsPointers(piece, view))
    WrongType("a buffer must hold plain bytes or numbers, and no Python objects", piece);
  if (writable && view.readonly) WrongType("restore needs writable memory, such as a bytearray", piece);
  if (!PyBuffer_IsContiguous(&view, 'C')) {
    Raise(PyExc_ValueError, "a buffer must be contiguous in C order; give its contiguous parts as a list");
  }
  return {static_cast<std::byte*>(view.buf), size_t(view.len)};
}

std::span<std::byte> Borrowed::BorrowTensor(PyObject* piece, bool writable) {
  if (!PyObject_HasAttrString(piece, "__dlpack__"))
    WrongType("a buffer must be bytes-like, a tensor or a list of those", piece);
  // PyTorch keeps these two operations as flags of a view, which DLPack cannot carry.
  for (const char* lazy : {"is_neg", "is_conj"}) {
    if (!PyObject_HasAttrString(piece, lazy)) continue;
    const Object is_lazy = Own(MayLoseGil([&] { return PyObject_CallMethod(piece, lazy, nullptr); }));
    if (is_lazy.get() != Py_True) continue;
    Raise(PyExc_ValueError,
          "a lazily negated or conjugated view does not hold its own values; use resolve_neg() or "
          "resolve_conj()");
  }
  // We never mark the capsule as used, so it is the capsule that lets go of the tensor when it is dropped.
  PyObject* capsule = tensors_.emplace_back(ExportTensor(piece)).get();
  const DLTensor* tensor = nullptr;
  if (PyCapsule_IsValid(capsule, "dltensor_versioned")) {
    const auto* exported = static_cast<VersionedTensor*>(PyCapsule_GetPointer(capsule, "dltensor_versioned"));
    if (exported->major != 1) WrongType("a tensor must offer version 1 of DLPack", piece);
    // A restore into a copy would leave the caller's tensor as it was.
    if (writable && (exported->flags & (VersionedTensor::kReadOnly | VersionedTensor::kCopied)) != 0)
      WrongType("restore needs a writable tensor", piece);
    tensor = &exported->tensor;
  } else {
    const auto* exported = static_cast<DLManagedTensor*>(PyCapsule_GetPointer(capsule, "dltensor"));
    if (exported == nullptr) throw PythonError();
    tensor = &exported->dl_tensor;
  }
  if (const auto memory = MemoryOf(*tensor)) return *memory;
  Raise(PyExc_ValueError, "a tensor must be in host memory and contiguous; give contiguous parts as a list");
}

}  // namespace kvtarn::python
