// Certificates for a pool on this machine.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

namespace kvtarn::launch {

// Fills a TLS folder (net/tls.h) with a new authority, and one certificate from it, for 127.0.0.1,
// localhost and `more_ips`, that serves and calls alike. The authority's own key is never written, so it
// signs nothing else.
absl::Status MakeCertificates(const std::string& dir, const std::vector<std::string>& more_ips);

}  // namespace kvtarn::launch
