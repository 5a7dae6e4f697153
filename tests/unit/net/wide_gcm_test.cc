// The cipher that TLS gets, against OpenSSL's own.
#include "net/wide_gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <optional>
#include <random>

namespace kvtarn::net {
namespace {

using Bytes = std::vector<uint8_t>;

struct Record {
  bool operator==(const Record&) const = default;

  Bytes key, nonce, header, text, tag;
};

Record RandomRecord(size_t size) {
  std::mt19937 random(size);
  Record record{Bytes(16), Bytes(12), Bytes(5), Bytes(size), Bytes(16)};
  for (Bytes* part : {&record.key, &record.nonce, &record.header, &record.text})
    std::ranges::generate(*part, std::ref(random));
  return record;
}

// In place, and with the calls that TLS makes.
std::optional<Record> Apply(const EVP_CIPHER* cipher, Record record, bool encrypts) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  auto& [key, nonce, header, text, tag] = record;
  int count = 0;
  const bool sound =
      EVP_CipherInit_ex(context, cipher, nullptr, key.data(), nullptr, encrypts) == 1 &&
      EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), encrypts) == 1 &&
      (encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, tag.data()) == 1) &&
      EVP_CipherUpdate(context, nullptr, &count, header.data(), static_cast<int>(header.size())) == 1 &&
      EVP_CipherUpdate(context, text.data(), &count, text.data(), static_cast<int>(text.size())) == 1 &&
      EVP_CipherFinal_ex(context, text.data() + count, &count) == 1 &&
      (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, tag.data()) == 1);
  return sound ? std::optional(record) : std::nullopt;
}

class WideGcm : public testing::Test {
 protected:
  void TearDown() override { EVP_CIPHER_free(cipher_); }

  EVP_CIPHER* cipher_ = EVP_CIPHER_fetch(LibraryWithWideGcm(), "id-aes128-GCM", kPreferWideGcm);
};

TEST_F(WideGcm, IsChosenWhereTheProcessorHasIt) {
  EXPECT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_)),
               LibraryWithWideGcm() != nullptr ? "kvtarn" : "default");
}

TEST_F(WideGcm, AgreesWithOpenSslBothWays) {
  for (size_t size = 1; size < 17'000; size += 1 + size / 50) {
    const Record plain = RandomRecord(size);
    const Record sealed = Apply(EVP_aes_128_gcm(), plain, true).value_or(Record());
    ASSERT_EQ(Apply(cipher_, plain, true), sealed) << size;
    ASSERT_EQ(Apply(cipher_, sealed, false).value_or(Record()).text, plain.text) << size;
  }
}

TEST_F(WideGcm, RefusesARecordWithAnyByteChanged) {
  const Record sealed = Apply(cipher_, RandomRecord(1000), true).value_or(Record());
  ASSERT_TRUE(Apply(cipher_, sealed, false));
  for (const auto part : {&Record::key, &Record::nonce, &Record::header, &Record::text, &Record::tag}) {
    for (size_t at = 0; at < (sealed.*part).size(); ++at) {
      Record changed = sealed;
      (changed.*part)[at] ^= 1;
      ASSERT_FALSE(Apply(cipher_, changed, false)) << at;
    }
  }
}

}  // namespace
}  // namespace kvtarn::net
