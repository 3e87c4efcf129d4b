#include "config/block_device.h"

#include <gtest/gtest.h>

#include <fstream>

namespace ridge {
namespace {

namespace fs = std::filesystem;

// Builds a directory tree like that of sysfs.
class BlockDeviceTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(::mkdtemp(root_.data()), nullptr); }
  void TearDown() override { fs::remove_all(root_); }

  fs::path add_device(const std::string& name, int rotational, const std::string& model = "ST20000NM007D") {
    fs::path path = root_ + "/devices/" + name;
    for (const char* child : {"queue", "device", "slaves", "part1"}) fs::create_directories(path / child);
    std::ofstream(path / "queue/rotational") << rotational << '\n';
    std::ofstream(path / "device/model") << model << '\n';
    std::ofstream(path / "part1/partition") << "1\n";
    return path;
  }

  std::string root_ = testing::TempDir() + "ridge-sysfs-XXXXXX";
};

TEST_F(BlockDeviceTest, OnlyPhysicalDisksRotate) {
  EXPECT_TRUE(is_device_rotational(add_device("pci0/ata1/block/sda", 1)));
  EXPECT_TRUE(is_device_rotational(add_device("pci0/ata2/block/sdb", 1) / "part1"));
  EXPECT_FALSE(is_device_rotational(add_device("pci0/nvme/nvme0n1", 0)));
  EXPECT_FALSE(is_device_rotational(add_device("pci0/virtio2/block/vda", 1)));
  EXPECT_FALSE(is_device_rotational(add_device("pci0/ata3/block/sdc", 1, "QEMU HARDDISK")));
  EXPECT_FALSE(is_device_rotational(add_device("virtual/block/loop0", 1)));
  EXPECT_FALSE(is_device_rotational(root_ + "/absent"));
}

TEST_F(BlockDeviceTest, MappedDeviceFollowsItsMembers) {
  const fs::path volume = add_device("virtual/block/dm-0", 1);
  fs::create_symlink(add_device("pci0/virtio2/block/vda", 1) / "part1", volume / "slaves/vda1");
  EXPECT_FALSE(is_device_rotational(volume));
  fs::create_symlink(add_device("pci0/ata1/block/sda", 1) / "part1", volume / "slaves/sda1");
  EXPECT_TRUE(is_device_rotational(volume));
}

}  // namespace
}  // namespace ridge
