find_package(nlohmann_json REQUIRED GLOBAL)

ridge_add_library(bench nlohmann_json::nlohmann_json ridge_admin ridge_client ridge_config ridge_local)
