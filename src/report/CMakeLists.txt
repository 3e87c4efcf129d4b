find_package(nlohmann_json REQUIRED GLOBAL)

ridge_add_library(report nlohmann_json::nlohmann_json ridge_admin)
