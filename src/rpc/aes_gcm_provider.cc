#include "rpc/aes_gcm_provider.h"

#ifdef __x86_64__

#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "base/assertion.h"

// The callbacks are those of provider-cipher(7). They return 1 for success.

namespace ridge {
namespace {

constexpr size_t kKeySize = 16;
constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = 16;

struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t start_record;
  aes_gcm_enc_dec_update_t encrypt;
  aes_gcm_enc_dec_update_t decrypt;
  aes_gcm_enc_dec_finalize_t finish_encryption;
  aes_gcm_enc_dec_finalize_t finish_decryption;
};

// The manager only selects the functions, and has 200 KB, so it is not kept.
std::optional<GcmFunctions> select_functions() {
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  if (architecture < IMB_ARCH_SSE) return std::nullopt;
  return GcmFunctions{manager->gcm128_pre,        manager->gcm128_init,         manager->gcm128_enc_update,
                      manager->gcm128_dec_update, manager->gcm128_enc_finalize, manager->gcm128_dec_finalize};
}

const std::optional<GcmFunctions>& get_functions() {
  static const std::optional<GcmFunctions> functions = select_functions();
  return functions;
}

enum class NextInput : uint8_t { kNonce, kAssociatedData, kText };

struct Cipher {
  alignas(64) gcm_key_data key;
  gcm_context_data record;
  std::array<uint8_t, kNonceSize> nonce;
  std::optional<std::array<uint8_t, kTagSize>> tag;
  NextInput next_input = NextInput::kNonce;
  bool has_key = false;
  bool is_encrypting = false;
};

void* create_cipher(void* /*provider*/) { return new Cipher; }

void destroy_cipher(void* cipher) {
  OPENSSL_cleanse(cipher, sizeof(Cipher));
  delete static_cast<Cipher*>(cipher);
}

int get_algorithm_parameters(OSSL_PARAM* parameter) {
  constexpr auto kValues =
      std::to_array<std::pair<std::string_view, size_t>>({{OSSL_CIPHER_PARAM_IVLEN, kNonceSize},
                                                          {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
                                                          {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagSize},
                                                          {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                                          {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                                          {OSSL_CIPHER_PARAM_AEAD, 1},
                                                          {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}});
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    for (const std::string_view key = parameter->key; const auto& [name, value] : kValues) {
      if (key == name && OSSL_PARAM_set_size_t(parameter, value) != 1) return 0;
    }
  }
  return 1;
}

int get_cipher_parameters(void* context, OSSL_PARAM* parameters) {
  const Cipher& cipher = *static_cast<Cipher*>(context);
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag != nullptr && (!cipher.tag || OSSL_PARAM_set_octet_string(tag, cipher.tag->data(), kTagSize) != 1))
    return 0;
  return get_algorithm_parameters(parameters);
}

int set_cipher_parameters(void* context, const OSSL_PARAM* parameter) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view key = parameter->key;
    if (key == OSSL_CIPHER_PARAM_AEAD_TAG && parameter->data != nullptr && parameter->data_size == kTagSize) {
      std::copy_n(static_cast<const uint8_t*>(parameter->data), kTagSize, cipher.tag.emplace().data());
    } else if (size_t size = 0; key != OSSL_CIPHER_PARAM_IVLEN ||
                                OSSL_PARAM_get_size_t(parameter, &size) != 1 || size != kNonceSize) {
      return 0;
    }
  }
  return 1;
}

template <bool IsEncrypting>
int initialize_cipher(void* context, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                      size_t nonce_size, const OSSL_PARAM* parameters) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  if ((key != nullptr && key_size != kKeySize) || (nonce != nullptr && nonce_size != kNonceSize)) return 0;
  cipher.is_encrypting = IsEncrypting;
  cipher.has_key |= key != nullptr;
  cipher.next_input = nonce != nullptr ? NextInput::kAssociatedData : NextInput::kNonce;
  cipher.tag.reset();
  if (key != nullptr) get_functions()->expand_key(key, &cipher.key);
  if (nonce != nullptr) std::copy_n(nonce, kNonceSize, cipher.nonce.data());
  return set_cipher_parameters(context, parameters);
}

// Without `output`, `input` is the associated data.
int process_input(void* context, uint8_t* output, size_t* output_size, size_t output_capacity,
                  const uint8_t* input, size_t input_size) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  const GcmFunctions& functions = *get_functions();
  if (output == nullptr) {
    if (!cipher.has_key || cipher.next_input != NextInput::kAssociatedData) return 0;
    functions.start_record(&cipher.key, &cipher.record, cipher.nonce.data(), input, input_size);
    cipher.next_input = NextInput::kText;
  } else {
    if (cipher.next_input != NextInput::kText || output_capacity < input_size) return 0;
    (cipher.is_encrypting ? functions.encrypt : functions.decrypt)(&cipher.key, &cipher.record, output, input,
                                                                   input_size);
  }
  *output_size = input_size;
  return 1;
}

int finish_record(void* context, uint8_t* /*output*/, size_t* output_size, size_t /*output_capacity*/) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  if (std::exchange(cipher.next_input, NextInput::kNonce) != NextInput::kText) return 0;
  *output_size = 0;
  if (cipher.is_encrypting) {
    get_functions()->finish_encryption(&cipher.key, &cipher.record, cipher.tag.emplace().data(), kTagSize);
    return 1;
  }
  std::array<uint8_t, kTagSize> computed_tag{};
  get_functions()->finish_decryption(&cipher.key, &cipher.record, computed_tag.data(), kTagSize);
  return cipher.tag && CRYPTO_memcmp(computed_tag.data(), cipher.tag->data(), kTagSize) == 0 ? 1 : 0;
}

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation_id, int* is_uncacheable) {
  static const std::array<OSSL_DISPATCH, 10> functions{
      make_dispatch_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, process_input),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finish_record),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters)};
  static const std::array<OSSL_ALGORITHM, 2> algorithms{
      {{"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6", "provider=ridge", functions.data()}}};
  *is_uncacheable = 0;
  return operation_id == OSSL_OP_CIPHER ? algorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider) {
  static const std::array<OSSL_DISPATCH, 2> functions{
      make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms)};
  *provider_functions = functions.data();
  *provider = nullptr;
  return 1;
}

}  // namespace

void load_aes_gcm_provider(OSSL_LIB_CTX* library) {
  if (!get_functions()) return;
  OSSL_PROVIDER_add_builtin(library, "ridge", initialize_provider);
  const OSSL_PROVIDER* provider = OSSL_PROVIDER_try_load(library, "ridge", /*retain_fallbacks=*/1);
  RIDGE_ASSERT(provider != nullptr, "OpenSSL cannot load the AES-GCM provider");
}

}  // namespace ridge

#else

void ridge::load_aes_gcm_provider(OSSL_LIB_CTX* /*library*/) {}

#endif
