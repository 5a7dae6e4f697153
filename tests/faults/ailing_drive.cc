// Preloaded into a node, harms its drives for as long as a file exists whose name is $AILMENTS and then
// ".lag", ".fill" or ".fail".
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

bool Suffers(const char* ailment) {
  return access((std::string(std::getenv("AILMENTS")) + ailment).c_str(), F_OK) == 0;
}

bool HoldsPayload(int fd) {
  std::error_code ignored;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), ignored);
  return path.filename().string().starts_with("segment-");
}

}  // namespace

extern "C" int fdatasync(int fd) {
  while (Suffers(".lag")) usleep(10'000);
  const int error = Suffers(".fail") ? EIO : Suffers(".fill") ? ENOSPC : 0;
  if (error == 0 || !HoldsPayload(fd)) return static_cast<int>(syscall(SYS_fdatasync, fd));
  errno = error;
  return -1;
}
