#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>

#include "config/client_config.h"
#include "config/cluster_files.h"
#include "config/small_file.h"
#include "runtime/real/real_runtime.h"
#include "support/result_value.h"

namespace ridge {
namespace {

using testing::HasSubstr;

class ConfigFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(::mkdtemp(directory_.data()), nullptr);
    NodeConfig config;
    config.node.meta_addresses = {{"meta-a", 7600}, {"::1", 7700}};
    config.root.failure_delay = 90s;
    config.format.domain_count = 12;
    ASSERT_TRUE(create_cluster_files(directory_, config));
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::string get_path(const std::string& name) const { return directory_ + "/" + name; }
  std::string read_file(const std::string& name) const { return read_text_file(get_path(name)).value(); }
  std::string write_file(const std::string& name, const std::string& contents) const {
    EXPECT_TRUE(replace_private_file(get_path(name), contents));
    return get_path(name);
  }
  std::string get_client_error(const std::string& contents) const {
    const Result<ConnectionOptions> options = load_client_config(write_file("test.toml", contents));
    return options ? "no error" : options.error().message;
  }

  RealRuntime runtime_;
  Runtime::Scope scope_{runtime_};
  std::string directory_ = testing::TempDir() + "ridge-config-XXXXXX";
};

TEST_F(ConfigFilesTest, CreatedFilesArePrivateAndBelongToOneCluster) {
  const ConnectionOptions client = load_client_config(get_path(kClientConfigName)).value();
  const NodeConfig node = load_node_config(get_path(kNodeConfigName)).value();
  EXPECT_EQ(client.meta_addresses, node.node.meta_addresses);
  EXPECT_EQ(client.key.secret, derive_key(node.node.cluster_secret, client.key.identity).secret);
  EXPECT_EQ(client.key.identity.role, Role::kAdmin);
  EXPECT_EQ(node.root.failure_delay, 90s);
  EXPECT_EQ(node.format.domain_count, 12);
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    EXPECT_EQ(static_cast<int>(entry.status().permissions()), 0600) << entry.path();
  }
}

TEST_F(ConfigFilesTest, ReadsTheFailureDelaysOfPools) {
  const auto load_setting = [&](const std::string& value) {
    return load_node_config(
        write_file("test.toml", "pool_failure_delay = " + value + "\n" + read_file(kNodeConfigName)));
  };
  const std::map<std::string, Duration> expected = {{"disk", 2h}, {"flash", 30s}};
  EXPECT_EQ(load_setting(R"({ disk = "2h", flash = 30 })").value().root.pool_failure_delays, expected);
  for (const char* value : {R"("2h")", R"({ disk = "0s" })", "{ disk = true }", R"({ "a b" = "2h" })"})
    EXPECT_THAT(load_setting(value).error().message, HasSubstr("pool_failure_delay"));
}

TEST_F(ConfigFilesTest, MediaAndNotThePoolNameMakesTargetsRotational) {
  NodeConfig config{.pool_name = "disk", .target_directories = {"/proc/absent"}};
  EXPECT_FALSE(make_storage_server_options(config).value().targets.front().is_rotational);
  config.pool_name = "archive";
  config.media = "disk";
  EXPECT_TRUE(make_storage_server_options(config).value().targets.front().is_rotational);
}

TEST_F(ConfigFilesTest, NeverReplacesSecret) {
  const std::string secret = read_file(kSecretFileName);
  EXPECT_TRUE(create_cluster_files(directory_, {}).has_error_code(ErrorCode::kAlreadyExists));
  EXPECT_TRUE(create_private_file(get_path(kSecretFileName), "x").has_error_code(ErrorCode::kAlreadyExists));
  EXPECT_EQ(read_file(kSecretFileName), secret);
}

TEST_F(ConfigFilesTest, RefusesWorldReadableSecret) {
  ASSERT_EQ(::chmod(get_path(kSecretFileName).c_str(), 0644), 0);
  EXPECT_THAT(load_node_config(get_path(kNodeConfigName)).error().message, HasSubstr("chmod o="));
}

TEST_F(ConfigFilesTest, AcceptsByteOrderMarkAndCarriageReturnsAndKeyFile) {
  const ConnectionOptions expected = load_client_config(get_path(kClientConfigName)).value();
  write_file("admin.key", std::string(kByteOrderMark) + format_key(expected.key) + "\r\n");
  const std::string text =
      "meta = 'host:1'\r\nkey_file = 'admin.key'\r\nconnect_timeout = 3\r\nrequest_timeout = '2m'";
  const ConnectionOptions options =
      load_client_config(write_file("test.toml", std::string(kByteOrderMark) + text)).value();
  EXPECT_EQ(options.key.secret, expected.key.secret);
  EXPECT_EQ(options.meta_addresses, (std::vector<Address>{{"host", 1}}));
  EXPECT_EQ(options.connect_timeout, 3s);
  EXPECT_EQ(options.shard_timeout, 2min);
}

TEST_F(ConfigFilesTest, ErrorsNameLineAndKey) {
  const std::string valid = read_file(kClientConfigName);
  EXPECT_THAT(get_client_error(valid + "tsl = false\n"), HasSubstr("test.toml:4: unknown setting 'tsl'"));
  EXPECT_THAT(get_client_error(valid + "tls = 'no'\n"),
              HasSubstr("test.toml:4: tls: expected true or false"));
  EXPECT_THAT(get_client_error(valid + "connect_timeout = '0s'\n"),
              HasSubstr(":4: connect_timeout: invalid duration"));
  EXPECT_THAT(get_client_error(valid + "key_file = 'x'\n"), HasSubstr("exactly one of key and key_file"));
  EXPECT_THAT(get_client_error(valid + "tls =\n"), HasSubstr("test.toml:4: invalid TOML"));
  EXPECT_THAT(get_client_error(absl::StrReplaceAll(valid, {{"meta =", "meat ="}})),
              HasSubstr("unknown setting 'meat'"));
  EXPECT_THAT(get_client_error(absl::StrReplaceAll(valid, {{":7600", ":76000"}})), HasSubstr(":2: meta: "));
  EXPECT_THAT(get_client_error(""), HasSubstr("meta: this setting is required"));
  EXPECT_THAT(get_client_error("meta = []\nkey = 'x'"), HasSubstr("non-empty array"));
  EXPECT_THAT(get_client_error("meta = 'a:1'\nkey_file = 'missing'"), HasSubstr("/missing: No such file"));
  EXPECT_THAT(get_client_error(std::string(2 * kMiB, '#')), HasSubstr("limit of 1 MiB"));
  EXPECT_THAT(load_node_config(get_path(kClientConfigName)).error().message,
              HasSubstr("is a client configuration"));
}

TEST_F(ConfigFilesTest, MetaNodeTakesNameOrAddressFromList) {
  NodeConfig config = load_node_config(get_path(kNodeConfigName)).value();
  config.data_directory = "data";
  config.node.name = "meta-1";
  EXPECT_EQ(make_meta_node_options(config).value().node.address, (Address{"::1", 7700}));
  config.node.name = "meta-2";
  EXPECT_FALSE(make_meta_node_options(config));
  config.node.name.clear();
  config.node.address = {"meta-a", 7600};
  EXPECT_EQ(make_meta_node_options(config).value().node.name, "meta-0");
}

TEST_F(ConfigFilesTest, RebalanceIntervalMayBeZero) {
  const std::string text = read_file(kNodeConfigName) + "rebalance_interval = '0s'\n";
  const Result<NodeConfig> config = load_node_config(write_file("test.toml", text));
  ASSERT_TRUE(config);
  EXPECT_EQ(config->files.rebalance_interval, 0s);
}

TEST_F(ConfigFilesTest, AddressWithoutPortServesBothRoles) {
  const std::string text =
      "meta = ['[::1]', 'b']\nsecret_file = 'cluster.secret'\naddress = 'b'\ndata_directory = 'm'\ntargets = "
      "'t'";
  const NodeConfig config = load_node_config(write_file("test.toml", text)).value();
  EXPECT_EQ(config.node.meta_addresses, (std::vector<Address>{{"::1", 7600}, {"b", 7600}}));
  EXPECT_EQ(make_meta_node_options(config).value().node.name, "meta-1");
  EXPECT_EQ(make_meta_node_options(config).value().node.address, (Address{"b", 7600}));
  EXPECT_EQ(make_storage_server_options(config).value().node.address, (Address{"b", 7700}));
  for (const std::string address : {"a:1,b:1", "a b", "::1", "http://a:1"})
    EXPECT_THAT(get_client_error("meta = '" + address + "'"), HasSubstr("invalid address '" + address));
}

TEST_F(ConfigFilesTest, TargetDirectoriesAreNormalizedAndRelativeToFile) {
  const std::string text =
      read_file(kNodeConfigName) + "targets = ['./a/', '/disk//b']\ntarget_capacity = '2GiB'\n";
  const StorageServerOptions options =
      make_storage_server_options(load_node_config(write_file("test.toml", text)).value()).value();
  ASSERT_EQ(options.targets.size(), 2);
  EXPECT_EQ(options.targets[0].directory, get_path("a"));
  EXPECT_EQ(options.targets[1].directory, "/disk/b");
  EXPECT_EQ(options.targets[1].capacity_bytes, 2 * kGiB);
}

}  // namespace
}  // namespace ridge
