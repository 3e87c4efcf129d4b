#pragma once

// The TreeOperation and the requests of `ridge du`.

#include "meta/jobs/tree_operation.h"

namespace ridge {

Task<Status> measure_tree_files(TreeStep& step, std::span<const NamedEntry> files, TreePageResult& result);

Task<Result<TreePageResult>> handle_measure_files(Shard& shard, const Identity& identity,
                                                  MeasureFilesRequest request);
Task<Result<GetTreeTotalsRequest::Reply>> handle_get_tree_totals(Shard& shard, const Identity& identity,
                                                                 GetTreeTotalsRequest request);

}  // namespace ridge
