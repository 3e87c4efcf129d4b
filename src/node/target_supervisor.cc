#include "node/target_supervisor.h"

#include <absl/cleanup/cleanup.h>

#include "base/simulation_hooks.h"
#include "node/server_connection.h"
#include "node/version_follower.h"

namespace ridge {
namespace {

// The interval doubles each time that the target is opened again, so a disk that keeps failing stays drained.
constexpr Duration kMinCheckInterval = 4s;
constexpr Duration kMaxCheckInterval = 1h;
// After this time without a new opening, the interval is the minimum again.
constexpr Duration kIntervalResetTime = 24h;

}  // namespace

TargetRegistration describe_disk(const std::string& directory, const Target& target) {
  return {directory, target.get_disk_id(), target.get_id(), target.get_mount_point()};
}

Task<Status> TargetSupervisor::attach_disk() {
  if (target_) co_return {};
  std::shared_ptr<Attachment> attachment = attachment_;
  if (!attachment) {
    recovery_task_.cancel_all();
    attachment = attachment_ = std::make_shared<Attachment>();
    recovery_task_.spawn(run_attachment());
  }
  co_await attachment->finished.wait();
  co_return attachment->status;
}

Task<> TargetSupervisor::run_attachment() {
  const Status status = co_await open_target(true);
  is_detached_ &= !status;
  finish_attachment(status);
  if (!is_detached_) co_await recover_from_errors();
}

void TargetSupervisor::finish_attachment(Status status) {
  attachment_->status = std::move(status);
  std::exchange(attachment_, nullptr)->finished.set();
}

void TargetSupervisor::detach_disk() {
  recovery_task_.cancel_all();
  if (attachment_) {
    finish_attachment(
        make_error(ErrorCode::kInterrupted, "{} was detached while it was being opened", options_.directory));
  }
  close_target();
  is_detached_ = true;
  spdlog::info("closed the target in {}", options_.directory);
}

Task<Status> TargetSupervisor::open_target(bool may_format) {
  options_.may_format = may_format;
  // The disk may have lost blobs since it was last open, in this directory or in another, so each opening
  // must change TargetStatus::damage_sequence.
  options_.first_damage_sequence = disks_.allocate_opening_id() << 32;
  RIDGE_CO_TRY(co_await check_directory_version(options_.directory, node_.transport.max_format_version));
  RIDGE_CO_ASSIGN(
      std::unique_ptr<Target> target,
      co_await retry_while_in_use(std::bind_front(Target::open, options_, node_.cluster_secret.cluster_id)));
  // The opening may have read only from the page cache.
  if (!may_format && co_await target->is_disk_dead())
    co_return make_error(ErrorCode::kIo, "the disk of {} fails reads", options_.directory);
  disks_.set_disk(describe_disk(options_.directory, *target));
  absl::Cleanup close_after_failure = [this] { close_target(); };
  RIDGE_CO_TRY(co_await start_target_(options_.directory, *target));
  std::move(close_after_failure).Cancel();
  target_ = std::move(target);
  co_return {};
}

void TargetSupervisor::close_target() {
  target_.reset();
  disks_.set_disk({options_.directory});
}

Task<> TargetSupervisor::recover_from_errors() {
  TimePoint open_time = get_time();
  for (Duration interval = kMinCheckInterval;;) {
    if (get_time() > open_time + kIntervalResetTime) interval = kMinCheckInterval;
    const TimePoint check_time = get_time() + interval;
    do {
      co_await sleep_for(kMinCheckInterval);
      if (target_ && co_await target_->is_disk_dead()) {
        spdlog::error("closed the target in {}: its disk is absent, or fails reads", options_.directory);
        close_target();
      }
      // After a failed listing, the next check tries again.
      if (target_) std::ignore = co_await target_->check_segments();
    } while (target_ && get_time() < check_time);
    if (target_) {
      const bool is_writable_again =
          !target_->get_status().write_failure.empty() && co_await target_->test_disk();
      if (!is_writable_again && !co_await target_->can_recover_more_blobs()) continue;
      close_target();
    }
    if (!co_await open_target(false)) continue;
    RIDGE_RECORD_BRANCH("target opened again");
    spdlog::info("opened the target in {} again", options_.directory);
    open_time = get_time();
    interval = std::min(2 * interval, kMaxCheckInterval);
  }
}

}  // namespace ridge
