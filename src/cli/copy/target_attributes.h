#pragma once

#include "cli/copy/copier.h"
#include "cli/copy/endpoint.h"

namespace ridge {

// Returns what the copy of `source` gets if `user` creates it.
TargetAttributes make_target_attributes(const CopyArguments& arguments, const Credentials& user,
                                        const Attributes& source, std::vector<Xattr> xattrs);

}  // namespace ridge
