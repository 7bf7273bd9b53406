#include "call_sites.hpp"

#include <cxxabi.h>
#include <link.h>
#include <unwind.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <memory>
#include <optional>
#include <span>
#include <sstream>
#include <string>
#include <vector>

namespace holdup::mpi {
namespace {

// Empty if the file is too short.
template <class Entry>
std::vector<Entry> read_table(std::ifstream& file, std::uint64_t offset, std::uint64_t count) {
  const std::uint64_t size = file.seekg(0, std::ios::end).tellg();
  if (!file || offset > size || count > (size - offset) / sizeof(Entry)) return {};
  std::vector<Entry> table(count);
  file.seekg(static_cast<std::streamoff>(offset));
  file.read(reinterpret_cast<char*>(table.data()), static_cast<std::streamsize>(count * sizeof(Entry)));
  return table;
}

// libelf is not used, since it would bring the system's zlib into a program that may have its own.
std::string symbol_at(const char* path, std::uintptr_t address) {
  std::ifstream file(path, std::ios::binary);
  const auto header = read_table<Elf64_Ehdr>(file, 0, 1);
  if (header.empty()) return "";
  const auto sections = read_table<Elf64_Shdr>(file, header[0].e_shoff, header[0].e_shnum);
  for (const Elf64_Shdr& section : sections) {
    if ((section.sh_type != SHT_DYNSYM && section.sh_type != SHT_SYMTAB) || section.sh_link >= sections.size())
      continue;
    for (const auto& symbol : read_table<Elf64_Sym>(file, section.sh_offset, section.sh_size / sizeof(Elf64_Sym))) {
      if (ELF64_ST_TYPE(symbol.st_info) != STT_FUNC || address - symbol.st_value >= symbol.st_size) continue;
      std::string name;
      file.seekg(static_cast<std::streamoff>(sections[section.sh_link].sh_offset + symbol.st_name));
      std::getline(file, name, '\0');
      return name;
    }
  }
  return "";
}

// Demangled, with no parameters and no suffix such as ".isra.0".
std::string readable(std::string symbol) {
  symbol.resize(std::min(symbol.size(), symbol.find('.')));
  if (!symbol.starts_with("_Z")) return symbol;
  const std::unique_ptr<char, void (*)(void*)> text(abi::__cxa_demangle(symbol.c_str(), nullptr, nullptr, nullptr),
                                                    std::free);
  if (!text) return symbol;
  const std::string name = text.get();
  int depth = 0;
  for (std::size_t i = name.rfind(')'); i < name.size(); --i) {
    depth += (name[i] == ')') - (name[i] == '(');
    if (depth == 0) return name.substr(0, i);
  }
  return text.get();
}

// dladdr would wait for any library that is being loaded, whose constructor may be waiting for this thread.
std::optional<dl_phdr_info> file_of(std::uintptr_t address) {
  using Search = std::pair<std::uintptr_t, std::optional<dl_phdr_info>>;
  Search search{address, std::nullopt};
  const auto visit = [](dl_phdr_info* file, std::size_t /*size*/, void* given) {
    auto& [wanted, found] = *static_cast<Search*>(given);
    for (const Elf64_Phdr& part : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
      if (part.p_type == PT_LOAD && wanted - file->dlpi_addr - part.p_vaddr < part.p_memsz) found = *file;
    }
    return found ? 1 : 0;
  };
  dl_iterate_phdr(visit, &search);
  return search.second;
}

}  // namespace

std::string name_of(Site site) {
  const std::uintptr_t call = reinterpret_cast<std::uintptr_t>(site) - 1;
  const std::optional<dl_phdr_info> file = file_of(call);
  if (!file) return "generated code";
  const bool is_program = *file->dlpi_name == 0;
  const std::string symbol = symbol_at(is_program ? "/proc/self/exe" : file->dlpi_name, call - file->dlpi_addr);
  if (!symbol.empty()) return readable(symbol);

  const auto function = reinterpret_cast<std::uintptr_t>(_Unwind_FindEnclosingFunction(const_cast<void*>(site)));
  std::ostringstream name;
  name << (is_program ? program_invocation_short_name : basename(file->dlpi_name)) << "+0x" << std::hex
       << (function != 0 ? function : call) - file->dlpi_addr;
  return name.str();
}

holdup_op CallSites::op(Site site) {
  if (site == last_site_) return last_op_;
  const auto [known, fresh] = ops_.try_emplace(site);
  if (fresh) known->second = holdup_operator(job_, name_of(site).c_str());
  last_site_ = site;
  return last_op_ = known->second;
}

}  // namespace holdup::mpi
