// AES-128-GCM on the processor's widest registers, for OpenSSL's TLS to use.
//
// OpenSSL 3.0 takes one block at a time, and spends over four times as long on a byte (journal/loops.md). So
// the cipher alone comes from Intel's Multi-Buffer library, as a provider. Keys, nonces and records remain
// OpenSSL's.
#pragma once

#include <openssl/types.h>

namespace kvtarn::net {

inline constexpr char kPreferWideGcm[] = "?provider=kvtarn";

// A library context that has the provider, so that the application's own OpenSSL never sees it. Null, which
// is OpenSSL's default context, if the processor has no such registers or OpenSSL is held to FIPS. Call it
// during an OpenSslUse.
OSSL_LIB_CTX* LibraryWithWideGcm();

}  // namespace kvtarn::net
