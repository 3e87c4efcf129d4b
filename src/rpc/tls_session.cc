#include "rpc/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "base/assertion.h"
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

struct TlsSession::Handshake {
  Handshake(TlsRole role, const Secret& key) : pre_shared_key(key) {
    const std::shared_lock fork_lock = block_fork();
    state = SSL_new(get_context());
    BIO* bio = BIO_new(get_bio_method());
    RIDGE_ASSERT(state != nullptr && bio != nullptr);
    BIO_set_data(bio, this);
    SSL_set_bio(state, bio, bio);
    SSL_set_app_data(state, this);
    if (role == TlsRole::kClient) {
      // No certificate authority is trusted, so a server that answers with a certificate is refused.
      SSL_set_verify(state, SSL_VERIFY_PEER, nullptr);
      SSL_set_connect_state(state);
    } else {
      SSL_set_accept_state(state);
    }
  }

  Handshake(const Handshake&) = delete;

  ~Handshake() {
    const std::shared_lock fork_lock = block_fork();
    SSL_free(state);
    for (std::optional<Secret>* secret : {&client_secret, &server_secret}) {
      if (*secret) OPENSSL_cleanse((*secret)->data(), sizeof(Secret));
    }
  }

  Result<bool> advance(std::string_view& received_bytes, std::string& bytes_to_send) {
    const std::shared_lock fork_lock = block_fork();
    input = &received_bytes;
    output = &bytes_to_send;
    ERR_clear_error();
    const int status = SSL_get_error(state, SSL_do_handshake(state));
    input = nullptr;
    output = nullptr;
    if (status != SSL_ERROR_NONE && status != SSL_ERROR_WANT_READ) return take_tls_error();
    return status == SSL_ERROR_NONE;
  }

  // `text` has the SSLKEYLOGFILE format: a label, the client's random value and the secret.
  static void record_secret(const SSL* session, const char* text) {
    Handshake& self = *static_cast<Handshake*>(SSL_get_app_data(session));
    const std::string_view line = text;
    const bool is_of_client = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    if (!is_of_client && !line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
    Secret& secret = (is_of_client ? self.client_secret : self.server_secret).emplace();
    size_t size = 0;
    OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.data()), secret.size(), &size,
                          text + line.rfind(' ') + 1, '\0');
    RIDGE_ASSERT(size == secret.size(), "a traffic secret of TLS has {} bytes", size);
  }

  static SSL_SESSION* create_key_session(SSL* session) {
    const Secret& key = static_cast<Handshake*>(SSL_get_app_data(session))->pre_shared_key;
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
    std::string_view* input = static_cast<Handshake*>(BIO_get_data(bio))->input;
    BIO_clear_retry_flags(bio);
    if (input == nullptr || input->empty()) {
      BIO_set_retry_read(bio);
      return 0;
    }
    *length = input->copy(output, size);
    input->remove_prefix(*length);
    return 1;
  }

  static int write_output(BIO* bio, const char* data, size_t size, size_t* length) {
    if (std::string* output = static_cast<Handshake*>(BIO_get_data(bio))->output) output->append(data, size);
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
      // A library context of its own is independent of an application that also uses OpenSSL.
      SSL_CTX* result = SSL_CTX_new_ex(OSSL_LIB_CTX_new(), nullptr, TLS_method());
      RIDGE_ASSERT(result != nullptr, "OpenSSL cannot create a TLS context");
      SSL_CTX_set_min_proto_version(result, TLS1_3_VERSION);
      SSL_CTX_set_ciphersuites(result, kCipherName);
      SSL_CTX_set1_groups_list(result, "X25519");
      SSL_CTX_set_num_tickets(result, 0);
      SSL_CTX_set_session_cache_mode(result, SSL_SESS_CACHE_OFF);
      SSL_CTX_set_mode(result, SSL_MODE_RELEASE_BUFFERS);
      SSL_CTX_set_keylog_callback(result, record_secret);
      SSL_CTX_set_psk_use_session_callback(result, offer_key);
      SSL_CTX_set_psk_find_session_callback(result, find_key);
      return result;
    }();
    return context;
  }

  const Secret pre_shared_key;
  SSL* state = nullptr;
  // The arguments of the call in progress, or null.
  std::string_view* input = nullptr;
  std::string* output = nullptr;
  std::optional<Secret> client_secret;
  std::optional<Secret> server_secret;
};

TlsSession::TlsSession(TlsRole role, const Secret& pre_shared_key, uint64_t records_per_key)
    : role_(role),
      records_per_key_(records_per_key),
      handshake_(std::make_unique<Handshake>(role, pre_shared_key)) {}

TlsSession::~TlsSession() = default;

Result<bool> TlsSession::advance_handshake(std::string_view& input, std::string& output) {
  if (!handshake_) return true;
  RIDGE_ASSIGN(const bool is_complete, handshake_->advance(input, output));
  if (!is_complete) return false;
  // OpenSSL reads no byte beyond its last record, and sends no tickets, so both keys are unused.
  const Secret& client_secret = handshake_->client_secret.value();
  const Secret& server_secret = handshake_->server_secret.value();
  reader_.emplace(role_ == TlsRole::kClient ? server_secret : client_secret);
  writer_.emplace(role_ == TlsRole::kClient ? client_secret : server_secret, records_per_key_);
  handshake_.reset();
  return true;
}

}  // namespace ridge
