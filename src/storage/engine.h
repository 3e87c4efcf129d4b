#pragma once

#include <memory>

#include "storage/blob_index.h"
#include "storage/blob_reader.h"
#include "storage/damage_tracking.h"
#include "storage/disk_scheduler.h"
#include "storage/segment_writer.h"
#include "storage/space_budget.h"
#include "storage/target.h"
#include "storage/target_directory.h"

namespace ridge::storage {

// The parts of the segment engine of one target, which requests, compaction and scrub share.
struct Engine {
  Engine(std::unique_ptr<TargetDirectory> open_directory, BlobIndex recovered_index,
         const TargetOptions& options)
      : profile(options.is_rotational ? kRotationalProfile : kFlashProfile),
        directory(std::move(open_directory)),
        index(std::move(recovered_index)),
        budget(directory->get_path(), options.capacity_bytes, options.max_index_bytes, profile, index),
        scheduler(profile),
        reader(*directory, index, scheduler),
        writer(*directory, index, budget, profile, scheduler.get_elevator()) {
    index.set_damage_observer([this] { damage_file.request_write(); });
  }

  // Runs a small disk operation with a permit of the scheduler.
  Task<Status> run_maintenance(Task<Status> operation) {
    const DiskScheduler::Permit permit = co_await scheduler.acquire_read(DiskClass::kScrub, kDiskBlockSize);
    co_return co_await operation;
  }

  const MediaProfile profile;
  std::unique_ptr<TargetDirectory> directory;
  BlobIndex index;
  SpaceBudget budget;
  DiskScheduler scheduler;
  BlobReader reader;
  ListFile damage_file = make_damage_file(*directory, index);
  SegmentWriter writer;
};

}  // namespace ridge::storage
