// Turns Python keys and buffers into what the C++ client takes. Everything here needs the GIL.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "kvtarn/client.h"
#include "object.h"

namespace kvtarn::python {

// A str stands for its UTF-8 bytes.
std::string ToKey(PyObject* key);
std::vector<std::string> ToKeys(PyObject* keys);

// Borrows the memory of Python objects, and keeps it alive and in place until this is cleared or destroyed.
class Borrowed {
 public:
  Borrowed() = default;
  Borrowed(const Borrowed&) = delete;
  Borrowed& operator=(const Borrowed&) = delete;
  ~Borrowed() { Clear(); }

  // Each of `buffers` is one piece, or a list or tuple of pieces.
  std::vector<Buffer> ForWriting(PyObject* buffers);
  std::vector<ConstBuffer> ForReading(PyObject* buffers);

  void Clear();

 private:
  template <typename Pieces>
  std::vector<Pieces> BorrowAll(PyObject* buffers, bool writable);
  std::span<std::byte> Borrow(PyObject* piece, bool writable);
  std::span<std::byte> BorrowTensor(PyObject* piece, bool writable);

  // A view must not move once it is filled.
  std::deque<Py_buffer> views_;
  // DLPack capsules, each of which keeps a tensor's memory alive.
  std::vector<Object> tensors_;
};

}  // namespace kvtarn::python
