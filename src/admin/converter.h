#pragma once

#include "admin/file_admin.h"
#include "admin/layout_fetcher.h"
#include "admin/space_admission.h"

namespace ridge {

// FileAdmin::convert_mirrors() for a valid `policy`.
Task<Result<bool>> run_conversion(FileAdmin& admin, const LayoutFetcher& fetcher, PoolAdmissions& admission,
                                  InodeId inode_id, Policy policy, ConversionOptions options);

}  // namespace ridge
