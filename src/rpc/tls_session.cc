#include "rpc/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "base/assertion.h"
#include "rpc/aes_gcm_provider.h"
#include "rpc/fork_lock.h"

namespace ridge {
namespace {

constexpr std::array<unsigned char, 5> kKeyIdentity = {'r', 'i', 'd', 'g', 'e'};
constexpr std::array<unsigned char, 2> kCipherId = {0x13, 0x01};
constexpr const char* kCipherName = "TLS_AES_128_GCM_SHA256";

Error take_tls_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  Error error =
      make_error(ErrorCode::kUnreachable, "TLS failed: {}", reason != nullptr ? reason : "connection closed");
  ERR_clear_error();
  return error;
}

}  // namespace

struct TlsSession::Callbacks {
  static SSL_SESSION* create_key_session(SSL* session) {
    const Secret& key = static_cast<TlsSession*>(SSL_get_app_data(session))->pre_shared_key_;
    SSL_SESSION* key_session = SSL_SESSION_new();
    RIDGE_ASSERT(key_session != nullptr);
    SSL_SESSION_set1_master_key(key_session, reinterpret_cast<const unsigned char*>(key.data()), key.size());
    SSL_SESSION_set_cipher(key_session, SSL_CIPHER_find(session, kCipherId.data()));
    SSL_SESSION_set_protocol_version(key_session, TLS1_3_VERSION);
    return key_session;
  }

  static int offer_key(SSL* session, const EVP_MD* /*digest*/, const unsigned char** identity,
                       size_t* identity_size, SSL_SESSION** key_session) {
    *identity = kKeyIdentity.data();
    *identity_size = kKeyIdentity.size();
    *key_session = create_key_session(session);
    return 1;
  }

  static int find_key(SSL* session, const unsigned char* /*identity*/, size_t /*identity_size*/,
                      SSL_SESSION** key_session) {
    *key_session = create_key_session(session);
    return 1;
  }

  static int read_input(BIO* bio, char* output, size_t size, size_t* length) {
    std::string_view* input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
    BIO_clear_retry_flags(bio);
    if (input == nullptr || input->empty()) {
      BIO_set_retry_read(bio);
      return 0;
    }
    *length = input->copy(output, size);
    input->remove_prefix(*length);
    return 1;
  }

  // A read writes only fatal alerts, which are dropped.
  static int write_output(BIO* bio, const char* data, size_t size, size_t* length) {
    if (std::string* output = static_cast<TlsSession*>(BIO_get_data(bio))->output_)
      output->append(data, size);
    *length = size;
    return 1;
  }

  static long handle_control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static const BIO_METHOD* get_bio_method() {
    static BIO_METHOD* const method = [] {
      BIO_METHOD* result = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "ridge stream");
      BIO_meth_set_read_ex(result, read_input);
      BIO_meth_set_write_ex(result, write_output);
      BIO_meth_set_ctrl(result, handle_control);
      return result;
    }();
    return method;
  }

  // Constant after its creation, and shared by all threads.
  static SSL_CTX* get_context() {
    static SSL_CTX* const context = [] {
      // A library context of its own hides the provider from an application that also uses OpenSSL.
      OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
      load_aes_gcm_provider(library);
      SSL_CTX* result = SSL_CTX_new_ex(library, kAesGcmPropertyQuery, TLS_method());
      RIDGE_ASSERT(result != nullptr, "OpenSSL cannot create a TLS context");
      SSL_CTX_set_min_proto_version(result, TLS1_3_VERSION);
      SSL_CTX_set_ciphersuites(result, kCipherName);
      SSL_CTX_set1_groups_list(result, "X25519");
      SSL_CTX_set_num_tickets(result, 0);
      SSL_CTX_set_session_cache_mode(result, SSL_SESS_CACHE_OFF);
      SSL_CTX_set_mode(result, SSL_MODE_RELEASE_BUFFERS);
      SSL_CTX_set_psk_use_session_callback(result, offer_key);
      SSL_CTX_set_psk_find_session_callback(result, find_key);
      return result;
    }();
    return context;
  }
};

TlsSession::TlsSession(TlsRole role, const Secret& pre_shared_key, uint64_t records_per_key)
    : pre_shared_key_(pre_shared_key), records_per_key_(records_per_key) {
  const std::shared_lock fork_lock = block_fork();
  session_ = SSL_new(Callbacks::get_context());
  BIO* bio = BIO_new(Callbacks::get_bio_method());
  RIDGE_ASSERT(session_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(session_, bio, bio);
  SSL_set_app_data(session_, this);
  if (role == TlsRole::kClient) {
    // No certificate authority is trusted, so a server that answers with a certificate is refused.
    SSL_set_verify(session_, SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(session_);
  } else {
    SSL_set_accept_state(session_);
  }
}

TlsSession::~TlsSession() {
  const std::shared_lock fork_lock = block_fork();
  SSL_free(session_);
}

Result<bool> TlsSession::advance_handshake(std::string_view& input, std::string& output) {
  const std::shared_lock fork_lock = block_fork();
  const std::unique_lock lock = begin_call(&input, &output);
  ERR_clear_error();
  const int status = SSL_get_error(session_, SSL_do_handshake(session_));
  if (status != SSL_ERROR_NONE && status != SSL_ERROR_WANT_READ) return take_tls_error();
  return status == SSL_ERROR_NONE;
}

Result<size_t> TlsSession::decrypt_records(std::string_view& input, std::span<char> plaintext) {
  const std::shared_lock fork_lock = block_fork();  // Any record may be a key update.
  size_t total_length = 0;
  while (total_length < plaintext.size() && (has_plaintext_ || !input.empty())) {
    const std::unique_lock lock = begin_call(&input, nullptr);
    size_t length = 0;
    if (SSL_read_ex(session_, &plaintext[total_length], plaintext.size() - total_length, &length) != 1 &&
        (!input.empty() || !SSL_want_read(session_))) {
      return take_tls_error();
    }
    total_length += length;
    has_plaintext_ = SSL_pending(session_) > 0;
  }
  return total_length;
}

Status TlsSession::encrypt_record(std::string_view plaintext, std::string& output) {
  const std::shared_lock fork_lock = block_fork();
  const std::unique_lock lock = begin_call(nullptr, &output);
  if (++sent_record_count_ % records_per_key_ == 0 &&
      SSL_key_update(session_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1)
    return take_tls_error();
  size_t length = 0;
  if (SSL_write_ex(session_, plaintext.data(), plaintext.size(), &length) != 1) return take_tls_error();
  return {};
}

std::unique_lock<std::mutex> TlsSession::begin_call(std::string_view* input, std::string* output) {
  std::unique_lock lock(mutex_);
  input_ = input;
  output_ = output;
  return lock;
}

}  // namespace ridge
