#pragma once

#include <openssl/types.h>

namespace ridge {

// The property query that prefers the provider below.
inline constexpr const char* kAesGcmPropertyQuery = "?provider=ridge";

// Gives `library` the AES-128-GCM of Intel's multi-buffer library, if the processor can run it. That uses
// VAES, which OpenSSL 3.0 does not (journal/191-cheap-tls.md). The cipher supports only what a TLS 1.3 record
// needs: a nonce of 12 bytes, one piece of associated data, and a tag of 16 bytes.
void load_aes_gcm_provider(OSSL_LIB_CTX* library);

}  // namespace ridge
