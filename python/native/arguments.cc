#include "arguments.h"

#include "absl/strings/str_cat.h"

namespace kvtarn::python {
namespace {

[[noreturn]] void WrongType(const char* expected, nb::handle got) {
  throw nb::type_error(absl::StrCat(expected, ", not ", Py_TYPE(got.ptr())->tp_name).c_str());
}

bool IsText(nb::handle value) { return PyUnicode_Check(value.ptr()) || PyBytes_Check(value.ptr()); }

}  // namespace

std::string ToKey(nb::handle key) {
  if (!IsText(key)) WrongType("a key must be str or bytes", key);
  if (PyBytes_Check(key.ptr())) return {PyBytes_AS_STRING(key.ptr()), size_t(PyBytes_GET_SIZE(key.ptr()))};
  Py_ssize_t size = 0;
  const char* text = PyUnicode_AsUTF8AndSize(key.ptr(), &size);
  if (text == nullptr) throw nb::python_error();
  return {text, size_t(size)};
}

std::vector<std::string> ToKeys(nb::handle keys) {
  if (IsText(keys)) WrongType("keys must be a list of keys", keys);
  std::vector<std::string> converted;
  for (nb::handle key : keys) converted.push_back(ToKey(key));
  return converted;
}

std::vector<Buffer> Borrowed::ForWriting(nb::handle buffers) { return BorrowAll<Buffer>(buffers, true); }

std::vector<ConstBuffer> Borrowed::ForReading(nb::handle buffers) {
  return BorrowAll<ConstBuffer>(buffers, false);
}

void Borrowed::Clear() {
  // Releasing can run Python code, during which another thread may call this too.
  std::deque<Py_buffer> views;
  views.swap(views_);
  const auto tensors = std::exchange(tensors_, {});
  for (Py_buffer& view : views) PyBuffer_Release(&view);
}

template <typename Pieces>
std::vector<Pieces> Borrowed::BorrowAll(nb::handle buffers, bool writable) {
  std::vector<Pieces> borrowed;
  for (nb::handle buffer : buffers) {
    Pieces& pieces = borrowed.emplace_back();
    if (PyList_Check(buffer.ptr()) || PyTuple_Check(buffer.ptr())) {
      for (nb::handle piece : buffer) pieces.emplace_back(Borrow(piece, writable));
    } else {
      pieces.emplace_back(Borrow(buffer, writable));
    }
  }
  return borrowed;
}

std::span<std::byte> Borrowed::Borrow(nb::handle piece, bool writable) {
  if (!PyObject_CheckBuffer(piece.ptr())) return BorrowTensor(piece, writable);
  // Asking for no format admits types that have no format code, such as bfloat16 in NumPy.
  Py_buffer& view = views_.emplace_back();
  if (PyObject_GetBuffer(piece.ptr(), &view, PyBUF_STRIDES) != 0) {
    views_.pop_back();
    throw nb::python_error();
  }
  if (writable && view.readonly) WrongType("restore needs writable memory, such as a bytearray", piece);
  if (!PyBuffer_IsContiguous(&view, 'C')) {
    throw nb::value_error("a buffer must be contiguous in C order; give its contiguous parts as a list");
  }
  return {static_cast<std::byte*>(view.buf), size_t(view.len)};
}

std::span<std::byte> Borrowed::BorrowTensor(nb::handle piece, bool writable) {
  if (!nb::ndarray_check(piece)) WrongType("a buffer must be bytes-like, a tensor or a list of those", piece);
  // Never convert: a restore into a converted copy would leave the caller's tensor as it was.
  nb::ndarray<nb::ro, nb::device::cpu, nb::c_contig> readable;
  if (!nb::try_cast(piece, readable, /*convert=*/false)) {
    throw nb::value_error("a tensor must be in host memory and contiguous; give contiguous parts as a list");
  }
  if (nb::ndarray<> probe; writable && !nb::try_cast(piece, probe, /*convert=*/false)) {
    WrongType("restore needs a writable tensor", piece);
  }
  tensors_.emplace_back(readable);
  return {static_cast<std::byte*>(const_cast<void*>(readable.data())), readable.nbytes()};
}

}  // namespace kvtarn::python
