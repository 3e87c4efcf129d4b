// Uses the library while the process exits. Usage: exit_program put|global|cleanup|abandon|report|write PATH.

#include <openssl/crypto.h>

#include <cstdlib>
#include <optional>
#include <string>

#include "ridge/ridge_cpp.h"

namespace {

ridge_client* connected_client = nullptr;
std::optional<ridgefs::File> global_file;
ridge_file* failed_file = nullptr;

// Leaves `failed_file` open with an unreported failure. The quota of `path` must be below 3 MiB.
int fail_background_save(const char* path) {
  const std::string data(3 << 20, 'n');
  ridge_file* other_file = nullptr;
  if (ridge_open(connected_client, path, O_WRONLY, 0, &failed_file) < 0 ||
      ridge_open(connected_client, path, O_WRONLY, 0, &other_file) < 0 ||
      ridge_write(failed_file, data.data(), data.size(), 0) < 0)
    return 1;
  // This waits for the save, but reports nothing to the handle that wrote.
  return ridge_close(other_file) == -EDQUOT ? 0 : 1;
}

void close_failed_file() {
  if (ridge_close(failed_file) != -EDQUOT) std::_Exit(1);
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string_view mode = arguments[1];
  const std::string_view data = "contents";
  if (mode == "report" && std::atexit(close_failed_file) != 0) return 1;
  if (ridge_connect(nullptr, &connected_client) < 0) return 1;
  if (mode == "abandon" || mode == "report") return fail_background_save(arguments[2]);
  if (mode == "write") {
    ridge_file* file = nullptr;
    if (ridge_open(connected_client, arguments[2], O_WRONLY | O_CREAT, 0644, &file) < 0) return 1;
    // exit() does not run the destructor.
    const ridgefs::File open_file(file);
    const std::string buffered_data(3 << 20, 'n');
    std::exit(ridge_write(file, buffered_data.data(), buffered_data.size(), 0));
  }
  if (mode == "global") {
    ridge_file* file = nullptr;
    if (ridge_open(connected_client, arguments[2], O_WRONLY | O_CREAT, 0644, &file) < 0) return 1;
    global_file.emplace(file);
    ridge_disconnect(connected_client);
    return ridge_write(file, data.data(), data.size(), 0);
  }
  if (ridge_put(connected_client, arguments[2], data.data(), data.size()) < 0) return 1;
  if (mode == "put") return 0;
  OPENSSL_cleanup();
  return ridge_put(connected_client, arguments[2], "", 0) == -ENOTCONN ? 0 : 1;
}
