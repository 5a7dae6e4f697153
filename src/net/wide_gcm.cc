#include "net/wide_gcm.h"

#if defined(__x86_64__)

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "base/memory_reserve.h"

namespace kvtarn::net {
namespace {

// It offers what TLS 1.3 needs, and refuses other lengths.
constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

// Only its table of functions is used, so all threads share it.
IMB_MGR* Functions() {
  static IMB_MGR* const kManager = [] {
    IMB_MGR* manager = WithMemory([] { return alloc_mb_mgr(0); });
    KVTARN_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    return manager;
  }();
  return kManager;
}

// A record takes a nonce, then its header in one piece, then its text.
struct Cipher {
  enum class Awaits { kNonce, kHeader, kText };

  gcm_key_data key{};
  gcm_context_data record{};
  std::array<uint8_t, kNonceBytes> nonce{};
  std::array<uint8_t, kTagBytes> tag{};
  Awaits awaits = Awaits::kNonce;
  bool encrypts = false;
  bool has_key = false;
  bool has_tag = false;
};

Cipher* New(void*) { return new Cipher; }

void Free(Cipher* cipher) {
  OPENSSL_cleanse(cipher, sizeof *cipher);
  delete cipher;
}

int Describe(OSSL_PARAM* params) {
  constexpr std::array<std::pair<const char*, size_t>, 7> kFacts{
      {{OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1},
       {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
       {OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
       {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes}}};
  for (const auto& [name, value] : kFacts) {
    OSSL_PARAM* asked = OSSL_PARAM_locate(params, name);
    if (asked != nullptr && OSSL_PARAM_set_size_t(asked, value) != 1) return 0;
  }
  return 1;
}

int Get(Cipher* cipher, OSSL_PARAM* params) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(params, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return Describe(params);
  return cipher->has_tag && OSSL_PARAM_set_octet_string(tag, cipher->tag.data(), kTagBytes) == 1;
}

int Set(Cipher* cipher, const OSSL_PARAM* params) {
  if (const OSSL_PARAM* length = OSSL_PARAM_locate_const(params, OSSL_CIPHER_PARAM_IVLEN)) {
    if (size_t bytes = 0; OSSL_PARAM_get_size_t(length, &bytes) != 1 || bytes != kNonceBytes) return 0;
  }
  if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(params, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (cipher->encrypts || tag->data == nullptr || tag->data_size != kTagBytes) return 0;
    std::memcpy(cipher->tag.data(), tag->data, kTagBytes);
    cipher->has_tag = true;
  }
  return 1;
}

template <bool kEncrypts>
int Begin(Cipher* cipher, const uint8_t* key, size_t key_bytes, const uint8_t* nonce, size_t nonce_bytes,
          const OSSL_PARAM* params) {
  if ((key != nullptr && key_bytes != kKeyBytes) || (nonce != nullptr && nonce_bytes != kNonceBytes))
    return 0;
  if (key != nullptr) IMB_AES128_GCM_PRE(Functions(), key, &cipher->key);
  if (nonce != nullptr) std::memcpy(cipher->nonce.data(), nonce, kNonceBytes);
  cipher->awaits = nonce != nullptr ? Cipher::Awaits::kHeader : Cipher::Awaits::kNonce;
  cipher->encrypts = kEncrypts;
  cipher->has_key |= key != nullptr;
  cipher->has_tag = false;
  return Set(cipher, params);
}

// Without `out`, the bytes are the header.
int Update(Cipher* cipher, uint8_t* out, size_t* out_bytes, size_t room, const uint8_t* in, size_t bytes) {
  const Cipher::Awaits given = out == nullptr ? Cipher::Awaits::kHeader : Cipher::Awaits::kText;
  if (!cipher->has_key || cipher->awaits != given || room < bytes) return 0;
  if (out == nullptr) {
    IMB_AES128_GCM_INIT(Functions(), &cipher->key, &cipher->record, cipher->nonce.data(), in, bytes);
  } else if (cipher->encrypts) {
    IMB_AES128_GCM_ENC_UPDATE(Functions(), &cipher->key, &cipher->record, out, in, bytes);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(Functions(), &cipher->key, &cipher->record, out, in, bytes);
  }
  cipher->awaits = Cipher::Awaits::kText;
  *out_bytes = bytes;
  return 1;
}

int Finish(Cipher* cipher, uint8_t*, size_t* out_bytes, size_t) {
  *out_bytes = 0;
  if (std::exchange(cipher->awaits, Cipher::Awaits::kNonce) != Cipher::Awaits::kText) return 0;
  if (cipher->encrypts) {
    IMB_AES128_GCM_ENC_FINALIZE(Functions(), &cipher->key, &cipher->record, cipher->tag.data(), kTagBytes);
    cipher->has_tag = true;
    return 1;
  }
  std::array<uint8_t, kTagBytes> right{};
  IMB_AES128_GCM_DEC_FINALIZE(Functions(), &cipher->key, &cipher->record, right.data(), kTagBytes);
  return cipher->has_tag && CRYPTO_memcmp(right.data(), cipher->tag.data(), kTagBytes) == 0;
}

template <typename Function>
OSSL_DISPATCH Entry(int number, Function* function) {
  return {number, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* Query(void*, int operation, int* no_cache) {
  static const std::array kCipher{Entry(OSSL_FUNC_CIPHER_NEWCTX, New),
                                  Entry(OSSL_FUNC_CIPHER_FREECTX, Free),
                                  Entry(OSSL_FUNC_CIPHER_GET_PARAMS, Describe),
                                  Entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, Get),
                                  Entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, Set),
                                  Entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, Begin<true>),
                                  Entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, Begin<false>),
                                  Entry(OSSL_FUNC_CIPHER_UPDATE, Update),
                                  Entry(OSSL_FUNC_CIPHER_FINAL, Finish),
                                  OSSL_DISPATCH{}};
  static const std::array<OSSL_ALGORITHM, 2> kCiphers{
      {{"AES-128-GCM:id-aes128-GCM", "provider=kvtarn", kCipher.data()}}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? kCiphers.data() : nullptr;
}

int StartProvider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** out, void**) {
  static const std::array kProvider{Entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, Query), OSSL_DISPATCH{}};
  *out = kProvider.data();
  return 1;
}

OSSL_LIB_CTX* MakeLibrary() {
  constexpr uint64_t kWide = IMB_FEATURE_AVX512_SKX | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ;
  // The library asks only the processor, and not whether the kernel has turned those registers on.
  if (!__builtin_cpu_supports("avx512f")) return nullptr;
  if ((Functions()->features & kWide) != kWide || EVP_default_properties_is_fips_enabled(nullptr) == 1)
    return nullptr;
  OSSL_LIB_CTX* library = WithMemory(OSSL_LIB_CTX_new);
  KVTARN_CHECK(library != nullptr);
  KVTARN_CHECK(WithMemory([&] { return OSSL_PROVIDER_add_builtin(library, "kvtarn", StartProvider); }));
  for (const char* name : {"default", "kvtarn"})
    KVTARN_CHECK(WithMemory([&] { return OSSL_PROVIDER_load(library, name); }));
  return library;
}

}  // namespace

OSSL_LIB_CTX* LibraryWithWideGcm() {
  static OSSL_LIB_CTX* const kLibrary = MakeLibrary();
  return kLibrary;
}

}  // namespace kvtarn::net

#else

OSSL_LIB_CTX* kvtarn::net::LibraryWithWideGcm() { return nullptr; }

#endif
