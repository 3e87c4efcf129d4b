#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <rapidcheck/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "rpc/tls_session.h"

namespace ridge {
namespace {

struct SessionPair {
  explicit SessionPair(uint64_t records_per_key = kRecordsPerTlsKey, const Secret& server_key = {1})
      : client(TlsRole::kClient, {1}, records_per_key), server(TlsRole::kServer, server_key) {}

  Status run_handshake() {
    std::string message;
    for (TlsSession* session : {&client, &server, &client, &server}) {
      const std::string received = std::exchange(message, {});
      std::string_view input = received;
      RIDGE_TRY(session->advance_handshake(input, message));
    }
    return {};
  }

  std::string encrypt_text(std::string_view text) {
    std::string ciphertext;
    client.encrypt_record(text, ciphertext);
    return ciphertext;
  }

  Result<std::string> decrypt_text(std::string_view ciphertext) {
    std::string text(kTlsRecordSize, '\0');
    RIDGE_ASSIGN(const size_t length, server.decrypt_records(ciphertext, text));
    return text.substr(0, length);
  }

  TlsSession client;
  TlsSession server;
};

TEST(TlsSession, RefusesAnotherKey) {
  EXPECT_FALSE(SessionPair(kRecordsPerTlsKey, {2}).run_handshake().has_value());
}

// The allocators of the sanitizers deadlock in the child of a process with several threads.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
bool run_handshake() {
  compute_hmac({1}, "purpose", "data");
  return SessionPair().run_handshake().has_value();
}

// Forks while another thread repeats `use_openssl`.
void expect_handshakes_in_children(const std::function<void()>& use_openssl) {
  constexpr unsigned kChildTimeoutSeconds = 30;
  const std::jthread thread([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) use_openssl();
  });
  for (int fork_count = 0; fork_count < 300; ++fork_count) {
    const pid_t child_id = ::fork();
    if (child_id == 0) {
      ::alarm(kChildTimeoutSeconds);
      ::_exit(run_handshake() ? 0 : 1);
    }
    int status = 0;
    ASSERT_EQ(::waitpid(child_id, &status, 0), child_id);
    ASSERT_EQ(status, 0) << "after " << fork_count << " forks";
  }
}

TEST(TlsSession, WorksInAChildForkedDuringHandshakes) { expect_handshakes_in_children(run_handshake); }

TEST(TlsSession, WorksInAChildForkedDuringKeyUpdates) {
  SessionPair sessions(1);
  ASSERT_TRUE(sessions.run_handshake().has_value());
  expect_handshakes_in_children(
      [&] { EXPECT_EQ(*sessions.decrypt_text(sessions.encrypt_text("text")), "text"); });
}
#endif

TEST(TlsSession, UpdatesItsKeyAtTheRecordLimit) {
  SessionPair sessions(3);
  ASSERT_TRUE(sessions.run_handshake().has_value());
  constexpr size_t kRecordOverhead = 22;
  constexpr size_t kKeyUpdateSize = kRecordOverhead + 5;
  for (int count = 1; count <= 10; ++count) {
    const std::string ciphertext = sessions.encrypt_text("text");
    EXPECT_EQ(ciphertext.size(), kRecordOverhead + 4 + (count % 3 == 0 ? kKeyUpdateSize : 0));
    EXPECT_EQ(*sessions.decrypt_text(ciphertext), "text");
  }
}

TEST(TlsSession, RefusesAnAlteredOrRepeatedRecord) {
  constexpr size_t kHeaderSize = 5;
  for (size_t offset = kHeaderSize; offset < 26; ++offset) {
    SessionPair sessions;
    ASSERT_TRUE(sessions.run_handshake().has_value());
    std::string ciphertext = sessions.encrypt_text("text");
    ciphertext.at(offset) ^= 1;
    EXPECT_FALSE(sessions.decrypt_text(ciphertext).has_value()) << "offset " << offset;
  }
  SessionPair sessions;
  ASSERT_TRUE(sessions.run_handshake().has_value());
  const std::string ciphertext = sessions.encrypt_text("text");
  EXPECT_TRUE(sessions.decrypt_text(ciphertext).has_value());
  EXPECT_FALSE(sessions.decrypt_text(ciphertext).has_value());
}

TEST(TlsSession, RefusesAnInvalidHeaderAndEveryLaterRecord) {
  using namespace std::string_view_literals;
  for (const std::string_view header :
       {"\x16\x03\x03\x00\x20"sv, "\x17\x03\x03\x00\x10"sv, "\x17\x03\x03\x40\x12"sv}) {
    SessionPair sessions;
    ASSERT_TRUE(sessions.run_handshake().has_value());
    EXPECT_FALSE(sessions.decrypt_text(header).has_value());
    EXPECT_FALSE(sessions.decrypt_text(sessions.encrypt_text("text")).has_value());
  }
}

// A client that also uses OpenSSL's record layer.
class OpenSslClient {
 public:
  explicit OpenSslClient(TlsSession& server) {
    SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_ciphersuites(session_.get(), "TLS_AES_128_GCM_SHA256");
    SSL_set_psk_use_session_callback(session_.get(), offer_key);
    for (bool is_complete = false; !is_complete;) {
      SSL_connect(session_.get());
      const std::string request = take_ciphertext();
      std::string_view input = request;
      std::string reply;
      is_complete = *server.advance_handshake(input, reply);
      add_ciphertext(reply);
    }
  }

  SSL* get_session() const { return session_.get(); }

  std::string take_ciphertext() {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(session_.get())), '\0');
    BIO_read(SSL_get_wbio(session_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  void add_ciphertext(std::string_view bytes) {
    BIO_write(SSL_get_rbio(session_.get()), bytes.data(), static_cast<int>(bytes.size()));
  }

 private:
  static int offer_key(SSL* session, const EVP_MD* /*digest*/, const unsigned char** identity,
                       size_t* identity_size, SSL_SESSION** key_session) {
    static constexpr std::array<unsigned char, sizeof(Secret)> kKey = {1};
    static constexpr std::array<unsigned char, 2> kCipherId = {0x13, 0x01};
    *identity = kCipherId.data();
    *identity_size = kCipherId.size();
    *key_session = SSL_SESSION_new();
    SSL_SESSION_set1_master_key(*key_session, kKey.data(), kKey.size());
    SSL_SESSION_set_cipher(*key_session, SSL_CIPHER_find(session, kCipherId.data()));
    return SSL_SESSION_set_protocol_version(*key_session, TLS1_3_VERSION);
  }

  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  const std::unique_ptr<SSL, decltype(&SSL_free)> session_{SSL_new(context_.get()), SSL_free};
};

size_t draw_size() {
  return *rc::gen::oneOf(rc::gen::inRange<size_t>(1, 40), rc::gen::inRange<size_t>(1, kTlsRecordSize),
                         rc::gen::just(kTlsRecordSize));
}

// It often ends with zeros, which must not count as padding.
std::string draw_text() {
  const size_t size = draw_size();
  std::string text = *rc::gen::arbitrary<std::string>();
  text.resize(size);
  return text;
}

RC_GTEST_PROP(TlsSession, OpenSslReadsItsRecordsAndKeyUpdates, ()) {
  TlsSession server(TlsRole::kServer, {1}, /*records_per_key=*/3);
  OpenSslClient client(server);
  for (int count = 0; count < 8; ++count) {
    const std::string text = draw_text();
    std::string ciphertext;
    server.encrypt_record(text, ciphertext);
    client.add_ciphertext(ciphertext);
    std::string received(kTlsRecordSize, '\0');
    size_t length = 0;
    RC_ASSERT(SSL_read_ex(client.get_session(), received.data(), received.size(), &length) == 1);
    RC_ASSERT(received.substr(0, length) == text);
  }
}

RC_GTEST_PROP(TlsSession, ReadsTheRecordsOfOpenSslInAnyPieces, ()) {
  TlsSession server(TlsRole::kServer, {1});
  OpenSslClient client(server);
  SSL_set_block_padding(client.get_session(), *rc::gen::element(0, 64));
  std::string expected_text;
  for (int count = 0; count < 8; ++count) {
    if (*rc::gen::arbitrary<bool>()) SSL_key_update(client.get_session(), SSL_KEY_UPDATE_NOT_REQUESTED);
    const std::string text = draw_text();
    RC_ASSERT(SSL_write(client.get_session(), text.data(), static_cast<int>(text.size())) > 0);
    expected_text += text;
  }
  const std::string ciphertext = client.take_ciphertext();
  std::string text;
  for (size_t offset = 0; offset < ciphertext.size();) {
    std::string_view input = std::string_view(ciphertext).substr(offset, 2 * draw_size());
    offset += input.size();
    while (!input.empty() || server.has_plaintext()) {
      std::vector<char> output(draw_size() + *rc::gen::element(0, 1, 20000));
      const Result<size_t> length = server.decrypt_records(input, output);
      RC_ASSERT(length.has_value() && (*length == output.size() || input.empty()));
      text.append(output.data(), *length);
    }
  }
  RC_ASSERT(text == expected_text);
}

TEST(TlsSession, RefusesAnAlert) {
  TlsSession server(TlsRole::kServer, {1});
  OpenSslClient client(server);
  SSL_shutdown(client.get_session());
  const std::string ciphertext = client.take_ciphertext();
  std::string_view input = ciphertext;
  std::array<char, 100> output{};
  EXPECT_FALSE(server.decrypt_records(input, output).has_value());
}

RC_GTEST_PROP(AesGcmCipher, AgreesWithOpenSsl, ()) {
  const auto key = *rc::gen::arbitrary<AesGcm::CipherKey>();
  const auto nonce = *rc::gen::arbitrary<AesGcm::Nonce>();
  const std::string text = draw_text();
  std::vector<std::string> messages;
  for (const auto& cipher : {AesGcm::create(key), AesGcm::create_with_openssl(key)}) {
    std::string& message = messages.emplace_back(text + std::string(AesGcm::kTagSize, '\0'));
    cipher->encrypt_message(nonce, "first", message);
    std::string output(text.size(), '\0');
    RC_ASSERT(!cipher->decrypt_message(nonce, "other", message, output.data()));
    RC_ASSERT(cipher->decrypt_message(nonce, "first", message, output.data()));
    RC_ASSERT(output == text);
  }
  RC_ASSERT(messages[0] == messages[1]);
}

}  // namespace
}  // namespace ridge
