#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <rapidcheck/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "rpc/aes_gcm_provider.h"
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
    EXPECT_TRUE(client.encrypt_record(text, ciphertext).has_value());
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

// Returns the ciphertext and the tag. `seed` serves as the key, the nonce and the associated data.
std::vector<uint8_t> encrypt_with_library(OSSL_LIB_CTX* library, const std::array<uint8_t, 16>& seed,
                                          size_t size) {
  const std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher(
      EVP_CIPHER_fetch(library, "AES-128-GCM", kAesGcmPropertyQuery), EVP_CIPHER_free);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  std::vector<uint8_t> text(size + 16, seed[0]);
  int length = 0;
  RC_ASSERT(EVP_EncryptInit_ex(context.get(), cipher.get(), nullptr, seed.data(), &seed[2]) == 1);
  RC_ASSERT(EVP_EncryptUpdate(context.get(), nullptr, &length, seed.data(), 5) == 1);
  RC_ASSERT(EVP_EncryptUpdate(context.get(), text.data(), &length, text.data(), static_cast<int>(size)) == 1);
  RC_ASSERT(EVP_EncryptFinal_ex(context.get(), &text[size], &length) == 1);
  RC_ASSERT(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, 16, &text[size]) == 1);
  return text;
}

RC_GTEST_PROP(AesGcmProvider, AgreesWithOpenSsl, ()) {
  static OSSL_LIB_CTX* const library = [] {
    OSSL_LIB_CTX* result = OSSL_LIB_CTX_new();
    load_aes_gcm_provider(result);
    return result;
  }();
  const auto seed = *rc::gen::arbitrary<std::array<uint8_t, 16>>();
  const auto size = *rc::gen::inRange<size_t>(1, kTlsRecordSize + 2);
  RC_ASSERT(encrypt_with_library(library, seed, size) == encrypt_with_library(nullptr, seed, size));
}

}  // namespace
}  // namespace ridge
