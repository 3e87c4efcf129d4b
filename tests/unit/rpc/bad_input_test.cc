// Peers that break the wire format, each against a server of the test's own.

#include "rpc/handshake.h"
#include "unit/rpc/echo_service.h"

namespace ridge {
namespace {

using testing::HasSubstr;

Task<std::unique_ptr<RawStream>> connect_raw(const EchoServer& echo) {
  co_return *co_await get_runtime().get_network().connect(echo.server.get_local_address());
}

Task<std::string> read_until_closed(Stream& stream) {
  std::string text;
  std::array<char, 1024> buffer{};
  while (const auto length = co_await stream.read_some(buffer)) text.append(buffer.data(), *length);
  co_return text;
}

std::string encode_frame(FrameHeader header, std::string_view fields = {}) {
  FrameBatch batch;
  batch.append(header, fields);
  return batch.take().to_string();
}

std::string encode_header(FrameHeader header) {
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

BOTH_RUNTIMES_TEST(RpcBadInput, RefusesABadHandshake) {
  const EchoServer echo;
  const std::string preamble = "RIDGEFS\x05";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"GET / HTTP/1.1\r\n\r\n", "does not use the RidgeFS protocol"},
      {"RIDGEFS\x02", "version 2, which is older"},
      {"RIDGEFS\x06", "version 6, which is newer"},
      {preamble + encode_frame({.type = FrameType::kRequest}), "expected a handshake frame"},
      {preamble + encode_header({.type = FrameType::kHello, .fields_size = kMiB}), "at most 16384 bytes"},
      {preamble + encode_frame({.type = FrameType::kHello}, "\xff"), "malformed"}};
  for (const auto& [input, expected_text] : cases) {
    const auto stream = co_await connect_raw(echo);
    CO_ASSERT_OK(co_await stream->write_all(Bytes::copy_from(input)));
    EXPECT_THAT(co_await read_until_closed(*stream), HasSubstr(expected_text));
  }
}

BOTH_RUNTIMES_TEST(RpcBadInput, RefusesAWrongClientProof) {
  struct Hello {
    Secret nonce{};
    Identity identity;
  };
  const EchoServer echo;
  const auto stream = co_await connect_raw(echo);
  const std::string input =
      "RIDGEFS\x05" +
      encode_frame({.type = FrameType::kHello}, encode(Hello{.identity = make_test_key().identity})) +
      encode_frame({.type = FrameType::kProof}) +
      encode_frame(
          {.type = FrameType::kRequest, .method = EchoRequest::kMethod, .route = to_integer(kEchoRoute)});
  CO_ASSERT_OK(co_await stream->write_all(Bytes::copy_from(input)));
  EXPECT_THAT(co_await read_until_closed(*stream), HasSubstr("wrong key"));
  EXPECT_TRUE(echo.started_texts.empty());
}

BOTH_RUNTIMES_TEST(RpcBadInput, ClosesOnlyTheConnectionOfABadFrame) {
  const EchoServer echo;
  RpcClient client(make_test_key());
  EXPECT_OK(co_await echo.call(client, {}));
  std::string altered_frame = encode_frame({.type = FrameType::kRequest}, "fields");
  altered_frame.back() ^= 1;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {altered_frame, "checksum"},
      {encode_header({.type = FrameType::kRequest, .attachments_size = UINT32_MAX}), "the limits are"},
      {encode_frame({.type = FrameType{99}}), "unexpected frame"}};
  for (const auto& [input, expected_text] : cases) {
    Channel channel(co_await connect_raw(echo));
    CO_ASSERT_OK(co_await run_client_handshake(channel, make_test_key(), {}));
    CO_ASSERT_OK(co_await channel.stream->write_all(Bytes::copy_from(input)));
    EXPECT_THAT(co_await read_until_closed(*channel.stream), HasSubstr(expected_text));
    EXPECT_OK(co_await echo.call(client, {}));
  }
}

Task<> answer_with(Listener& listener, std::string text) {
  CO_ASSERT_ASSIGN(const auto stream, co_await listener.accept());
  CO_ASSERT_OK(co_await stream->write_all(Bytes::take_string(std::move(text))));
  co_await read_until_closed(*stream);
}

BOTH_RUNTIMES_TEST(RpcBadInput, ClientReportsANewerServer) {
  CO_ASSERT_ASSIGN(const auto listener, get_runtime().get_network().listen({"127.0.0.1", 0}));
  TaskGroup group;
  group.spawn(answer_with(*listener, "RIDGEFS\x09"));
  RpcClient client(make_test_key());
  const auto reply = co_await client.call(listener->get_local_address(), kEchoRoute, EchoRequest());
  EXPECT_ERROR(reply, ErrorCode::kProtocol);
  EXPECT_THAT(reply.error().message, HasSubstr("server uses wire format version 9, which is newer"));
}

SIMULATION_TEST(RpcBadInput, SilentConnectionsGiveWayAndExpire) {
  const EchoServer echo({}, {.unauthenticated_connection_count = 2});
  const TimePoint start_time = get_time();
  const auto first = co_await connect_raw(echo);
  const auto second = co_await connect_raw(echo);
  RpcClient client(make_test_key());
  EXPECT_OK(co_await echo.call(client, {}));
  co_await read_until_closed(*first);
  EXPECT_LT(get_time() - start_time, ServerLimits().handshake_timeout);
  co_await read_until_closed(*second);
  EXPECT_GE(get_time() - start_time, ServerLimits().handshake_timeout);
}

SIMULATION_TEST(RpcBadInput, AStalledRequestReleasesItsMemory) {
  const EchoServer echo({}, {.client_request_bytes = kMiB});
  Channel channel(co_await connect_raw(echo));
  CO_ASSERT_OK(co_await run_client_handshake(channel, make_test_key(Role::kUser), {}));
  CO_ASSERT_OK(co_await channel.stream->write_all(
      Bytes::take_string(encode_header({.type = FrameType::kRequest, .attachments_size = kMiB}))));
  co_await sleep_for(1s);
  RpcClient client(make_test_key(Role::kUser));
  EXPECT_OK(co_await echo.call(client, {}));
  co_await read_until_closed(*channel.stream);
}

Task<> relay_bytes(Stream& input, Stream& output, Duration delay, std::string& recording) {
  std::array<char, 4096> buffer{};
  while (const auto length = co_await input.read_some(buffer)) {
    recording.append(buffer.data(), *length);
    co_await sleep_for(delay);
    if (!co_await output.write_all(Bytes::copy_from({buffer.data(), *length}))) break;
  }
}

Task<> relay_connection(Listener& listener, const EchoServer& echo, Duration delay, std::string& recording) {
  CO_ASSERT_ASSIGN(const auto client_stream, co_await listener.accept());
  const auto server_stream = co_await connect_raw(echo);
  TaskGroup group;
  group.spawn(relay_bytes(*client_stream, *server_stream, delay, recording));
  co_await relay_bytes(*server_stream, *client_stream, delay, recording);
}

// Returns the bytes of both directions. The link carries 4 KiB in each `delay`.
Task<std::string> call_through_relay(TransportOptions options, Duration delay, EchoRequest request) {
  const EchoServer echo;
  const auto listener = *get_runtime().get_network().listen({"127.0.0.1", 0});
  std::string recording;
  TaskGroup group;
  group.spawn(relay_connection(*listener, echo, delay, recording));
  RpcClient client(make_test_key(), options);
  EXPECT_OK(co_await client.call(listener->get_local_address(), kEchoRoute, request, {.timeout = 1h}));
  co_return recording;
}

BOTH_RUNTIMES_TEST(RpcRelay, TlsHidesTheMessages) {
  const EchoRequest request{.text = "confidential"};
  EXPECT_THAT(co_await call_through_relay({}, {}, request), HasSubstr(request.text));
  EXPECT_THAT(co_await call_through_relay({.is_tls_on_loopback_enabled = true}, {}, request),
              testing::Not(HasSubstr(request.text)));
}

SIMULATION_TEST(RpcRelay, ASlowLinkIsNotSilence) {
  EXPECT_GT((co_await call_through_relay({}, 50ms, {.data = make_zeros(kMiB)})).size(), 2 * kMiB);
}

}  // namespace
}  // namespace ridge
