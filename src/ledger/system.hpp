// What supervising processes needs of the operating system. Failures throw Error.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"

namespace holdup::ledger {

// On this thread. A write to a closed socket then fails, and does not end the process.
void block_signals();
Descriptor open_path(const std::filesystem::path& path, int flags);
// Adds what comes next in the file to `bytes`, until they have that size or it ends.
void read_up_to(const Descriptor& file, const std::filesystem::path& path, std::size_t size, std::string& bytes);
std::string read_file(const std::filesystem::path& path);
// Atomic, and durable when it returns.
void replace_file(const std::filesystem::path& path, std::string_view bytes);
// Checks that a server could listen there now, and returns the host's IP address as a URL spells it.
std::string check_listenable(const std::string& host, int port);

}  // namespace holdup::ledger
