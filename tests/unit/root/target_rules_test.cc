#include "root/target_rules.h"

#include <gtest/gtest.h>

namespace ridge {
namespace {

TEST(TargetRules, ReconcilesAfterRestartDamageOrFailureOnly) {
  TargetRecord target;
  apply_probe_answer(target, 1, {});
  apply_probe_answer(target, 1, {});
  EXPECT_EQ(target.info.reconcile_sequence, 1);
  apply_probe_answer(target, 2, {});
  EXPECT_EQ(target.info.reconcile_sequence, 2);
  apply_probe_answer(target, 2, {.damage_sequence = 1});
  EXPECT_EQ(target.info.reconcile_sequence, 3);
  mark_target_down(target);
  apply_probe_answer(target, 2, {.damage_sequence = 1});
  EXPECT_EQ(target.info.reconcile_sequence, 3);
  mark_target_failed(target);
  apply_probe_answer(target, 2, {.damage_sequence = 1});
  EXPECT_EQ(target.info.reconcile_sequence, 4);
}

TEST(TargetRules, FillingATargetChangesItsEntryFewTimesAndEndsAtZero) {
  TargetRecord target;
  int change_count = 0;
  for (uint64_t available_gib = 10'001; available_gib-- > 0;) {
    const uint64_t old_bytes = target.info.available_bytes;
    apply_probe_answer(target, 1, {.capacity_bytes = 10'000 * kGiB, .available_bytes = available_gib * kGiB});
    change_count += target.info.available_bytes != old_bytes;
  }
  EXPECT_LT(change_count, 80);
  EXPECT_EQ(target.info.available_bytes, 0);
}

TEST(TargetRules, WriteFailureDrainsUntilRestart) {
  TargetRecord target;
  apply_probe_answer(target, 1, {.write_failure = "EIO"});
  EXPECT_TRUE(target.info.is_draining);
  apply_server_action(target, ServerAction::kEnable, true);
  EXPECT_TRUE(target.info.is_draining);
  apply_probe_answer(target, 2, {});
  EXPECT_FALSE(target.info.is_draining);
}

}  // namespace
}  // namespace ridge
