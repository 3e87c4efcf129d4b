#pragma once

#include <sys/types.h>

#include <cstdint>
#include <span>

#include "base/units.h"

namespace ridge {

// Totals over processes, from /proc.
struct ProcessUsage {
  Duration cpu_time{};  // User and system, of all threads.
  uint64_t disk_read_bytes = 0;
  uint64_t disk_written_bytes = 0;
  // The sum of each process's own peak, with mapped program text counted once. The real peak is not higher.
  uint64_t peak_memory_bytes = 0;
};

// Processes that no longer exist are skipped.
ProcessUsage get_process_usage(std::span<const pid_t> pids);

// Returns the busy time of all cores, including interrupts, kernel threads and unrelated programs.
Duration get_machine_cpu_time();

// Totals of the network namespace, unrelated programs included.
struct NetworkUsage {
  uint64_t opened_connection_count = 0;  // Outgoing TCP connections.
  uint64_t sent_bytes = 0;               // With IP and TCP headers, on all interfaces.
};
NetworkUsage get_network_usage();

// Returns after the first second in which the processes together use less than 0.8 s of CPU time, or after
// five minutes.
void wait_until_idle(std::span<const pid_t> pids);

}  // namespace ridge
