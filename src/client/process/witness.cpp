#include "client/process/witness.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <gnu/lib-names.h>
#include <link.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "base/descriptor.hpp"
#include "client/process/will_box.hpp"

// `clone` itself, which a job's ThreadSanitizer would take for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*start)(void*), void* stack, int flags, void* argument, ...);

namespace holdup::client {
namespace {

constexpr int kMostUncollected = 256;  // some collect them only now and then, so a few say nothing
constexpr std::size_t kGoBetweenStackBytes = 65536;

std::array<char, PATH_MAX> witness_program, witness_library_path;
const char* dynamic_loader = nullptr;

const link_map* loaded_library(const char* name) {
  void* const library = dlopen(name, RTLD_LAZY | RTLD_NOLOAD);
  link_map* map = nullptr;
  return library != nullptr && dlinfo(library, RTLD_DI_LINKMAP, &map) == 0 ? map : nullptr;
}

// The job may have found those that the library needs by a search path of its own.
std::string directories_of_needs(const link_map& library) {
  const char* names = nullptr;
  for (const auto* entry = library.l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) names = std::bit_cast<const char*>(entry->d_un.d_ptr);
  }
  std::string directories;
  for (const auto* entry = library.l_ld; entry->d_tag != DT_NULL; ++entry) {
    const link_map* const needed = entry->d_tag == DT_NEEDED ? loaded_library(names + entry->d_un.d_val) : nullptr;
    if (needed != nullptr) directories += std::filesystem::path(needed->l_name).parent_path().string() + ':';
  }
  return directories;
}

// The witness would become such a process's child, which its `wait` would see.
bool adopts_orphans() {
  int is_subreaper = 0;
  prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper);
  return getpid() == 1 || is_subreaper != 0;
}

// The witness is an orphan, so a container's first process adopts it. A launcher would take it for one of its workers.
bool first_process_expects_orphans() {
  constexpr std::array<std::string_view, 13> kExpecting{
      "init",  "systemd", "tini", "docker-init", "dumb-init", "catatonit", "s6-svscan",
      "pause", "sh",      "bash", "dash",        "torchrun",  "pt_elastic"};
  std::error_code unknown;
  if (std::filesystem::read_symlink("/proc/self/ns/pid", unknown) == "pid:[4026531836]") return true;  // the machine's
  std::string name;
  std::ifstream("/proc/1/comm") >> name;
  // A shell that runs a script has the script's name.
  const std::string program = std::filesystem::read_symlink("/proc/1/exe", unknown).filename();
  return std::ranges::count(kExpecting, name) + std::ranges::count(kExpecting, program) > 0;
}

// The first process of a container may never collect the orphans that it adopts, and each keeps a process id.
bool dead_witnesses_pile_up() {
  std::ifstream children("/proc/1/task/1/children");
  int uncollected = 0;
  for (std::string child; children >> child;) {
    std::string number, name, state;
    std::ifstream("/proc/" + child + "/stat") >> number >> name >> state;
    uncollected += state == "Z" && name.find(kWitnessName) == 1;
  }
  return uncollected >= kMostUncollected;
}

// Going past that limit would raise SIGXFSZ.
bool may_make_box() {
  rlimit file_size{};
  return getrlimit(RLIMIT_FSIZE, &file_size) == 0 && file_size.rlim_cur >= sizeof(WillBox);
}

// With a number that none of the witness's has.
Descriptor for_witness(int opened) {
  const Descriptor low(opened);
  return Descriptor(fcntl(low.number(), F_DUPFD_CLOEXEC, kStatDescriptor + 1));
}

class WitnessLaunch {
 public:
  WitnessLaunch(const Descriptor& box, const Descriptor& stat) {
    library_path_ += witness_library_path.data();
    if (const char* path = secure_getenv("LD_LIBRARY_PATH")) library_path_ += path;
    posix_spawn_file_actions_init(&actions_);
    posix_spawn_file_actions_adddup2(&actions_, box.number(), kBoxDescriptor);
    posix_spawn_file_actions_adddup2(&actions_, stat.number(), kStatDescriptor);
    posix_spawn_file_actions_addclosefrom_np(&actions_, kStatDescriptor + 1);
    for (const int standard : {0, 1, 2}) posix_spawn_file_actions_addopen(&actions_, standard, "/dev/null", O_RDWR, 0);
    posix_spawn_file_actions_addchdir_np(&actions_, "/");
  }
  WitnessLaunch(const WitnessLaunch&) = delete;
  ~WitnessLaunch() { posix_spawn_file_actions_destroy(&actions_); }

  // A go-between spawns the witness and exits. It borrows this thread's memory as after vfork, and has no exit signal,
  // so the job gets no SIGCHLD, its `wait` passes over it, and none of its handlers for a fork runs.
  bool run() {
    std::vector<char> stack(kGoBetweenStackBytes);
    const pid_t go_between = __clone(spawn, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK, this);
    int status = -1;
    return go_between > 0 && waitpid(go_between, &status, __WALL) == go_between && status == 0;
  }

 private:
  static int spawn(void* given) {
    auto& launch = *static_cast<WitnessLaunch*>(given);
    const std::array<char*, 4> arguments{launch.name_.data(), witness_program.data(), launch.process_.data()};
    const std::array<char*, 2> environment{launch.library_path_.data()};
    pid_t witness = 0;
    setsid();
    return posix_spawn(&witness, dynamic_loader, &launch.actions_, nullptr, arguments.data(), environment.data());
  }

  std::string name_ = kWitnessName, process_ = std::to_string(getpid()), library_path_ = "LD_LIBRARY_PATH=";
  posix_spawn_file_actions_t actions_{};
};

}  // namespace

void set_witness_program(const char* path) {
  const link_map *const loader = loaded_library(LD_SO), *const self = loaded_library(path);
  if (self != nullptr) directories_of_needs(*self).copy(witness_library_path.data(), PATH_MAX - 1);
  if (loader != nullptr && realpath(path, witness_program.data()) != nullptr) dynamic_loader = loader->l_name;
}

Witness::~Witness() {
  if (box_ == nullptr) return;
  box_->was_locked = true;  // the shipper may never have run
  munmap(box_, sizeof(WillBox));
}

void Witness::start() {
  if (dynamic_loader == nullptr || access(witness_program.data(), R_OK) != 0) return;
  if (adopts_orphans() || !first_process_expects_orphans() || !may_make_box() || dead_witnesses_pile_up()) return;
  const Descriptor box = for_witness(memfd_create(kWitnessName, MFD_CLOEXEC));
  const Descriptor stat = for_witness(open("/proc/self/stat", O_RDONLY | O_CLOEXEC));
  if (!box || !stat || ftruncate(box.number(), sizeof(WillBox)) != 0) return;
  void* const memory = mmap(nullptr, sizeof(WillBox), PROT_READ | PROT_WRITE, MAP_SHARED, box.number(), 0);
  if (memory == MAP_FAILED) return;
  box_ = static_cast<WillBox*>(memory);
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&box_->shipping, &kind);
  if (!WitnessLaunch(box, stat).run()) munmap(std::exchange(box_, nullptr), sizeof(WillBox));
}

void Witness::note_opening(WorkerId worker) {
  if (box_ == nullptr) return;
  const std::uint64_t number = box_->openings++;
  box_->opened[number % box_->opened.size()] = WillBox::opening(number, worker);
}

std::uint64_t Witness::openings() const { return box_ == nullptr ? 0 : box_->openings.load(); }

void Witness::begin_watch() {
  if (box_ == nullptr) return;
  pthread_mutex_lock(&box_->shipping);
  box_->was_locked = true;
}

void Witness::entrust(const Will& will) {
  const std::string packed = pack(will);
  if (box_ == nullptr || packed.size() > sizeof(WillBox::Copy::packed)) return;
  WillBox::Copy& spare = box_->copies[(box_->wills + 1) % 2];
  spare.size = packed.copy(spare.packed.data(), packed.size());
  ++box_->wills;
}

void Witness::dismiss() {
  if (box_ != nullptr) pthread_mutex_unlock(&box_->shipping);
}

}  // namespace holdup::client
