find_package(spdlog REQUIRED)
holdup_module(ledger holdup_wire spdlog::spdlog)
