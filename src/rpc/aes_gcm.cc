#include "rpc/aes_gcm.h"

#ifdef __x86_64__
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#endif
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <optional>

#include "base/assertion.h"
#include "rpc/fork_lock.h"

namespace ridge {
namespace {

uint8_t* to_octets(char* bytes) { return reinterpret_cast<uint8_t*>(bytes); }
const uint8_t* to_octets(std::string_view bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const CipherKey& key) {
    const std::shared_lock fork_lock = block_fork();
    const int result = EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr);
    RIDGE_ASSERT(result == 1, "OpenSSL cannot set up AES-128-GCM");
  }

  void encrypt_message(const Nonce& nonce, std::string_view associated_data,
                       std::span<char> message) override {
    const std::string_view text(message.data(), message.size() - kTagSize);
    const bool is_encrypted =
        process_text(true, nonce, associated_data, text, message.data()) && finish_message() &&
        EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, &message[text.size()]) == 1;
    RIDGE_ASSERT(is_encrypted, "OpenSSL cannot compute AES-128-GCM");
  }

  bool decrypt_message(const Nonce& nonce, std::string_view associated_data, std::string_view message,
                       char* output) override {
    const std::string_view text = message.substr(0, message.size() - kTagSize);
    return process_text(false, nonce, associated_data, text, output) &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize,
                               const_cast<char*>(&message[text.size()])) == 1 &&
           finish_message();
  }

 private:
  bool process_text(bool is_encryption, const Nonce& nonce, std::string_view associated_data,
                    std::string_view text, char* output) {
    const auto add_input = [&](uint8_t* destination, std::string_view input) {
      int length = 0;
      return EVP_CipherUpdate(context_.get(), destination, &length, to_octets(input),
                              static_cast<int>(input.size())) == 1;
    };
    return EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(),
                             is_encryption ? 1 : 0) == 1 &&
           add_input(nullptr, associated_data) && add_input(to_octets(output), text);
  }

  bool finish_message() {
    std::array<uint8_t, kTagSize> unused_output{};
    int length = 0;
    return EVP_CipherFinal_ex(context_.get(), unused_output.data(), &length) == 1;
  }

  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                                 EVP_CIPHER_CTX_free};
};

#ifdef __x86_64__

struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

// The manager only selects the functions, and has 200 KB, so it is not kept.
std::optional<GcmFunctions> select_functions() {
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  if (architecture < IMB_ARCH_SSE) return std::nullopt;
  return GcmFunctions{manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
}

const std::optional<GcmFunctions>& get_functions() {
  const std::shared_lock fork_lock = block_fork();  // A child would wait forever for the initialization.
  static const std::optional<GcmFunctions> functions = select_functions();
  return functions;
}

class MultiBufferAesGcm final : public AesGcm {
 public:
  MultiBufferAesGcm(const GcmFunctions& functions, const CipherKey& key) : functions_(functions) {
    functions_.expand_key(key.data(), &key_);
  }
  MultiBufferAesGcm(const MultiBufferAesGcm&) = delete;
  ~MultiBufferAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void encrypt_message(const Nonce& nonce, std::string_view associated_data,
                       std::span<char> message) override {
    const size_t size = message.size() - kTagSize;
    uint8_t* const text = to_octets(message.data());
    gcm_context_data context{};
    functions_.encrypt(&key_, &context, text, text, size, nonce.data(), to_octets(associated_data),
                       associated_data.size(), text + size, kTagSize);
  }

  bool decrypt_message(const Nonce& nonce, std::string_view associated_data, std::string_view message,
                       char* output) override {
    const size_t size = message.size() - kTagSize;
    gcm_context_data context{};
    std::array<uint8_t, kTagSize> tag{};
    functions_.decrypt(&key_, &context, to_octets(output), to_octets(message), size, nonce.data(),
                       to_octets(associated_data), associated_data.size(), tag.data(), kTagSize);
    return CRYPTO_memcmp(tag.data(), &message[size], kTagSize) == 0;
  }

 private:
  const GcmFunctions functions_;
  alignas(64) gcm_key_data key_{};
};

#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create(const CipherKey& key) {
#ifdef __x86_64__
  if (const auto& functions = get_functions()) return std::make_unique<MultiBufferAesGcm>(*functions, key);
#endif
  return create_with_openssl(key);
}

std::unique_ptr<AesGcm> AesGcm::create_with_openssl(const CipherKey& key) {
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace ridge
