#include "local/process.h"

#include <gtest/gtest.h>

#include <csignal>
#include <filesystem>

#include "config/small_file.h"
#include "local/addresses.h"
#include "runtime/real/real_runtime.h"
#include "support/result_value.h"

namespace ridge {
namespace {

class DetachedProcessTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(::mkdtemp(directory_.data()), nullptr);
    record_path_ = directory_ + "/record";
    process_ = DetachedProcess::spawn({{"/bin/sleep", "600"}, directory_ + "/log", record_path_}).value();
  }
  void TearDown() override {
    kill_process();
    std::filesystem::remove_all(directory_);
  }
  void kill_process() {
    EXPECT_TRUE(process_->send_signal(SIGKILL));
    EXPECT_TRUE(process_->wait_for_exit(std::chrono::steady_clock::now() + 60s));
  }

  std::string directory_ = testing::TempDir() + "ridge-process-XXXXXX";
  std::string record_path_;
  std::optional<DetachedProcess> process_;
};

TEST_F(DetachedProcessTest, IsFoundUntilItExits) {
  EXPECT_EQ(DetachedProcess::find(record_path_).value()->get_pid(), process_->get_pid());
  kill_process();
  EXPECT_FALSE(process_->has_succeeded());
  EXPECT_FALSE(DetachedProcess::find(record_path_).value());
}

TEST_F(DetachedProcessTest, IgnoresProcessWithSamePidAndOtherStartTime) {
  std::string record = read_text_file(record_path_).value();
  record.insert(record.find(' ') + 1, "1");
  ASSERT_TRUE(replace_private_file(record_path_, record));
  EXPECT_FALSE(DetachedProcess::find(record_path_).value());
}

TEST_F(DetachedProcessTest, IgnoresCopiedMissingAndDamagedRecords) {
  std::filesystem::create_directory(directory_ + "/copy");
  std::filesystem::copy_file(record_path_, directory_ + "/copy/record");
  EXPECT_FALSE(DetachedProcess::find(directory_ + "/copy/record").value());
  EXPECT_FALSE(DetachedProcess::find(directory_ + "/missing").value());
  for (const char* record : {"", "-1", "text"}) {
    ASSERT_TRUE(replace_private_file(record_path_, record));
    EXPECT_FALSE(DetachedProcess::find(record_path_).value()) << record;
  }
}

TEST(PortAllocatorTest, SkipsRangeWithListener) {
  RealRuntime runtime;
  const Runtime::Scope scope(runtime);
  const std::string host = choose_loopback_host();
  const uint16_t first_port = PortAllocator(host, 20000).allocate_ports(8).value().port;
  const auto listener = runtime.get_network().listen({host, static_cast<uint16_t>(first_port + 2)});
  ASSERT_TRUE(listener);
  PortAllocator allocator(host, first_port);
  EXPECT_EQ(allocator.allocate_ports(4).value().port, first_port + 3);
  EXPECT_EQ(allocator.allocate_ports(1).value().port, first_port + 7);
}

}  // namespace
}  // namespace ridge
