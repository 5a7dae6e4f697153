#include "base/openssl_use.h"

#include <openssl/crypto.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>

#if _GLIBCXX_TSAN
#include <sanitizer/tsan_interface.h>
#endif

namespace kvtarn {
namespace {

// By default it lets a reader pass a writer that waits, which is what allows nesting.
pthread_rwlock_t uses = PTHREAD_RWLOCK_INITIALIZER;
std::atomic<bool> ended = false;

// The child's thread has a new id, so it cannot unlock what it locked in the parent.
void OpenInChild() {
#if _GLIBCXX_TSAN
  // ThreadSanitizer does not know that a lock which is made anew is open.
  __tsan_mutex_pre_unlock(&uses, 0);
  __tsan_mutex_post_unlock(&uses, 0);
#endif
  pthread_rwlock_init(&uses, nullptr);
}

[[gnu::constructor]] void Prepare() {
  // It would otherwise free its state at exit, before a client that is kept in a global has stopped its
  // threads.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  // That comes too late if the program has used it already. Then no thread may go on to use what is freed.
  OPENSSL_atexit([] {
    pthread_rwlock_wrlock(&uses);
    ended = true;
  });
  pthread_atfork([] { pthread_rwlock_wrlock(&uses); }, [] { pthread_rwlock_unlock(&uses); }, OpenInChild);
}

}  // namespace

bool OpenSslHasEnded() { return ended; }

OpenSslUse::OpenSslUse() { pthread_rwlock_rdlock(&uses); }
OpenSslUse::~OpenSslUse() { pthread_rwlock_unlock(&uses); }

bool OpenSslUse::UnlessExiting(bool succeeded) const {
  if (succeeded || ended || OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1) return succeeded;
  pthread_rwlock_unlock(&uses);
  while (true) pause();
}

}  // namespace kvtarn
