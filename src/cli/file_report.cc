#include "cli/file_report.h"

#include "config/quantities.h"

namespace ridge {

void FileReport::write_result(FileName name, const char* result, std::string_view reason, Json fields) {
  constexpr size_t kCommonMemberCount = 4;
  Json object = make_json_object(kCommonMemberCount + fields.size());
  object["path"] = name.path;
  object["result"] = result;
  object["reason"] = reason;
  for (const auto& [key, value] : fields.items()) object[key] = std::move(value);
  if (options_.is_dry_run) object["dry_run"] = true;
  output_.write_json(object);
}

void FileReport::add_success(FileName name, std::string_view description, Json fields) {
  ++success_count_;
  if (options_.is_json) return write_result(name, "ok", "", std::move(fields));
  if (options_.is_quiet && !options_.is_dry_run) return;
  output_.write_line(
      fmt::format("{}: {}{}", name.text, description, options_.is_dry_run ? " (dry run)" : ""));
}

void FileReport::add_object(const Json& object, std::string_view line) {
  ++success_count_;
  if (options_.is_json) return output_.write_json(object);
  output_.write_line(line);
}

void FileReport::add_failure(FileName name, const Error& error, const Json& fields) {
  const bool is_refusal = error.code == ErrorCode::kRefused || error.code == ErrorCode::kAlreadyExists;
  ++(is_refusal ? refusal_count_ : error_count_);
  const std::string line = fmt::format("{}: {}{}", name.text, is_refusal ? "refused: " : "", error.message);
  if (first_failure_.empty()) first_failure_ = line;
  if (!options_.is_json) return print_error(line);
  write_result(name, is_refusal ? "refused" : "error", error.message, fields);
}

std::string FileReport::format_counts() const {
  return fmt::format("{} done, {} refused, {} failed", success_count_, refusal_count_, error_count_);
}

std::string FileReport::format_progress() const {
  const double elapsed_s = to_seconds(get_time() - start_time_);
  const auto get_rate = [&](uint64_t count) {
    return static_cast<uint64_t>(static_cast<double>(count) / elapsed_s);
  };
  std::string text = fmt::format("{} ({} files/s)", format_counts(), get_rate(success_count_));
  if (byte_count_ > 0)
    text += fmt::format(", {} ({}/s)", format_size(byte_count_), format_size(get_rate(byte_count_)));
  return text;
}

void FileReport::print_summary() const {
  if (options_.is_json) return print_error(fmt::format("{}; the first: {}", format_counts(), first_failure_));
  if (get_result_count() > 1) print_error(format_counts());
}

}  // namespace ridge
