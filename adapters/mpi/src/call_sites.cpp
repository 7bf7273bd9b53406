#include "call_sites.hpp"

#include <cxxabi.h>
#include <dlfcn.h>
#include <gelf.h>
#include <link.h>
#include <unwind.h>

#include <cstdio>
#include <cstring>
#include <memory>
#include <sstream>
#include <string>

namespace holdup::mpi {
namespace {

// dladdr knows only exported symbols, which leaves out nearly all of a program's own functions.
std::string local_symbol(const char* path, std::uintptr_t address) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path, "re"), std::fclose);
  if (!file || elf_version(EV_CURRENT) == EV_NONE) return "";
  const std::unique_ptr<Elf, int (*)(Elf*)> elf(elf_begin(fileno(file.get()), ELF_C_READ_MMAP, nullptr), elf_end);
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf.get(), section)) != nullptr;) {
    GElf_Shdr header;
    if (gelf_getshdr(section, &header) == nullptr || header.sh_type != SHT_SYMTAB) continue;
    Elf_Data* table = elf_getdata(section, nullptr);
    GElf_Sym symbol;
    for (int i = 0; gelf_getsym(table, i, &symbol) != nullptr; ++i) {
      if (GELF_ST_TYPE(symbol.st_info) != STT_FUNC || address - symbol.st_value >= symbol.st_size) continue;
      if (const char* name = elf_strptr(elf.get(), header.sh_link, symbol.st_name)) return name;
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
