#include "launch/pool_file.h"

#include <absl/strings/str_cat.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/files.h"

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
  spec.at("meta_flags").get_to(pool.spec.meta_flags);
  spec.at("node_flags").get_to(pool.spec.node_flags);
  pool.spec.tls = spec.value("tls", false);
  json.at("was_ever_ready").get_to(pool.was_ever_ready);
  pool.spec.meta = pool.spec.nodes = 0;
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
    pool.spec.meta += process.role == Role::kMeta;
    pool.spec.nodes += process.role == Role::kNode;
  }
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
  json["settings"] = {{"memory", pool.spec.memory_bytes},   {"ssd", pool.spec.ssd_bytes},
                      {"replicas", pool.spec.replicas},     {"tls", pool.spec.tls},
                      {"meta_flags", pool.spec.meta_flags}, {"node_flags", pool.spec.node_flags}};
  return json;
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

absl::StatusOr<PoolFile> LoadPoolFile(const std::string& dir) {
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
  pool.spec.token = ReadFile(pool.token_file()).value_or("");
  return pool;
}

absl::Status SavePoolFile(const PoolFile& pool) {
  // A folder's name need not be UTF-8. Loading takes none from the file, so nothing is lost by mending it.
  const std::string text = ToJson(pool).dump(2, ' ', false, Json::error_handler_t::replace);
  return ReplaceFile(pool.dir + "/pool.json", text + "\n");
}

}  // namespace kvtarn::launch
