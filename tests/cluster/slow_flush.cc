// Preloaded into a process, makes its drives slower than its processor, however busy that is.
#include <sys/syscall.h>
#include <unistd.h>

extern "C" int fdatasync(int fd) {
  usleep(50'000);
  return static_cast<int>(syscall(SYS_fdatasync, fd));
}
