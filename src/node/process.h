#pragma once

// The entry points of real server processes. Call them on the main thread, with no Runtime active and no
// other threads. They log through spdlog's default logger.

#include "node/options.h"
#include "root/format.h"

namespace ridge {

// Makes `options.data_directory` the disk of the initial node of `format` that has the name of `options`.
// It needs no network. Call it once for each initial node, when the cluster is created, and never again for a
// node that lost its disk. Fails with kAlreadyExists, changing nothing, unless the directory is new or empty.
Status format_meta_node(const MetaNodeOptions& options, const ClusterFormat& format,
                        GroupFormatter create_groups = format_groups);

// Returns a task that runs on the main loop of a node for as long as the node does.
using BackgroundTaskFactory = std::function<Task<>()>;

// Runs a metadata node until SIGTERM or SIGINT. With an empty data directory it joins the running cluster as
// a new node, and replaces the node of the same name if there is one. It waits for an unreachable cluster.
// Fails for a wrong cluster or secret, a newer format, or a directory or port that is in use.
Status run_meta_node(const MetaNodeOptions& options, BackgroundTaskFactory create_task = {});

// The same for a storage server. It formats empty target directories.
Status run_storage_server(const StorageServerOptions& options, BackgroundTaskFactory create_task = {});

}  // namespace ridge
