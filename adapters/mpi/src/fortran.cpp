// Open MPI's Fortran bindings go straight to PMPI, but first have their communicator's handle translated. That shows
// which call is about to be made unseen, and on what, though not with which peer or tag.
#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <string_view>

#include "rank.hpp"

using namespace holdup::mpi;

namespace {

enum class Unseen : std::uint8_t { nothing, message, collective };

// A binding has many names, such as MPI_ISEND, pmpi_isend__ and ompi_isend_f.
Unseen unseen_in(std::string binding) {
  std::ranges::transform(binding, binding.begin(), [](unsigned char c) { return std::tolower(c); });
  const auto has = [&](std::string_view part) { return binding.find(part) != std::string::npos; };
  constexpr std::array kMessages{"send", "recv", "mprobe"};
  // MPI_Cart_sub is left out, as its binding also translates whatever its output held before.
  constexpr std::array kCollectives{"barrier",     "bcast",        "reduce",     "scan",  "gather",
                                    "scatter",     "alltoall",     "dup",        "split", "merge",
                                    "cart_create", "graph_create", "comm_create"};
  if (!has("mpi_")) return Unseen::nothing;
  if (std::ranges::any_of(kMessages, has)) return Unseen::message;
  constexpr std::array kNotCounted{"_init", "create_group", "intercomm_create"};
  return std::ranges::any_of(kCollectives, has) && std::ranges::none_of(kNotCounted, has) ? Unseen::collective
                                                                                          : Unseen::nothing;
}

// Any thread may ask for its rank, whatever level of threads the program has.
Unseen unseen_at(Site site) try {
  static std::mutex mutex;
  static auto& bindings = *new std::unordered_map<Site, Unseen>;  // an exit handler may call MPI
  const std::scoped_lock lock(mutex);
  const auto [binding, fresh] = bindings.try_emplace(site);
  if (fresh) binding->second = unseen_in(name_of(site));
  return binding->second;
} catch (const std::exception&) {
  return Unseen::message;
}

// Looked up as the recorder is loaded, since a later search could wait for the loader.
const auto kTranslate = reinterpret_cast<MPI_Comm (*)(MPI_Fint)>(dlsym(RTLD_NEXT, "PMPI_Comm_f2c"));

}  // namespace

MPI_Comm PMPI_Comm_f2c(MPI_Fint comm) {
  MPI_Comm handle = kTranslate(comm);
  const Unseen unseen = recording.rank != nullptr ? unseen_at(HOLDUP_CALL_SITE) : Unseen::nothing;
  if (unseen == Unseen::nothing) return handle;
  record([&](Rank& rank) {
    const std::shared_ptr<Communicator>& communicator = rank.communicator(handle);
    if (communicator && unseen == Unseen::message) communicator->lose_all();
    // Other members may make the same call from C.
    if (communicator && unseen == Unseen::collective) communicator->next_collective();
  });
  return handle;
}
