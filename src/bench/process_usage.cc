#include "bench/process_usage.h"

#include <fmt/core.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <map>
#include <sstream>
#include <string>
#include <thread>

namespace ridge {
namespace {

// Reads the lines of the form "name: number".
std::map<std::string, uint64_t> read_counters(pid_t pid, std::string_view file_name) {
  std::map<std::string, uint64_t> counters;
  std::ifstream file(fmt::format("/proc/{}/{}", pid, file_name));
  for (std::string name, rest; std::getline(file, name, ':') && std::getline(file, rest);) {
    std::istringstream(rest) >> counters[name];
  }
  return counters;
}

// The file has pairs of lines: one of names, and one of values.
uint64_t read_network_counter(const char* path, std::string_view counter_name) {
  std::ifstream file(path);
  for (std::string name_line, value_line; std::getline(file, name_line) && std::getline(file, value_line);) {
    std::istringstream names(name_line);
    std::istringstream values(value_line);
    for (std::string name, value; names >> name && values >> value;) {
      if (name == counter_name) return std::stoull(value);
    }
  }
  return 0;
}

}  // namespace

ProcessUsage get_process_usage(std::span<const pid_t> pids) {
  ProcessUsage usage;
  uint64_t max_mapped_bytes = 0;
  for (const pid_t pid : pids) {
    clockid_t clock{};
    timespec time{};
    if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) continue;
    usage.cpu_time += std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    auto io = read_counters(pid, "io");
    usage.disk_read_bytes += io["read_bytes"];
    usage.disk_written_bytes += io["write_bytes"];
    auto status = read_counters(pid, "status");
    usage.peak_memory_bytes += (std::max(status["VmHWM"], status["RssFile"]) - status["RssFile"]) * kKiB;
    max_mapped_bytes = std::max(max_mapped_bytes, status["RssFile"] * kKiB);
  }
  usage.peak_memory_bytes += max_mapped_bytes;
  return usage;
}

Duration get_machine_cpu_time() {
  std::string label;
  int64_t user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, interrupt = 0, soft_interrupt = 0;
  std::ifstream("/proc/stat") >> label >> user >> nice >> system >> idle >> io_wait >> interrupt >>
      soft_interrupt;
  return Duration(1s) * (user + nice + system + interrupt + soft_interrupt) / ::sysconf(_SC_CLK_TCK);
}

NetworkUsage get_network_usage() {
  return {read_network_counter("/proc/net/snmp", "ActiveOpens"),
          read_network_counter("/proc/net/netstat", "OutOctets")};
}

void wait_until_idle(std::span<const pid_t> pids) {
  for (Duration elapsed_time{}; elapsed_time < 5min; elapsed_time += 1s) {
    const Duration start_cpu_time = get_process_usage(pids).cpu_time;
    std::this_thread::sleep_for(1s);
    if (get_process_usage(pids).cpu_time - start_cpu_time < 800ms) return;
  }
}

}  // namespace ridge
