#include "api/mount_table.h"

#include <gtest/gtest.h>

namespace ridge {
namespace {

std::string translate_path(std::string_view path) {
  const MountTable table = MountTable::parse(
      "20 1 254:0 / / rw shared:1 - ext4 /dev/vda rw\n"
      "30 20 0:40 / /mnt/my\\040store rw shared:2 master:3 - fuse.ridge /etc/a\\134b.toml rw\n"
      "31 20 0:40 /run7 /bound rw - fuse.ridge /etc/c.toml rw\n"
      "32 31 0:41 / /bound/scratch rw - tmpfs tmpfs rw\n"
      "33 20 0:42 / /hidden rw - fuse.ridge /etc/c.toml rw\n"
      "34 33 0:43 / /hidden rw - tmpfs tmpfs rw\n");
  const std::optional<MountedPath> mounted = table.translate_path(path);
  return mounted ? mounted->config_path + " " + mounted->store_path : "none";
}

TEST(MountTableTest, TranslatesPathsInsideMounts) {
  EXPECT_EQ(translate_path("/mnt/my store"), "/etc/a\\b.toml /");
  EXPECT_EQ(translate_path("/mnt/my store/a/b"), "/etc/a\\b.toml /a/b");
  EXPECT_EQ(translate_path("/bound/a.nc"), "/etc/c.toml /run7/a.nc");
}

TEST(MountTableTest, IgnoresOtherFileSystems) {
  for (const char* path : {"", "/", "/mnt/my store2/a", "/bound/scratch/a", "/hidden/a"})
    EXPECT_EQ(translate_path(path), "none") << path;
}

TEST(MountTableTest, FindsAnAutomountOnceItIsMounted) {
  const std::string automount = "30 1 0:30 / /mnt/ridge rw - autofs systemd-1 rw\n";
  EXPECT_TRUE(MountTable::parse(automount).has_ridge_mount_or_automount());
  EXPECT_FALSE(MountTable::parse(automount).find_config_path(30));
  const MountTable table =
      MountTable::parse(automount + "31 30 0:31 / /mnt/ridge rw - fuse.ridge /m.toml rw\n");
  EXPECT_EQ(table.find_config_path(31), "/m.toml");
  EXPECT_TRUE(table.has_mount_point_name("ridge"));
  EXPECT_FALSE(table.has_mount_point_name("idge"));
  EXPECT_EQ(table.translate_path("/mnt/ridge/a").value().store_path, "/a");
}

}  // namespace
}  // namespace ridge
