#include "unit/rpc/echo_service.h"

namespace ridge {
namespace {

using testing::HasSubstr;

// Concurrent calls with sizes around each of the reader's buffer sizes.
Task<> check_mixed_calls(TransportOptions server_options, TransportOptions client_options) {
  EchoServer echo(server_options);
  RpcClient client(make_test_key(), client_options);
  std::vector<EchoRequest> requests;
  std::vector<Task<Result<EchoReply>>> calls;
  std::vector<std::string> expected_texts;
  for (size_t index = 0; index < 600; ++index) {
    auto& random = get_runtime().get_random();
    EchoRequest request{.text = make_random_text(random() % (size_t{1} << random() % 15))};
    for (size_t count = random() % 4; count > 0; --count) {
      request.data.append(Bytes::take_string(make_random_text(random() % (size_t{1} << random() % 17))));
    }
    if (index == 300) request.data.append(Bytes::take_string(make_random_text(9 * kMiB)));
    calls.push_back(echo.call(client, request));
    expected_texts.push_back(request.text);
    requests.push_back(std::move(request));
  }
  const auto replies = co_await when_all(std::move(calls));
  for (size_t index = 0; index < replies.size(); ++index) {
    CO_ASSERT_OK(replies[index]);
    EXPECT_TRUE(replies[index]->text == requests[index].text);
    EXPECT_TRUE(replies[index]->data.to_string() == requests[index].data.to_string());
    EXPECT_EQ(replies[index]->caller_user_id, 1000U);
  }
  EXPECT_TRUE(echo.started_texts == expected_texts);
  EXPECT_EQ(client.get_connection_count(), 1U);
}

BOTH_RUNTIMES_TEST(RpcCall, DeliversMixedSizesInOrder) { return check_mixed_calls({}, {}); }

BOTH_RUNTIMES_TEST(RpcCall, UsesTlsThatTheServerRequires) {
  return check_mixed_calls({.is_tls_on_loopback_enabled = true}, {.is_tls_enabled = false});
}

BOTH_RUNTIMES_TEST(RpcCall, UsesTlsThatTheClientRequires) {
  return check_mixed_calls({.is_tls_enabled = false}, {.is_tls_on_loopback_enabled = true});
}

// The same results are expected through a connection and through the local shortcut.
Task<> check_errors(bool is_local) {
  EchoServer echo;
  RpcClient client(make_test_key(Role::kMount));
  const Address address = echo.server.get_local_address();
  if (is_local) client.set_local_server(address, echo.server);

  const auto failed = co_await echo.call(client, {.text = "file", .should_fail = true});
  EXPECT_ERROR(failed, ErrorCode::kNotFound);
  EXPECT_EQ(failed.error().message, "no file");
  EXPECT_ERROR(co_await client.call(address, Route{8}, EchoRequest()), ErrorCode::kNotLeader);
  EXPECT_ERROR(co_await client.call(address, kEchoRoute, AdminRequest()), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await client.call_encoded(address, kEchoRoute, 92, {}, {}), ErrorCode::kUnsupported);
  EXPECT_ERROR(co_await client.call_encoded(address, kEchoRoute, EchoRequest::kMethod, {"\xff"}, {}),
               ErrorCode::kProtocol);
  EXPECT_ERROR(co_await echo.call(client, {.data = make_zeros(kMaxAttachmentSize + 1)}),
               ErrorCode::kTooLarge);
  EXPECT_ERROR(co_await echo.call(client, {.text = std::string(kMaxMessageSize, 'x')}), ErrorCode::kTooLarge);
  EXPECT_ERROR(co_await echo.call(client, {.extra_reply_size = kMaxAttachmentSize + 1}),
               ErrorCode::kTooLarge);
  EXPECT_ERROR(co_await echo.call(client, {.delay = 1h}, {.timeout = 20ms}), ErrorCode::kTimeout);
  EXPECT_OK(
      co_await echo.call(client, {.data = make_zeros(kMaxAttachmentSize)}, {.timeout = Duration::max()}));
  EXPECT_EQ(client.get_connection_count(), is_local ? 0U : 1U);

  std::optional<Result<EchoReply>> cancelled;
  TaskGroup group;
  echo.started_texts.clear();
  group.spawn(store_result(echo.call(client, {.delay = 1h}), cancelled));
  CO_ASSERT_TRUE(co_await wait_until([&] { return !echo.started_texts.empty(); }));
  echo.service.reset();
  co_await group.join();
  EXPECT_ERROR(*cancelled, ErrorCode::kNotLeader);
}

BOTH_RUNTIMES_TEST(RpcCall, ReportsErrors) { return check_errors(false); }
BOTH_RUNTIMES_TEST(RpcCall, ReportsErrorsOfLocalServer) { return check_errors(true); }

BOTH_RUNTIMES_TEST(RpcCall, FinishesHandlerAfterCallerDisconnects) {
  EchoServer echo;
  {
    RpcClient client(make_test_key());
    std::optional<Result<EchoReply>> reply;
    TaskGroup group;
    group.spawn(store_result(echo.call(client, {.delay = 200ms}), reply));
    CO_ASSERT_TRUE(co_await wait_until([&] { return !echo.started_texts.empty(); }));
  }
  EXPECT_TRUE(co_await wait_until([&] { return echo.finished_count == 1; }));
}

BOTH_RUNTIMES_TEST(RpcCall, ReconnectsAfterServerRestart) {
  std::optional<EchoServer> echo(std::in_place);
  const Address address = echo->server.get_local_address();
  RpcClient client(make_test_key());
  EXPECT_OK(co_await echo->call(client, {}));
  echo.reset();
  CO_ASSERT_TRUE(co_await wait_until([&] { return client.get_connection_count() == 0; }));
  const auto refused = co_await client.call(address, kEchoRoute, EchoRequest());
  EXPECT_ERROR(refused, ErrorCode::kUnreachable);
  EXPECT_THAT(refused.error().message,
              testing::AllOf(HasSubstr(format_address(address)), HasSubstr("refused")));
  echo.emplace(TransportOptions(), ServerLimits(), address);
  EXPECT_OK(co_await echo->call(client, {}));
}

BOTH_RUNTIMES_TEST(RpcAuthentication, NamesTheCauseOfARefusal) {
  EchoServer echo;
  Key raised_role = make_test_key(Role::kUser);
  raised_role.identity.role = Role::kServer;
  const Key revoked_key = derive_key(kTestSecret, {.key_id = 9});
  echo.server.revoke_keys(std::array{revoked_key.identity.key_id});
  const std::vector<std::pair<Key, std::string>> cases = {
      {derive_key({.cluster_id = kTestSecret.cluster_id}, {}), "wrong key"},
      {raised_role, "wrong key"},
      {derive_key({.cluster_id = 43, .secret = kTestSecret.secret}, {}), "wrong cluster"},
      {revoked_key, "revoked"}};
  for (const auto& [key, expected_text] : cases) {
    RpcClient client(key);
    const auto reply = co_await echo.call(client, {});
    EXPECT_ERROR(reply, ErrorCode::kUnauthenticated);
    EXPECT_THAT(reply.error().message, HasSubstr(expected_text));
  }
  EXPECT_TRUE(echo.started_texts.empty());
}

BOTH_RUNTIMES_TEST(RpcAuthentication, RevokesKeyOfOpenConnection) {
  EchoServer echo;
  RpcClient client(make_test_key());
  EXPECT_OK(co_await echo.call(client, {}));
  echo.server.revoke_keys(std::array{make_test_key().identity.key_id});
  EXPECT_ERROR(co_await echo.call(client, {}), ErrorCode::kUnauthenticated);
}

TEST(Key, SurvivesItsTextForm) {
  const Key key =
      derive_key(kTestSecret, {.role = Role::kUser, .user_id = 7, .group_ids = {0, 8}, .name = "a\n\xff"});
  const Result<Key> parsed = parse_key(" " + format_key(key) + "\r\n");
  ASSERT_TRUE(parsed);
  EXPECT_EQ(encode(*parsed), encode(key));
  EXPECT_EQ(parse_cluster_secret(format_cluster_secret(kTestSecret))->secret, kTestSecret.secret);
}

TEST(Key, RefusesAlteredText) {
  std::string text = format_key(make_test_key());
  EXPECT_ERROR(parse_key(text.substr(0, text.size() - 4)), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(parse_key(format_cluster_secret(kTestSecret)), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(parse_key(""), ErrorCode::kInvalidArgument);
  text[30] = text[30] == 'A' ? 'B' : 'A';
  EXPECT_ERROR(parse_key(text), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace ridge
