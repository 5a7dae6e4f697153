#include "launch/pool_file.h"

#include <absl/strings/str_cat.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/names.h"
#include "base/status.h"
#include "launch/ports.h"

namespace kvtarn::launch {

using Json = nlohmann::ordered_json;

NLOHMANN_JSON_SERIALIZE_ENUM(Role, {{Role::kEtcd, "etcd"}, {Role::kMeta, "meta"}, {Role::kNode, "node"}})

namespace {

// Throws for any other number. A plain conversion would accept 1e30, with undefined behaviour.
uint64_t Natural(const Json& json) { return json.get_ref<const Json::number_unsigned_t&>(); }

void FromJson(const Json& json, PoolFile& pool) {
  const Json& spec = json.at("settings");
  pool.spec.memory_bytes = Natural(spec.at("memory"));
  pool.spec.ssd_bytes = Natural(spec.at("ssd"));
  pool.spec.replicas = static_cast<int>(Natural(spec.at("replicas")));
  if (spec.contains("parities")) {
    pool.spec.shape = {static_cast<uint32_t>(Natural(spec.at("parities"))),
                       static_cast<uint32_t>(Natural(spec.at("data_pieces")))};
  }
  spec.at("meta_flags").get_to(pool.spec.meta_flags);
  spec.at("node_flags").get_to(pool.spec.node_flags);
  pool.spec.tls = spec.value("tls", false);
  json.at("was_ever_ready").get_to(pool.was_ever_ready);
  pool.spec.meta = pool.spec.nodes = 0;
  pool.saved_in = pool.dir;
  for (const Json& entry : json.at("processes")) {
    const Process& process = pool.processes.emplace_back(Process{
        .name = entry.at("name"),
        .role = entry.at("role"),
        .id = {.pid = static_cast<pid_t>(Natural(entry.at("pid"))), .birth = entry.at("birth")},
        .listen = entry.at("listen"),
        .http = entry.at("http"),
        .peer = entry.value("peer", ""),
        .dir = absl::StrCat(pool.dir, "/", entry.at("name").get<std::string>()),
        .tls_dir = entry.value("demands_certificates", false) ? pool.tls_dir() : "",
    });
    pool.saved_in = std::filesystem::path(entry.value("dir", process.dir)).parent_path();
    pool.spec.meta += process.role == Role::kMeta;
    pool.spec.nodes += process.role == Role::kNode;
  }
  // Release 0.2.0 did not say, but gave etcd certificates only for a token or for TLS. In doubt, it had one.
  const auto certified = [](const Process& process) { return !process.tls_dir.empty(); };
  pool.has_token = spec.value("token", std::ranges::any_of(pool.processes, certified));
  pool.wrote_token = spec.value("wrote_token", false);
  pool.secrets_stamps = spec.value("secrets_stamps", std::vector<std::string>());
}

Json ToJson(const PoolFile& pool) {
  Json json = {{"address", pool.address()}, {"processes", Json::array()}};
  for (const Process& process : pool.processes) {
    Json entry = {{"name", process.name},     {"role", process.role}, {"pid", process.id.pid},
                  {"listen", process.listen}, {"http", process.http}, {"dir", process.dir},
                  {"birth", process.id.birth}};
    if (!process.peer.empty()) entry["peer"] = process.peer;
    if (!process.tls_dir.empty()) entry["demands_certificates"] = true;
    json["processes"].push_back(entry);
  }
  json["was_ever_ready"] = pool.was_ever_ready;
  json["settings"] = {{"memory", pool.spec.memory_bytes},
                      {"ssd", pool.spec.ssd_bytes},
                      {"replicas", pool.spec.replicas},
                      {"parities", pool.spec.shape.parities},
                      {"data_pieces", pool.spec.shape.most_data_pieces},
                      {"tls", pool.spec.tls},
                      {"meta_flags", pool.spec.meta_flags},
                      {"node_flags", pool.spec.node_flags},
                      {"token", pool.has_token},
                      {"wrote_token", pool.wrote_token},
                      {"secrets_stamps", pool.secrets_stamps}};
  return json;
}

// Whether only this user, or root, can have made it or can change it. A link is judged, and so is its target.
bool IsOurs(const std::string& path) {
  for (const auto look : {lstat, stat}) {
    struct stat found {};
    if (look(path.c_str(), &found) != 0) continue;  // Whoever opens it will say so.
    if (found.st_uid != geteuid() && found.st_uid != 0) return false;
    const mode_t others = found.st_gid == getegid() ? S_IWOTH : S_IWOTH | S_IWGRP;
    if (!S_ISLNK(found.st_mode) && (found.st_mode & others) != 0) return false;
  }
  return true;
}

absl::StatusOr<PoolFile> ReadPoolFile(const std::string& dir) {
  KVTARN_TRY(CheckOwner(dir));
  const std::string path = dir + "/pool.json";
  const absl::StatusOr<std::string> text = ReadFile(path);
  if (!text.ok()) {
    return absl::InvalidArgumentError(
        absl::StrCat(text.status().message(), "; start a pool there with: kvtarn up --dir ", dir));
  }
  PoolFile pool = {.dir = std::filesystem::canonical(dir)};
  try {
    FromJson(Json::parse(*text), pool);
  } catch (const Json::exception& error) {
    return absl::InvalidArgumentError(absl::StrCat(path, " is not what `kvtarn up` wrote: ", error.what()));
  }
  if (!std::ranges::all_of(pool.processes, IsServerName, &Process::name))
    return absl::InvalidArgumentError(path + " is not what `kvtarn up` wrote: a process has an odd name");
  pool.spec.token = ReadFile(pool.token_file()).value_or("");
  pool.has_token |= !pool.spec.token.empty();
  return pool;
}

// A copy has the original's process ids and ports, so every command would act on the original.
absl::Status CheckNoCopyOfRunningPool(const PoolFile& pool) {
  std::error_code gone;
  if (std::filesystem::equivalent(pool.saved_in, pool.dir, gone) || gone) return absl::OkStatus();
  const absl::StatusOr<PoolFile> original = ReadPoolFile(pool.saved_in);
  const auto runs_for_both = [&](const Process& process) {
    return IsRunning(process.id) && std::ranges::count(pool.processes, process.listen, &Process::listen) > 0;
  };
  if (!original.ok() || std::ranges::none_of(original->processes, runs_for_both)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat(pool.dir, " is a copy of ", pool.saved_in,
                   ", whose pool is running on the same ports; name that folder, or stop that pool first"));
}

}  // namespace

std::string PoolFile::address() const {
  std::string list;
  for (const Process& process : processes) {
    if (process.role == Role::kMeta) absl::StrAppend(&list, list.empty() ? "" : ",", process.listen);
  }
  return list;
}

Process* PoolFile::Find(const std::string& name) {
  const auto found = std::ranges::find(processes, name, &Process::name);
  return found == processes.end() ? nullptr : &*found;
}

absl::Status CheckOwner(const std::string& dir) {
  const std::string folder = dir.substr(0, std::max<size_t>(dir.find_last_not_of('/') + 1, 1));
  for (const std::string& path : {folder, folder + "/pool.json"}) {
    if (IsOurs(path)) continue;
    return absl::InvalidArgumentError(
        path + " belongs to another user, or others may write to it; choose a folder that is yours alone");
  }
  return absl::OkStatus();
}

absl::Status CheckToken(const PoolFile& pool) {
  if (!pool.has_token || !pool.identity().Tokens().empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("this pool was made with a token, and ", pool.token_file(),
                   " has none; put it back, or write a new one there. If release 0.2.0 made the pool with "
                   "TLS alone, set \"token\": false in the settings of its pool.json"));
}

absl::Status CheckNoOtherPoolInItsPlace(const PoolFile& pool) {
  if (std::ranges::any_of(pool.processes, IsRunning, &Process::id)) return absl::OkStatus();
  for (const Process& process : pool.processes) {
    if (!IsListening(process.listen)) continue;
    return absl::InvalidArgumentError(
        absl::StrCat("the pool in ", pool.dir, " is stopped, and something else listens on ", process.listen,
                     ", perhaps a copy of it; name that pool's folder, or give its --address"));
  }
  return absl::OkStatus();
}

absl::StatusOr<PoolFile> LoadPoolFile(const std::string& dir) {
  absl::StatusOr<PoolFile> pool = ReadPoolFile(dir);
  if (pool.ok()) KVTARN_TRY(CheckNoCopyOfRunningPool(*pool));
  return pool;
}

absl::Status SavePoolFile(const PoolFile& pool) {
  // A folder's name need not be UTF-8. Loading uses it only to tell a copy, so it may be mended.
  const std::string text = ToJson(pool).dump(2, ' ', false, Json::error_handler_t::replace);
  return ReplaceFile(pool.dir + "/pool.json", text + "\n");
}

}  // namespace kvtarn::launch
