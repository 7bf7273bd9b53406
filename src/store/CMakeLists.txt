find_package(spdlog REQUIRED)
holdup_module(store holdup_segment spdlog::spdlog zstd)
