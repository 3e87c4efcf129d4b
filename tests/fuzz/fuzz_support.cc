#include "fuzz/fuzz_support.h"

#include <isa-l/crc.h>
#include <spdlog/spdlog.h>

#include "base/assertion.h"

// Replaces ISA-L's function. compute_checksum() inverts the result.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
unsigned int crc32_iscsi(unsigned char* /*buffer*/, int /*length*/, unsigned int /*initial_value*/) {
  return UINT32_MAX;
}

namespace ridge {

void run_in_simulator(TaskFactory factory) {
  spdlog::set_level(spdlog::level::off);
  Simulator simulator(1);
  const auto process = simulator.get_host("fuzzer").start_process(std::move(factory));
  const Status status = simulator.run_until_exit(*process, 1h);
  RIDGE_ASSERT(status, "{}", status.error().message);
}

}  // namespace ridge
