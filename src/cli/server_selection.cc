#include "cli/server_selection.h"

#include "cli/file_command.h"
#include "cluster/failure_domains.h"

namespace ridge {

CLI::Option* add_selection_options(CLI::App& command, ServerSelection& selection,
                                   const std::string& description, bool is_required) {
  const auto parse_name = [](std::string_view text) -> Result<std::string> {
    if (text.empty()) return make_error(ErrorCode::kInvalidArgument, "the name is empty");
    return std::string(text);
  };
  CLI::Option* nodes = command.add_option("NODE", selection.names, description);
  CLI::Option* domain = add_parsed_option(command, "--domain", selection.domain_name, parse_name,
                                          "All storage servers of this failure domain, instead of NODE")
                            ->type_name("NAME")
                            ->excludes(nodes);
  command.callback([=] {
    if (is_required && nodes->empty() && domain->empty()) throw CLI::RequiredError("NODE or --domain");
  });
  return domain;
}

Result<std::vector<std::string>> resolve_selection(const ClusterMap& map, const ServerSelection& selection) {
  if (!selection.domain_name.empty()) return list_domain_server_names(map, selection.domain_name);
  for (const std::string& name : selection.names) RIDGE_TRY(check_server_name(map, name));
  return selection.names;
}

}  // namespace ridge
