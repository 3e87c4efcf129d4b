#include "monitoring/http_server.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <boost/asio/ip/address.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <charconv>

#include "runtime/task_group.h"

namespace ridge {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxConnectionCount = 32;
constexpr size_t kMaxRequestBytes = 16 * kKiB;  // The longest path, with every byte percent-encoded, fits.
constexpr Duration kTransferTimeout = 5s;
constexpr Duration kHandlerTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;

using RequestMessage = http::request<http::empty_body>;

std::string decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    uint8_t byte = text[index] == '+' ? ' ' : text[index];
    const std::string_view digits = text.substr(index + 1, 2);
    uint8_t value = 0;
    if (byte == '%' && digits.size() == 2 &&
        std::from_chars(digits.begin(), digits.end(), value, 16).ptr == digits.end()) {
      byte = value;
      index += 2;
    }
    decoded += static_cast<char>(byte);
  }
  return decoded;
}

// `host` is the value of the Host header.
bool is_expected_host(std::string_view host, const std::string& listen_host) {
  boost::system::error_code error;
  // A wildcard address serves the network, where every name is accepted.
  if (boost::asio::ip::make_address(listen_host, error).is_unspecified() && !error) return true;
  if (host.starts_with('[')) return true;
  const std::string name(host.substr(0, host.find(':')));
  boost::asio::ip::make_address(name, error);
  return !error || name.empty() || name == "localhost" || absl::EqualsIgnoreCase(name, listen_host);
}

Task<Result<RequestMessage>> read_request(Stream& stream) {
  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxRequestBytes);
  std::string buffer(kMaxRequestBytes, '\0');
  for (size_t size = 0; size < buffer.size();) {
    RIDGE_CO_ASSIGN(const size_t count, co_await stream.read_some(std::span(buffer).subspan(size)));
    size += count;
    boost::system::error_code error;
    parser.put(boost::asio::buffer(buffer.data(), size), error);
    if (!error) co_return parser.release();
    if (error != http::error::need_more)
      co_return make_error(ErrorCode::kProtocol, "invalid request: {}", error.message());
  }
  co_return make_error(ErrorCode::kTooLarge, "the request is longer than {} bytes", kMaxRequestBytes);
}

Task<HttpResponse> answer_request(const RequestMessage& message, bool is_loopback,
                                  const std::string& listen_host, const HttpHandler& handler) {
  if (message.method() != http::verb::get)
    co_return HttpResponse{.status = 405, .body = "only GET is supported\n"};
  if (is_loopback && !is_expected_host(message[http::field::host], listen_host)) {
    co_return HttpResponse{
        .status = 403,
        .body = "on loopback, the Host header must be localhost, http_address or an IP address\n"};
  }
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(message.target()), absl::MaxSplits('?', 1));
  const HttpRequest request{parts.first, parts.second};
  std::optional<HttpResponse> response = co_await with_timeout(kHandlerTimeout, handler(request));
  co_return std::move(response).value_or(
      HttpResponse{.status = 503, .body = "timeout: the cluster does not answer\n"});
}

ByteChain encode_response(HttpResponse response) {
  ByteChain bytes = Bytes::take_string(fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\nAllow: GET\r\n"
      "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
      "Content-Security-Policy: default-src 'self'; frame-ancestors 'none'\r\n\r\n",
      response.status, std::string_view(http::obsolete_reason(http::int_to_status(response.status))),
      response.content_type, response.body.size()));
  bytes.append(Bytes::take_string(std::move(response.body)));
  return bytes;
}

Task<> serve_connection(std::unique_ptr<RawStream> stream, const std::string& listen_host,
                        const HttpHandler& handler) {
  const std::optional<Result<RequestMessage>> request =
      co_await with_timeout(kTransferTimeout, read_request(*stream));
  if (!request) co_return;
  HttpResponse response =
      *request ? co_await answer_request(**request, stream->is_loopback(), listen_host, handler)
               : HttpResponse{.status = 400, .body = request->error().message + '\n'};
  // Nothing can be done for a client that has gone.
  co_await with_timeout(kTransferTimeout, stream->write_all(encode_response(std::move(response))));
}

}  // namespace

std::string HttpRequest::get_parameter(std::string_view name) const {
  for (const auto item : absl::StrSplit(query, '&')) {
    const std::pair<std::string, std::string> parameter = absl::StrSplit(item, absl::MaxSplits('=', 1));
    if (parameter.first == name) return decode_percent_escapes(parameter.second);
  }
  return {};
}

Task<> serve_http(Listener& listener, std::string listen_host, HttpHandler handler) {
  TaskGroup connections;
  for (;; co_await connections.join(kMaxConnectionCount - 1)) {
    Result<std::unique_ptr<RawStream>> stream = co_await listener.accept();
    if (stream) {
      connections.spawn(serve_connection(std::move(*stream), listen_host, handler));
    } else {
      co_await sleep_for(kAcceptRetryDelay);
    }
  }
}

}  // namespace ridge
