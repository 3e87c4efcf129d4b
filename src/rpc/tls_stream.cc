#include "rpc/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "base/assertion.h"
#include "base/units.h"

namespace ridge {
namespace {

constexpr size_t kIdleInputSize = 512;
constexpr size_t kBatchSize = 128 * kKiB;
constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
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

struct TlsStream::Callbacks {
  static SSL_SESSION* create_key_session(SSL* session) {
    const Secret& key = static_cast<TlsStream*>(SSL_get_app_data(session))->pre_shared_key_;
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
    std::span<char>& input = static_cast<TlsStream*>(BIO_get_data(bio))->input_;
    BIO_clear_retry_flags(bio);
    if (input.empty()) BIO_set_retry_read(bio);
    *length = std::min(size, input.size());
    std::copy_n(input.data(), *length, output);
    input = input.subspan(*length);
    return *length > 0 ? 1 : 0;
  }

  static int write_output(BIO* bio, const char* data, size_t size, size_t* length) {
    static_cast<TlsStream*>(BIO_get_data(bio))->output_.append(data, size);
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
      SSL_CTX* result = SSL_CTX_new(TLS_method());
      RIDGE_ASSERT(result != nullptr, "OpenSSL cannot create a TLS context");
      SSL_CTX_set_min_proto_version(result, TLS1_3_VERSION);
      SSL_CTX_set_ciphersuites(result, kCipherName);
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

TlsStream::TlsStream(std::unique_ptr<Stream> transport, TlsRole role, const Secret& pre_shared_key)
    : transport_(std::move(transport)),
      pre_shared_key_(pre_shared_key),
      session_(SSL_new(Callbacks::get_context())) {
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

TlsStream::~TlsStream() { SSL_free(session_); }

Task<Status> TlsStream::run_handshake() {
  while (true) {
    ERR_clear_error();
    const int status = SSL_get_error(session_, SSL_do_handshake(session_));
    if (status != SSL_ERROR_NONE && status != SSL_ERROR_WANT_READ) co_return take_tls_error();
    RIDGE_CO_TRY(co_await send_ciphertext());
    if (status == SSL_ERROR_NONE) co_return {};
    RIDGE_CO_TRY(co_await receive_ciphertext());
  }
}

Task<Result<size_t>> TlsStream::read_some(std::span<char> output) {
  while (true) {
    size_t total_length = 0;
    ERR_clear_error();
    for (size_t length = 0; total_length < output.size(); total_length += length) {
      if (SSL_read_ex(session_, output.data() + total_length, output.size() - total_length, &length) != 1)
        break;
    }
    if (total_length > 0) co_return total_length;
    if (SSL_get_error(session_, 0) != SSL_ERROR_WANT_READ) co_return take_tls_error();
    // OpenSSL queues an answer to each key update that the peer requests.
    if (output_.size() > 2 * kBatchSize)
      co_return make_error(ErrorCode::kProtocol, "too many TLS key updates");
    RIDGE_CO_TRY(co_await receive_ciphertext());
  }
}

Task<Status> TlsStream::write_all(ByteChain data) {
  // Short slices are joined, because each record costs a cipher setup and 22 bytes.
  std::string record;
  size_t remaining_size = data.size();
  for (const Bytes& slice : data.get_slices()) {
    for (std::string_view rest = slice.view(); !rest.empty();) {
      if (output_.empty()) output_.reserve(std::min(remaining_size, kBatchSize) + kKiB);
      std::string_view plaintext = rest.substr(0, kRecordSize - record.size());
      rest.remove_prefix(plaintext.size());
      remaining_size -= plaintext.size();
      if (!record.empty() || (plaintext.size() < kRecordSize && remaining_size > 0)) {
        plaintext = record.append(plaintext);
      }
      if (plaintext.size() < kRecordSize && remaining_size > 0) continue;
      RIDGE_CO_TRY(encrypt(plaintext));
      record.clear();
      if (output_.size() >= kBatchSize) RIDGE_CO_TRY(co_await send_ciphertext());
    }
  }
  co_return co_await send_ciphertext();
}

Status TlsStream::encrypt(std::string_view plaintext) {
  size_t length = 0;
  if (SSL_write_ex(session_, plaintext.data(), plaintext.size(), &length) != 1) return take_tls_error();
  return {};
}

Task<Status> TlsStream::receive_ciphertext() {
  const size_t size = has_more_input_ ? kBatchSize : kIdleInputSize;
  if (input_buffer_.size() != size) input_buffer_ = Buffer(size);
  RIDGE_CO_ASSIGN(const size_t length, co_await transport_->read_some(input_buffer_.span()));
  has_more_input_ = length == size;
  input_ = input_buffer_.span().first(length);
  co_return {};
}

Task<Status> TlsStream::send_ciphertext() {
  if (output_.empty()) co_return {};
  co_return co_await transport_->write_all(Bytes::take_string(std::exchange(output_, {})));
}

}  // namespace ridge
