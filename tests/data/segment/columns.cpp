// Writes a column of each width, and exits with 1 if one reads back differently.
#include <vector>

#include "segment/column.hpp"

int main() {
  using namespace holdup::segment;
  for (unsigned width = 1; width < 64; ++width) {
    std::vector<std::uint64_t> numbers(500), read(numbers.size());
    for (std::size_t i = 0; i < numbers.size(); ++i) numbers[i] = std::uint64_t{1} << (i % width);
    Writer out;
    write_column<std::uint64_t>(out, numbers);
    out.raw(std::string(64, '\0'));  // a reader may look past a column's end
    Reader in(out.view());
    read_column<std::uint64_t>(in, read);
    if (read != numbers) return 1;
  }
}
