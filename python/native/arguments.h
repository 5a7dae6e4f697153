// Turns Python keys and buffers into what the C++ client takes. Everything here needs the GIL.
#pragma once

#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>

#include <deque>
#include <string>
#include <vector>

#include "kvtarn/client.h"

namespace kvtarn::python {

namespace nb = nanobind;

// A str stands for its UTF-8 bytes.
std::string ToKey(nb::handle key);
std::vector<std::string> ToKeys(nb::handle keys);

// Borrows the memory of Python objects, and keeps it alive and in place until this is cleared or destroyed.
class Borrowed {
 public:
  Borrowed() = default;
  Borrowed(const Borrowed&) = delete;
  Borrowed& operator=(const Borrowed&) = delete;
  ~Borrowed() { Clear(); }

  // Each of `buffers` is one piece, or a list or tuple of pieces.
  std::vector<Buffer> ForWriting(nb::handle buffers);
  std::vector<ConstBuffer> ForReading(nb::handle buffers);

  void Clear();

 private:
  template <typename Pieces>
  std::vector<Pieces> BorrowAll(nb::handle buffers, bool writable);
  std::span<std::byte> Borrow(nb::handle piece, bool writable);
  std::span<std::byte> BorrowTensor(nb::handle piece, bool writable);

  // A view must not move once it is filled.
  std::deque<Py_buffer> views_;
  std::vector<nb::ndarray<nb::ro>> tensors_;
};

}  // namespace kvtarn::python
