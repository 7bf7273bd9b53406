// holdup-run: the launcher by itself, which needs only what the library needs.
#include <iostream>

#include "launcher/launch.hpp"

int main(int argc, char** argv) {
  constexpr int kUsageError = 2;
  const std::vector<std::string> arguments(argv, argv + argc);
  const std::string first = argc > 1 ? arguments[1] : "";
  if (first == "--" ? argc > 2 : argc > 1 && !first.starts_with('-')) return holdup::launcher::launch(arguments, 1);
  const bool was_asked = first == "-h" || first == "--help";
  (was_asked ? std::cout : std::cerr) << holdup::launcher::kSummary << "\nUsage: holdup-run -- COMMAND...\n\n"
                                      << holdup::launcher::kDescription << '\n';
  return was_asked ? 0 : kUsageError;
}
