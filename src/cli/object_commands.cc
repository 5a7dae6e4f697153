// put, get and remove: the client, from a shell.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <cstring>
#include <future>

#include "base/files.h"
#include "base/status.h"
#include "cli/commands.h"
#include "cli/pool_flags.h"
#include "kvtarn/client.h"

namespace kvtarn::cli {
namespace {

struct ObjectFlags {
  PoolFlags pool;
  ClientOptions client = {.threads = 2};
  KeyFlags key;
  std::string file = "-";
};

absl::Status Put(Client& client, const ObjectFlags& flags) {
  const absl::StatusOr<std::string> data = flags.file == "-"
                                               ? ReadRest(fileno(stdin), "standard input", kMaxObjectBytes)
                                               : ReadFile(flags.file, kMaxObjectBytes);
  KVTARN_TRY(data.status());
  const PutResult result = client.Put(flags.key.bytes, std::as_bytes(std::span(*data)));
  absl::PrintF("%s\n", std::string(ToString(result)));
  switch (result) {
    case PutResult::kStored:
    case PutResult::kExists:
      break;
    case PutResult::kRefused:
      return absl::UnavailableError(
          "the pool is out of reach, has no room for this, or has too few nodes or racks up; "
          "see `kvtarn status`");
    case PutResult::kUnknown:
      return absl::UnavailableError("the outcome was lost; it is safe to try again");
  }
  return absl::OkStatus();
}

absl::Status WriteOut(const std::string& file, const std::vector<std::byte>& data) {
  std::FILE* out = file == "-" ? stdout : std::fopen(file.c_str(), "wb");
  if (out != nullptr && std::fwrite(data.data(), 1, data.size(), out) == data.size() &&
      std::fflush(out) == 0) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      absl::StrCat("cannot write ", file == "-" ? "the output" : file, ": ", strerror(errno)));
}

absl::Status Get(Client& client, const ObjectFlags& flags) {
  std::vector<std::byte> data;
  const auto allocate = [&data](size_t size) {
    data.resize(size);
    return std::span(data);
  };
  const auto done = std::make_shared<std::promise<StopReason>>();
  client.GetAsync(flags.key.bytes, allocate,
                  [done](const ReadResult& result) { done->set_value(result.stopped_by); });
  const StopReason reason = done->get_future().get();
  if (reason == StopReason::kNone) return WriteOut(flags.file, data);
  client.ThrowIfRejected();
  if (reason == StopReason::kMiss) return absl::NotFoundError("miss; `kvtarn explain` may say why");
  return absl::UnavailableError(absl::StrCat(std::string(ToString(reason)), "; see `kvtarn status`"));
}

absl::Status Remove(Client& client, const ObjectFlags& flags) {
  if (client.Remove(flags.key.bytes)) return absl::OkStatus();
  return absl::UnavailableError(
      "the pool did not confirm it in time, or it was refused as above; see `kvtarn status`");
}

ObjectFlags& RunWithClient(Command& command, absl::Status (*body)(Client&, const ObjectFlags&)) {
  auto& flags = command.Keep<ObjectFlags>();
  AddPoolFlags(command, flags.pool);
  command.Add("--timeout", flags.client.timeout, "Give up after this long");
  command.Run([&flags, body] {
    KVTARN_TRY(Resolve(flags.key));
    KVTARN_TRY(Resolve(flags.pool));
    flags.client.name_space = flags.key.name_space;
    flags.client.address = flags.pool.address;
    flags.client.token = flags.pool.token;
    flags.client.tls_dir = flags.pool.tls_dir;
    Client client(flags.client);
    return body(client, flags);
  });
  return flags;
}

}  // namespace

void AddObjectCommands(Command& kvtarn) {
  Command& put = kvtarn.Subcommand("put", "Store a file under a key");
  put.Footer(
      "Prints stored or exists, and exits 0; or refused or unknown, and exits 3. To change a key's bytes, "
      "remove it first.");
  ObjectFlags& put_flags = RunWithClient(put, Put);
  AddKey(put, put_flags.key);
  put.Add("FILE", put_flags.file, "1 byte to 256 MiB; - is standard input").Required();
  put.Add("--replicas", put_flags.client.replicas, "Whole copies of it; 0 is the pool's default", 0,
          kMaxReplicas);
  put.Add("--parities", put_flags.client.parities, "Pieces with so many parities; 0 is the pool's default", 0,
          kMaxParities);

  Command& get = kvtarn.Subcommand("get", "Write a key's bytes to standard output");
  get.Footer(
      "Exits 1 on a miss, and 3 if the pool could not say. It writes nothing that has not been verified.");
  ObjectFlags& get_flags = RunWithClient(get, Get);
  AddKey(get, get_flags.key);
  get.Add("--output", get_flags.file, "Write to this file instead").Shown("FILE");

  Command& remove = kvtarn.Subcommand("remove", "Remove one key");
  remove.Footer("The key stays removed, even if a node that holds it is absent meanwhile.");
  ObjectFlags& remove_flags = RunWithClient(remove, Remove);
  AddKey(remove, remove_flags.key);
}

}  // namespace kvtarn::cli
