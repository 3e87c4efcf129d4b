#include "bench/stream_probe.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <openssl/evp.h>

#include <array>
#include <future>
#include <thread>
#include <vector>

#include "base/checksum.h"
#include "bench/workload.h"
#include "runtime/file_system.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

constexpr size_t kRecordSize = 16 * kKiB;
constexpr size_t kRecordCount = 32;
constexpr size_t kUnitSize = kRecordSize * kRecordCount;

struct alignas(kDiskBlockSize) Message {
  std::array<char, kUnitSize> unit;
  std::array<std::array<char, 16>, kRecordCount> tags;
  uint32_t checksum;
};
constexpr ssize_t kMessageSize = offsetof(Message, checksum) + sizeof(uint32_t);

class RecordCipher {
 public:
  explicit RecordCipher(bool is_encrypting) : is_encrypting_(is_encrypting) {
    const std::array<unsigned char, 16> key{};
    EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr, is_encrypting ? 1 : 0);
  }

  // Sets or verifies the tags of `output`.
  bool transform_unit(const Message& input, Message& output) {
    for (size_t index = 0; index < kRecordCount; ++index) {
      const std::array<uint64_t, 2> nonce{sequence_number_++};
      auto* record = reinterpret_cast<unsigned char*>(&output.unit[index * kRecordSize]);
      auto& tag = output.tags[index];
      int length = 0;
      EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr,
                        reinterpret_cast<const unsigned char*>(nonce.data()), -1);
      EVP_CipherUpdate(context_.get(), record, &length,
                       reinterpret_cast<const unsigned char*>(&input.unit[index * kRecordSize]), kRecordSize);
      if (!is_encrypting_) EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, sizeof(tag), tag.data());
      if (EVP_CipherFinal_ex(context_.get(), nullptr, &length) != 1) return false;
      if (is_encrypting_) EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, sizeof(tag), tag.data());
    }
    return true;
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
  bool is_encrypting_;
  uint64_t sequence_number_ = 0;
};

// Each end owns its socket, so that its failure also ends the other.
Status send_units(UniqueDescriptor socket, uint64_t unit_count) {
  const auto plaintext = std::make_unique<Message>();
  const auto message = std::make_unique<Message>();
  fill_random_bytes(socket.get(), 0, plaintext->unit);
  RecordCipher cipher(true);
  for (; unit_count > 0; --unit_count) {
    message->checksum = compute_checksum({plaintext->unit.data(), kUnitSize});
    if (!cipher.transform_unit(*plaintext, *message) ||
        ::send(socket.get(), message.get(), kMessageSize, MSG_NOSIGNAL) != kMessageSize)
      return make_system_error(errno, "stream probe: send");
  }
  return {};
}

Status receive_units(UniqueDescriptor socket, int file, uint64_t unit_count) {
  const auto message = std::make_unique<Message>();
  RecordCipher cipher(false);
  for (; unit_count > 0; --unit_count) {
    if (::recv(socket.get(), message.get(), kMessageSize, MSG_WAITALL) != kMessageSize ||
        !cipher.transform_unit(*message, *message) ||
        message->checksum != compute_checksum({message->unit.data(), kUnitSize})) {
      return make_error(ErrorCode::kCorrupt, "stream probe: a message is incomplete or damaged");
    }
    if (::write(file, message.get(), kUnitSize) != kUnitSize)
      return make_system_error(errno, "stream probe: write");
  }
  if (::fdatasync(file) != 0) return make_system_error(errno, "stream probe: fdatasync");
  return {};
}

}  // namespace

Result<Duration> probe_streams(const std::string& directory, uint64_t byte_count) {
  if (byte_count == 0) return Duration();
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size = sizeof(address);
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  const UniqueDescriptor listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::bind(listener.get(), generic_address, address_size) != 0 || ::listen(listener.get(), 1) != 0 ||
      ::getsockname(listener.get(), generic_address, &address_size) != 0) {
    return make_system_error(errno, "stream probe: listen");
  }
  const uint64_t stream_count = std::thread::hardware_concurrency();
  const uint64_t unit_count = divide_rounding_up(byte_count, kUnitSize * stream_count);
  std::vector<UniqueDescriptor> files;
  std::vector<std::future<Status>> threads;
  const auto start_time = std::chrono::steady_clock::now();
  while (files.size() < stream_count) {
    UniqueDescriptor sender(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (::connect(sender.get(), generic_address, address_size) != 0)
      return make_system_error(errno, "stream probe: connect");
    UniqueDescriptor receiver(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    const int file =
        files.emplace_back(::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_CLOEXEC, 0600))
            .get();
    if (file < 0) return make_system_error(errno, "stream probe: cannot create a file in " + directory);
    threads.push_back(std::async(std::launch::async, receive_units, std::move(receiver), file, unit_count));
    threads.push_back(std::async(std::launch::async, send_units, std::move(sender), unit_count));
  }
  for (std::future<Status>& thread : threads) RIDGE_TRY(thread.get());
  return std::chrono::steady_clock::now() - start_time;
}

}  // namespace ridge
