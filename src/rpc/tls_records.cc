#include "rpc/tls_records.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/assertion.h"
#include "rpc/fork_lock.h"

namespace ridge {
namespace {

constexpr char kHandshakeType = 22;
constexpr char kApplicationDataType = 23;
// The type and the version of every encrypted record. The length of its body follows.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
constexpr size_t kHeaderSize = kHeaderPrefix.size() + sizeof(uint16_t);
// The body is the content, its type, any number of zeros, and the tag.
constexpr size_t kMinBodySize = 1 + AesGcm::kTagSize;
constexpr size_t kMaxBodySize = kTlsRecordSize + kMinBodySize;
// With update_not_requested.
constexpr std::string_view kKeyUpdate{"\x18\0\0\x01\0", 5};

// HKDF-Expand-Label with an empty context. The result fits one block of HKDF, which is one HMAC.
template <typename Output>
Output expand_label(const Secret& secret, std::string_view label) {
  constexpr std::string_view kLabelPrefix = "tls13 ";
  Output output{};
  std::string input{'\0', static_cast<char>(output.size()),
                    static_cast<char>(kLabelPrefix.size() + label.size())};
  input.append(kLabelPrefix).append(label).append({'\0', '\1'});
  std::array<uint8_t, sizeof(Secret)> block{};
  const std::shared_lock fork_lock = block_fork();
  const uint8_t* result =
      HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const uint8_t*>(input.data()), input.size(), block.data(), nullptr);
  RIDGE_ASSERT(result != nullptr, "OpenSSL cannot compute HMAC-SHA-256");
  std::copy_n(block.begin(), output.size(), output.begin());
  OPENSSL_cleanse(block.data(), block.size());
  return output;
}

Error make_record_error(std::string_view cause) {
  return make_error(ErrorCode::kUnreachable, "TLS failed: {}", cause);
}

Result<size_t> parse_record_size(std::string_view header) {
  const size_t size =
      boost::endian::load_big_u16(reinterpret_cast<const uint8_t*>(&header[kHeaderPrefix.size()]));
  if (!header.starts_with(kHeaderPrefix) || size < kMinBodySize || size > kMaxBodySize)
    return make_record_error("a record has an invalid header");
  return kHeaderSize + size;
}

}  // namespace

TlsTrafficKey::TlsTrafficKey(const Secret& traffic_secret) : traffic_secret_(traffic_secret) { derive_key(); }

TlsTrafficKey::~TlsTrafficKey() { OPENSSL_cleanse(traffic_secret_.data(), traffic_secret_.size()); }

AesGcm::Nonce TlsTrafficKey::take_nonce() {
  AesGcm::Nonce nonce = initial_nonce_;
  uint8_t* const suffix = &nonce[nonce.size() - sizeof(sequence_)];
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ sequence_++);
  return nonce;
}

void TlsTrafficKey::update_key() {
  traffic_secret_ = expand_label<Secret>(traffic_secret_, "traffic upd");
  derive_key();
}

void TlsTrafficKey::derive_key() {
  auto key = expand_label<AesGcm::CipherKey>(traffic_secret_, "key");
  cipher_ = AesGcm::create(key);
  OPENSSL_cleanse(key.data(), key.size());
  initial_nonce_ = expand_label<AesGcm::Nonce>(traffic_secret_, "iv");
  sequence_ = 0;
}

void TlsRecordWriter::encrypt_record(std::string_view plaintext, std::string& output) {
  RIDGE_ASSERT(plaintext.size() <= kTlsRecordSize);
  if (++record_count_ % records_per_key_ == 0) {
    append_record(kHandshakeType, kKeyUpdate, output);
    key_.update_key();
  }
  append_record(kApplicationDataType, plaintext, output);
}

void TlsRecordWriter::append_record(char content_type, std::string_view content, std::string& output) {
  const size_t offset = output.size();
  const size_t body_size = content.size() + kMinBodySize;
  output.append(kHeaderPrefix).append({static_cast<char>(body_size >> 8), static_cast<char>(body_size)});
  output.append(content).append(1, content_type).append(AesGcm::kTagSize, '\0');
  key_.get_cipher().encrypt_message(key_.take_nonce(), {&output[offset], kHeaderSize},
                                    {&output[offset + kHeaderSize], body_size});
}

Result<size_t> TlsRecordReader::decrypt_records(std::string_view& input, std::span<char> plaintext) {
  if (has_failed_) return make_record_error("an earlier record was invalid");
  Result<size_t> length = read_plaintext(input, plaintext);
  has_failed_ = !length;
  if (partial_record_size_ == 0 && unread_plaintext_.empty()) buffer_.reset();
  return length;
}

Result<size_t> TlsRecordReader::read_plaintext(std::string_view& input, std::span<char> plaintext) {
  size_t length = 0;
  while (length < plaintext.size()) {
    const std::span<char> output = plaintext.subspan(length);
    if (has_plaintext()) {
      const size_t size = unread_plaintext_.copy(output.data(), output.size());
      unread_plaintext_.remove_prefix(size);
      length += size;
      continue;
    }
    RIDGE_ASSIGN(const std::string_view record, take_record(input));
    if (record.empty()) break;
    if (record.size() - kHeaderSize - AesGcm::kTagSize <= output.size()) {
      RIDGE_ASSIGN(const std::string_view data, decrypt_record(record, output.data()));
      length += data.size();
    } else {
      RIDGE_ASSIGN(unread_plaintext_, decrypt_record(record, get_buffer() + kHeaderSize));
    }
  }
  return length;
}

Result<std::string_view> TlsRecordReader::take_record(std::string_view& input) {
  if (partial_record_size_ == 0 && input.size() >= kHeaderSize) {
    RIDGE_ASSIGN(const size_t size, parse_record_size(input));
    if (size <= input.size()) return std::exchange(input, input.substr(size)).substr(0, size);
  }
  const auto fill_buffer = [&](size_t size) {
    if (partial_record_size_ < size && !input.empty()) {
      const size_t length = input.copy(get_buffer() + partial_record_size_, size - partial_record_size_);
      input.remove_prefix(length);
      partial_record_size_ += length;
    }
    return partial_record_size_ >= size;
  };
  if (!fill_buffer(kHeaderSize)) return std::string_view();
  RIDGE_ASSIGN(const size_t size, parse_record_size({buffer_.get(), kHeaderSize}));
  if (!fill_buffer(size)) return std::string_view();
  return std::string_view(buffer_.get(), std::exchange(partial_record_size_, 0));
}

Result<std::string_view> TlsRecordReader::decrypt_record(std::string_view record, char* output) {
  const std::string_view body = record.substr(kHeaderSize);
  if (!key_.get_cipher().decrypt_message(key_.take_nonce(), record.substr(0, kHeaderSize), body, output))
    return make_record_error("a record was altered");
  const std::string_view text(output, body.size() - AesGcm::kTagSize);
  const size_t type_offset = text.find_last_not_of('\0');
  if (type_offset == std::string_view::npos) return make_record_error("a record has no content type");
  const std::string_view content = text.substr(0, type_offset);
  if (text[type_offset] == kApplicationDataType) return content;
  if (text[type_offset] != kHandshakeType || content != kKeyUpdate)
    return make_record_error(fmt::format("unexpected record of content type {}", int{text[type_offset]}));
  key_.update_key();
  return std::string_view();
}

char* TlsRecordReader::get_buffer() {
  if (!buffer_) buffer_ = std::make_unique_for_overwrite<char[]>(kHeaderSize + kMaxBodySize);
  return buffer_.get();
}

}  // namespace ridge
