#include "base/memory_reserve.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <exception>
#include <functional>
#include <new>
#include <thread>
#include <utility>

#include "base/time.h"

namespace kvtarn {
namespace {

// Enough for malloc to grow its heap once, and little for another thread to take.
constexpr size_t kPieceBytes = 256 << 10;
// 64 MiB: the answers for as many keys as a client takes at a time.
constexpr size_t kPieces = 256;
constexpr size_t kLeastPieces = 8;
constexpr Duration kRetryPause = 2ms;

void* Map(size_t bytes) {
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return start == MAP_FAILED ? nullptr : start;
}

// Any allocator can use a mapping's room. But what a process has freed may be malloc's alone to give.
struct Slot {
  std::atomic<void*> mapped = nullptr;
  std::atomic<void*> allocated = nullptr;

  bool empty() const { return mapped == nullptr && allocated == nullptr; }

  bool Fill() {
    void* none = nullptr;
    if (void* piece = Map(kPieceBytes)) {
      if (!mapped.compare_exchange_strong(none, piece)) munmap(piece, kPieceBytes);
      return true;
    }
    void* piece = std::malloc(kPieceBytes);
    if (piece == nullptr) return false;
    if (!allocated.compare_exchange_strong(none, piece)) std::free(piece);
    return true;
  }

  bool Release() {
    if (void* piece = mapped.exchange(nullptr)) return munmap(piece, kPieceBytes) == 0;
    void* piece = allocated.exchange(nullptr);
    if (piece == nullptr) return false;
    std::free(piece);
    return true;
  }
};

// No lock guards these, so a forked child can use them.
std::array<Slot, kPieces> reserve;
std::atomic<bool> full = false;
std::atomic<uint64_t> shortages = 0;
std::atomic<bool> installed = false;
std::atomic<std::new_handler> earlier_handler = nullptr;
// Not thread_local variables, since reading one of those may allocate.
pthread_key_t policy_key;
pthread_key_t prepared_key;

[[gnu::constructor(101)]] void MakeKeys() {
  pthread_key_create(&policy_key, nullptr);
  pthread_key_create(&prepared_key, nullptr);
}

bool FillUpTo(size_t pieces) {
  return std::all_of(reserve.begin(), reserve.begin() + pieces,
                     [](Slot& slot) { return !slot.empty() || slot.Fill(); });
}

bool HasRoomFor(size_t bytes) {
  if (void* room = Map(bytes)) return munmap(room, bytes) == 0;
  void* volatile room = std::malloc(bytes);
  const bool found = room != nullptr;
  std::free(room);
  return found;
}

OnNoMemory::Policy PolicyOfThread() {
  return static_cast<OnNoMemory::Policy>(reinterpret_cast<uintptr_t>(pthread_getspecific(policy_key)));
}

bool Draw() {
  ++shortages;
  const bool drawn = std::any_of(reserve.rbegin(), reserve.rend(), std::mem_fn(&Slot::Release));
  full = false;
  return drawn;
}

void DrawOrWait() {
  if (!Draw()) std::this_thread::sleep_for(kRetryPause);
}

void SetPolicyOfThread(OnNoMemory::Policy policy) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the value is a number.
  while (pthread_setspecific(policy_key, reinterpret_cast<void*>(policy)) == ENOMEM) DrawOrWait();
}

// The program's own handler comes first, since it may have a cache to give up.
void Handler() {
  const OnNoMemory::Policy policy = PolicyOfThread();
  if (const std::new_handler earlier = earlier_handler) {
    // It may name its successor, or none, when it has no more to give.
    const absl::Cleanup stay = [] {
      if (const std::new_handler next = std::set_new_handler(Handler); next != Handler)
        earlier_handler = next;
    };
    try {
      return earlier();
    } catch (const std::bad_alloc&) {
      if (policy == OnNoMemory::kThrow) throw;
    }
  }
  if (policy == OnNoMemory::kDrawOrWait) return DrawOrWait();
  if (policy == OnNoMemory::kThrow || !Draw()) throw std::bad_alloc();
}

}  // namespace

void BeginMemoryReserve() {
  if (!installed.exchange(true)) earlier_handler = std::set_new_handler(Handler);
  if (!FillUpTo(kLeastPieces)) throw std::bad_alloc();
}

void FillMemoryReserve() {
  const uint64_t shortages_before = shortages;
  const auto held = static_cast<size_t>(std::ranges::count_if(reserve, std::not_fn(&Slot::empty)));
  // It takes no more than it leaves to the process.
  size_t pieces = kPieces;
  while (pieces > std::max(held, kLeastPieces) && !HasRoomFor((2 * pieces - held) * kPieceBytes)) pieces /= 2;
  full = FillUpTo(pieces) && pieces == kPieces;
  if (shortages != shortages_before) full = false;
}

bool MemoryReserveIsFull() { return full; }
uint64_t MemoryShortages() { return shortages; }

OnNoMemory::OnNoMemory(Policy policy) : before_(PolicyOfThread()) { SetPolicyOfThread(policy); }
OnNoMemory::~OnNoMemory() { SetPolicyOfThread(before_); }

void MakeRoomForThreadLocals() {
  constexpr size_t kRoomBytes = 64 << 10;
  void* volatile room = ::operator new(kRoomBytes);
  ::operator delete(room);
}

void PrepareThreadLocals(OnNoMemory::Policy policy) {
  if (pthread_getspecific(prepared_key) != nullptr) return;
  const OnNoMemory meanwhile(policy);
  MakeRoomForThreadLocals();
  thread_local int exceptions = 0;
  exceptions = std::uncaught_exceptions();
  pthread_setspecific(prepared_key, &exceptions);
}

void HandleNoMemory() {
  const std::new_handler handler = std::get_new_handler();
  if (handler == nullptr) throw std::bad_alloc();
  handler();
}

}  // namespace kvtarn
