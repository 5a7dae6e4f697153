#include "launch/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <filesystem>
#include <memory>
#include <vector>

#include "base/check.h"
#include "base/files.h"
#include "base/random.h"
#include "base/status.h"
#include "net/tls.h"

namespace kvtarn::launch {
namespace {

constexpr int kValidDays = 3650;

struct Holder {
  std::shared_ptr<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  std::shared_ptr<X509> certificate{X509_new(), X509_free};
};

using Extensions = std::vector<std::pair<int, const char*>>;

void Certify(const Holder& holder, const char* name, const Extensions& extensions, const Holder& issuer) {
  X509* certificate = holder.certificate.get();
  KVTARN_CHECK(holder.key != nullptr && certificate != nullptr);
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), FreshSeed());
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));
  X509_set_pubkey(certificate, holder.key.get());

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, id, value);
    KVTARN_CHECK(extension != nullptr && X509_add_ext(certificate, extension, -1) == 1);
    X509_EXTENSION_free(extension);
  }
  KVTARN_CHECK(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
}

template <typename Writer>
absl::Status SavePem(const std::string& path, unsigned mode, Writer write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> memory(BIO_new(BIO_s_mem()), BIO_free);
  KVTARN_CHECK(memory != nullptr && write(memory.get()) == 1);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &text);
  return ReplaceFile(path, {text, size}, mode);
}

absl::Status SaveCertificate(const std::string& path, const Holder& holder) {
  return SavePem(path, 0644, [&](BIO* out) { return PEM_write_bio_X509(out, holder.certificate.get()); });
}

}  // namespace

absl::Status MakeCertificates(const std::string& dir, const std::vector<std::string>& more_ips) {
  std::string names = "IP:127.0.0.1,DNS:localhost";
  for (const std::string& ip : more_ips) names += ",IP:" + ip;
  const Holder authority;
  Certify(authority, "kvtarn local authority",
          {{NID_basic_constraints, "critical,CA:TRUE"},
           {NID_key_usage, "critical,keyCertSign"},
           {NID_subject_key_identifier, "hash"}},
          authority);
  const Holder pool;
  Certify(pool, "kvtarn local pool",
          {{NID_basic_constraints, "critical,CA:FALSE"},
           {NID_key_usage, "critical,digitalSignature"},
           {NID_ext_key_usage, "serverAuth,clientAuth"},
           {NID_authority_key_identifier, "keyid"},
           {NID_subject_alt_name, names.c_str()}},
          authority);

  std::error_code ignored;  // Writing reports it.
  std::filesystem::create_directories(dir, ignored);
  KVTARN_TRY(SaveCertificate(dir + net::kAuthorityFile, authority));
  KVTARN_TRY(SaveCertificate(dir + net::kCertificateFile, pool));
  return SavePem(dir + net::kKeyFile, 0600, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, pool.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace kvtarn::launch
