// What supervising processes needs of the operating system. Failures throw Error.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace holdup::ledger {

// Returns `result`, unless it is negative: then errno says why one "cannot `action`".
int check_call(int result, std::string_view action);

// Owns a file descriptor.
class Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(const std::filesystem::path& path, int flags);
  Descriptor(const Descriptor&) = delete;
  ~Descriptor();

  int number() const { return number_; }

 private:
  int number_;
};

// On this thread. A write to a closed socket then fails, and does not end the process.
void block_signals();
std::string read_file(const std::filesystem::path& path);
// Atomic, and durable when it returns.
void replace_file(const std::filesystem::path& path, std::string_view bytes);
// Checks that a server could listen there now, and returns the host's IP address as a URL spells it.
std::string check_listenable(const std::string& host, int port);

}  // namespace holdup::ledger
