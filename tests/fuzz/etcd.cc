// What etcd's gateway, or something else at its address, answers to a read or a swap.
#include "fuzz/parrot.h"
#include "fuzz/target.h"
#include "meta/control/gateway.h"
#include "meta/control/record.h"

namespace kvtarn::fuzz {

void Fuzz(std::string_view input) {
  static Parrot etcd;
  static meta::Gateway gateway({.urls = {"http://" + etcd.address()}});
  const std::string head = input.starts_with("HTTP") ? "" : "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n";
  etcd.Teach(head + std::string(input));
  for (const auto& value : {gateway.Read(5s), gateway.Swap("old", "new", 5s)}) {
    if (const auto record = value.ok() ? meta::ParseRecord(*value) : std::nullopt) meta::MapOf(*record);
  }
}

}  // namespace kvtarn::fuzz
