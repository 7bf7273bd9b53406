// Fails in one way on two ranks, and prints what rank 1 saw. The library must change none of it.
// Usage: mpi_errors return|throw|jump|fatal [CASE]
#include <dlfcn.h>
#include <mpi.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csetjmp>
#include <cstdio>
#include <ctime>
#include <functional>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;

int rank, handled = 0;
std::string handling, only;
std::jmp_buf back;
MPI_Comm world;

void handle(MPI_Comm*, int* code, ...) {
  ++handled;
  if (handling == "throw") throw int{*code};
  if (handling == "jump") std::longjmp(back, 1);
}

[[gnu::noinline]] int survive(const std::function<int()>& call) {
  if (setjmp(back) != 0) return -1;
  try {
    return call();
  } catch (int code) {
    return -code;
  }
}

// How much of an array that MPI is never given changes during a receive.
[[gnu::noinline]] long disturbed() {
  volatile long untouched[4096] = {};
  int value = 0;
  MPI_Recv(&value, 1, MPI_INT, 0, 0, world, MPI_STATUS_IGNORE);
  return std::ranges::count_if(untouched, [](long word) { return word != 0; });
}

// Rank 0 sends four integers, which come before rank 1 makes its `call` or, if they are `late`, during it.
void truncate(const std::string& name, bool late, const std::function<int()>& call) {
  if (!only.empty() && only != name) return;
  const std::array<int, 4> data{1, 2, 3, 4};
  MPI_Comm_dup(MPI_COMM_WORLD, &world);
  if (rank == 0 && !late) MPI_Send(data.data(), 4, MPI_INT, 1, 0, world);
  if (rank == 1 && !late) MPI_Probe(0, 0, world, MPI_STATUS_IGNORE);
  MPI_Barrier(world);
  if (rank == 0) {
    // Rank 1 makes no progress between this message and its call.
    if (late) MPI_Recv(nullptr, 0, MPI_INT, 1, 1, world, MPI_STATUS_IGNORE);
    if (late) MPI_Send(data.data(), 4, MPI_INT, 1, 0, world);
    MPI_Send(data.data(), 1, MPI_INT, 1, 0, world);
    return;
  }
  if (late) MPI_Send(nullptr, 0, MPI_INT, 0, 1, world);
  const auto began = std::chrono::steady_clock::now();
  const int code = survive(call);
  const bool slow = std::chrono::steady_clock::now() - began > 4s;
  std::printf("%s: code %d, handled %d, slow %d, disturbed %ld\n", name.c_str(), code, handled, int{slow}, disturbed());
  std::fflush(stdout);
}

void every_truncation(bool late) {
  static std::array<int, 4> got;
  static std::array<MPI_Request, 2> r;
  static std::array<MPI_Status, 2> statuses;
  static int n, index;
  const auto until = [](auto poll) {
    int code = MPI_SUCCESS;
    for (n = 0; code == MPI_SUCCESS && n == 0;) code = poll();
    return code;
  };
  const std::string when = late ? "late" : "early";
  for (MPI_Status* s : {statuses.data(), MPI_STATUSES_IGNORE}) {
    const std::string how = "-" + when + (s == MPI_STATUSES_IGNORE ? "-ignoring" : "");
    truncate("Recv" + how, late, [&] { return MPI_Recv(got.data(), 2, MPI_INT, 0, 0, world, s); });
    truncate("Sendrecv" + how, late,
             [&] { return MPI_Sendrecv(&rank, 1, MPI_INT, 0, 2, got.data(), 2, MPI_INT, 0, 0, world, s); });
    truncate("Sendrecv_replace" + how, late,
             [&] { return MPI_Sendrecv_replace(got.data(), 2, MPI_INT, 0, 2, 0, 0, world, s); });
    const std::vector<std::pair<std::string, std::function<int()>>> ways{
        {"Wait", [&] { return MPI_Wait(r.data(), s); }},
        {"Waitall", [&] { return MPI_Waitall(1, r.data(), s); }},
        {"Waitany", [&] { return MPI_Waitany(1, r.data(), &index, s); }},
        {"Waitsome", [&] { return MPI_Waitsome(1, r.data(), &n, &index, s); }},
        {"Test", [&] { return until([&] { return MPI_Test(r.data(), &n, s); }); }},
        {"Testall", [&] { return until([&] { return MPI_Testall(1, r.data(), &n, s); }); }},
        {"Testany", [&] { return until([&] { return MPI_Testany(1, r.data(), &index, &n, s); }); }},
        {"Testsome", [&] { return until([&] { return MPI_Testsome(1, r.data(), &n, &index, s); }); }}};
    for (const auto& way : ways) {
      truncate(way.first + how, late, [&] {
        MPI_Irecv(got.data(), 2, MPI_INT, MPI_ANY_SOURCE, 0, world, r.data());
        return way.second();
      });
      truncate(way.first + how + "-persistent", late, [&] {
        MPI_Recv_init(got.data(), 2, MPI_INT, 0, 0, world, r.data());
        MPI_Start(r.data());
        return way.second();
      });
    }
    truncate("Waitall" + how + "-pending", late, [&] {
      MPI_Irecv(&got[2], 1, MPI_INT, 0, 99, world, r.data());  // never sent
      MPI_Irecv(got.data(), 2, MPI_INT, 0, 0, world, &r[1]);
      return MPI_Waitall(2, r.data(), s);
    });
  }
}

// Both ranks send before they receive, which ends only if the transport takes the message at once.
void send_first(int bytes) {
  std::vector<char> out(bytes), in(bytes);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Send(out.data(), bytes, MPI_CHAR, 1 - rank, 0, MPI_COMM_WORLD);
  MPI_Recv(in.data(), bytes, MPI_CHAR, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  // Here rank 1 takes its message only after rank 0's exchange has returned.
  if (rank == 0) {
    MPI_Sendrecv(out.data(), bytes, MPI_CHAR, 1, 0, nullptr, 0, MPI_CHAR, MPI_PROC_NULL, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) MPI_Recv(in.data(), bytes, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) std::puts("sent first");
}

// A message that is too long has been sent, and rank 1 posts a large receive before or after the one that takes it.
void beside_large(bool probed) {
  std::vector<char> large(4016);
  std::array<int, 4> small{};
  std::array<MPI_Request, 2> r{};
  const auto receive_small = [&] { MPI_Irecv(small.data(), 2, MPI_INT, 0, 0, MPI_COMM_WORLD, r.data()); };
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Recv(nullptr, 0, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Isend(small.data(), 4, MPI_INT, 1, 0, MPI_COMM_WORLD, r.data());
    MPI_Isend(large.data(), std::ssize(large), MPI_CHAR, 1, 1, MPI_COMM_WORLD, &r[1]);
  } else {
    MPI_Send(nullptr, 0, MPI_INT, 0, 2, MPI_COMM_WORLD);
    std::this_thread::sleep_for(300ms);
    if (probed) MPI_Probe(0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (probed) receive_small();
    MPI_Irecv(large.data(), std::ssize(large), MPI_CHAR, 0, 1, MPI_COMM_WORLD, &r[1]);
    if (!probed) receive_small();
  }
  const int code = MPI_Waitall(2, r.data(), MPI_STATUSES_IGNORE);
  if (rank == 1) std::printf("code %d\n", code);
  MPI_Wait(&r[1], MPI_STATUS_IGNORE);
}

void pending_dlerror() {
  if (dlopen("libabsent.so", RTLD_NOW) != nullptr) return;
  MPI_Barrier(MPI_COMM_WORLD);
  const char* const why = dlerror();
  if (rank == 1) std::puts(why != nullptr ? why : "nothing");
}

// Prints the CPU seconds of a wait for receives of two tags, which were posted in turn and are listed by tag.
void many_receives() {
  constexpr int kEach = 50'000;
  std::vector<MPI_Request> r(2 * std::size_t{kEach});
  for (int i = 0; i < 2 * kEach; ++i) {
    MPI_Irecv(nullptr, 0, MPI_INT, rank, i % 2, MPI_COMM_WORLD, &r[i % 2 * kEach + i / 2]);
    MPI_Send(nullptr, 0, MPI_INT, rank, i % 2, MPI_COMM_WORLD);
  }
  const std::clock_t before = std::clock();
  MPI_Waitall(2 * kEach, r.data(), MPI_STATUSES_IGNORE);
  if (rank == 1) std::printf("%f\n", static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  handling = argv[1];
  only = argc > 2 ? argv[2] : "";
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Errhandler handler;
  MPI_Comm_create_errhandler(handle, &handler);
  if (handling != "fatal") MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  for (const bool late : {false, true}) every_truncation(late);
  if (only.starts_with("send-first-")) send_first(std::stoi(only.substr(only.rfind('-') + 1)));
  if (only.starts_with("beside-large")) beside_large(only.ends_with("probed"));
  if (only == "dlerror") pending_dlerror();
  if (only == "many") many_receives();
  MPI_Finalize();
}
