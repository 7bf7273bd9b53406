find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
holdup_module(analysis holdup_segment fmt::fmt nlohmann_json::nlohmann_json OpenSSL::Crypto)
