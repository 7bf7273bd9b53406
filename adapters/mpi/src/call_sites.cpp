#include "call_sites.hpp"

#include <cxxabi.h>
#include <dlfcn.h>
#include <link.h>
#include <unwind.h>

#include <cstring>
#include <fstream>
#include <memory>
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

// dladdr knows only exported symbols, which leaves out nearly all of a program's own functions. libelf is not used,
// since it would bring the system's zlib into a program that may have its own.
std::string local_symbol(const char* path, std::uintptr_t address) {
  std::ifstream file(path, std::ios::binary);
  const auto header = read_table<Elf64_Ehdr>(file, 0, 1);
  if (header.empty()) return "";
  const auto sections = read_table<Elf64_Shdr>(file, header[0].e_shoff, header[0].e_shnum);
  for (const Elf64_Shdr& section : sections) {
    if (section.sh_type != SHT_SYMTAB || section.sh_link >= sections.size()) continue;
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

std::string name_of(Site site) {
  const char* call = static_cast<const char*>(site) - 1;
  Dl_info found;
  link_map* module = nullptr;
  if (dladdr1(call, &found, reinterpret_cast<void**>(&module), RTLD_DL_LINKMAP) == 0) return "generated code";
  if (found.dli_sname != nullptr) return readable(found.dli_sname);

  const auto in_file = [&](const void* address) { return reinterpret_cast<std::uintptr_t>(address) - module->l_addr; };
  const std::string symbol = local_symbol(*module->l_name != 0 ? module->l_name : "/proc/self/exe", in_file(call));
  if (!symbol.empty()) return readable(symbol);

  const void* function = _Unwind_FindEnclosingFunction(const_cast<void*>(site));
  std::ostringstream name;
  name << basename(found.dli_fname) << "+0x" << std::hex << in_file(function != nullptr ? function : call);
  return name.str();
}

}  // namespace

holdup_op CallSites::op(Site site) {
  if (site == last_site_) return last_op_;
  const auto [known, fresh] = ops_.try_emplace(site);
  if (fresh) known->second = holdup_operator(job_, name_of(site).c_str());
  last_site_ = site;
  return last_op_ = known->second;
}

}  // namespace holdup::mpi
