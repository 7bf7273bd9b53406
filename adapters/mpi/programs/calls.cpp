// Uses MPI in many ways on four ranks, and writes what each rank saw to DIRECTORY/RANK.
// Usage: mpi_calls SCENARIO DIRECTORY
#include <mpi.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <fstream>
#include <functional>
#include <map>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;

constexpr int kRanks = 4, kLarge = 100'000;
constexpr auto kLate = 300ms;
int rank;
std::ofstream out;

int next() { return (rank + 1) % kRanks; }
int previous() { return (rank + kRanks - 1) % kRanks; }

void show(int code, const MPI_Status& status, int value) {
  int count = 0;
  MPI_Get_count(&status, MPI_INT, &count);
  out << code << ' ' << status.MPI_SOURCE << ' ' << status.MPI_TAG << ' ' << count << ' ' << value << '\n';
}

void every_send_mode(MPI_Comm comm, int count) {
  std::vector<int> sent(count, rank), got(count);
  MPI_Status status;
  const auto exchange = [&](auto send) {
    MPI_Request receive;
    MPI_Irecv(got.data(), count, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &receive);
    MPI_Barrier(comm);
    send();
    const int code = MPI_Wait(&receive, &status);
    show(code, status, got.back());
  };
  for (auto send : {MPI_Send, MPI_Ssend, MPI_Bsend, MPI_Rsend}) {
    exchange([&] { send(sent.data(), count, MPI_INT, next(), 1, comm); });
  }
  MPI_Request request;
  for (auto send : {MPI_Isend, MPI_Issend, MPI_Ibsend, MPI_Irsend}) {
    exchange([&] {
      send(sent.data(), count, MPI_INT, next(), 2, comm, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    });
  }
  for (auto prepare : {MPI_Send_init, MPI_Ssend_init, MPI_Bsend_init, MPI_Rsend_init}) {
    prepare(sent.data(), count, MPI_INT, next(), 3, comm, &request);
    exchange([&] {
      MPI_Start(&request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    });
    MPI_Request_free(&request);
  }
  MPI_Barrier(comm);
  int code = MPI_Sendrecv(sent.data(), count, MPI_INT, rank + 1 < kRanks ? next() : MPI_PROC_NULL, 4, got.data(), count,
                          MPI_INT, rank > 0 ? previous() : MPI_PROC_NULL, 4, comm, &status);
  show(code, status, got.back());
  code = MPI_Sendrecv_replace(sent.data(), count, MPI_INT, next(), 5, previous(), MPI_ANY_TAG, comm, &status);
  show(code, status, sent.back());
}

// Open MPI gives a persistent request a new handle if it is started while its last message is still in the buffer.
void restart_buffered_send() {
  constexpr int kMessages = 3;
  std::vector<int> data(kLarge, rank);
  MPI_Request request;
  MPI_Bsend_init(data.data(), kLarge, MPI_INT, next(), 10, MPI_COMM_WORLD, &request);
  for (int i = 0; i < kMessages; ++i) {
    i % 2 == 0 ? MPI_Start(&request) : MPI_Startall(1, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  MPI_Request_free(&request);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 0; i < kMessages; ++i) {
    MPI_Status status;
    const int code = MPI_Recv(data.data(), kLarge, MPI_INT, previous(), 10, MPI_COMM_WORLD, &status);
    show(code, status, data.back());
  }
}

void every_completion() {
  std::array<MPI_Request, 2> r{};
  std::array<int, 2> indices{};
  int flag = 0, n = 0, got = 0;
  const std::vector<std::function<int()>> ways = {
      // each returns how many it completed
      [&] { return MPI_Waitall(2, r.data(), MPI_STATUSES_IGNORE), 2; },
      [&] { return MPI_Waitany(2, r.data(), &n, MPI_STATUS_IGNORE), 1; },
      [&] { return MPI_Waitsome(2, r.data(), &n, indices.data(), MPI_STATUSES_IGNORE), n; },
      [&] { return MPI_Testall(2, r.data(), &flag, MPI_STATUSES_IGNORE), 2 * flag; },
      [&] { return MPI_Testany(2, r.data(), &n, &flag, MPI_STATUS_IGNORE), flag; },
      [&] { return MPI_Testsome(2, r.data(), &n, indices.data(), MPI_STATUSES_IGNORE), n; }};
  MPI_Recv_init(&got, 1, MPI_INT, previous(), 6, MPI_COMM_WORLD, r.data());
  MPI_Send_init(&rank, 1, MPI_INT, next(), 6, MPI_COMM_WORLD, &r[1]);
  for (const auto& way : ways) {
    MPI_Startall(2, r.data());
    for (int left = 2; left > 0;) left -= way();
    out << got << '\n';
  }
  for (MPI_Request& request : r) MPI_Request_free(&request);
}

void probes_and_cancelling() {
  std::array<int, 2> got{};
  MPI_Request cancelled;
  MPI_Status status;
  MPI_Message message;
  MPI_Irecv(got.data(), 1, MPI_INT, previous(), 7, MPI_COMM_WORLD, &cancelled);
  MPI_Cancel(&cancelled);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 0; i < 4; ++i) MPI_Send(&i, 1, MPI_INT, next(), 7, MPI_COMM_WORLD);
  MPI_Probe(MPI_ANY_SOURCE, 7, MPI_COMM_WORLD, &status);
  for (int flag = 0; flag == 0;) MPI_Iprobe(previous(), MPI_ANY_TAG, MPI_COMM_WORLD, &flag, &status);
  MPI_Recv(got.data(), 1, MPI_INT, previous(), 7, MPI_COMM_WORLD, &status);
  MPI_Mprobe(previous(), 7, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Recv(&got[1], 1, MPI_INT, previous(), 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Mrecv(got.data(), 1, MPI_INT, &message, &status);
  show(got[1], status, got[0]);
  for (int flag = 0; flag == 0;) MPI_Improbe(previous(), 7, MPI_COMM_WORLD, &flag, &message, &status);
  MPI_Mrecv(got.data(), 1, MPI_INT, &message, &status);
  MPI_Wait(&cancelled, &status);
  MPI_Test_cancelled(&status, &got[1]);
  out << got[0] << ' ' << got[1] << '\n';
}

void communicators() {
  std::array<MPI_Comm, 8> comms{};
  MPI_Request request;
  MPI_Group group;
  const int periodic = 1;
  MPI_Comm_dup(MPI_COMM_WORLD, comms.data());
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, -rank, &comms[1]);
  if (rank % 2 == 0) {  // so that the ranks have made different numbers of them
    MPI_Comm_group(comms[1], &group);
    MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, &comms[2]);
    MPI_Group_free(&group);
  } else {
    MPI_Comm_dup(MPI_COMM_SELF, &comms[2]);
  }
  MPI_Intercomm_create(comms[1], 0, MPI_COMM_WORLD, 3 - rank % 2, 9, &comms[3]);
  MPI_Intercomm_merge(comms[3], rank % 2, &comms[4]);
  MPI_Cart_create(comms[0], 1, &kRanks, &periodic, 1, &comms[5]);
  MPI_Comm_idup(MPI_COMM_WORLD, &comms[6], &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Comm_dup(MPI_COMM_WORLD, &comms[7]);
  for (MPI_Comm& comm : comms) {
    int here = 0, size = 0, got = 0, sum = 0;
    MPI_Status status;
    MPI_Comm_rank(comm, &here);
    MPI_Comm_size(comm, &size);
    const int code =
        MPI_Sendrecv(&rank, 1, MPI_INT, (here + 1) % size, 0, &got, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, &status);
    show(code, status, got);
    MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, comm, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Allreduce(&sum, &got, 1, MPI_INT, MPI_SUM, comm);
    out << got << '\n';
    MPI_Comm_free(&comm);
  }
}

int errors_handled = 0;
void count_error(MPI_Comm*, int*, ...) { ++errors_handled; }

void errors() {
  MPI_Errhandler handler;
  MPI_Comm_create_errhandler(count_error, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  std::array<int, 2> data{};
  MPI_Status status{};
  MPI_Comm world = MPI_COMM_WORLD;
  out << MPI_Send(data.data(), 1, MPI_INT, kRanks, 0, world) << ' ';
  out << MPI_Send(data.data(), -1, MPI_INT, next(), 0, world) << ' ';
  out << MPI_Recv(data.data(), 1, MPI_INT, 0, -7, world, &status) << ' ';
  out << MPI_Recv(data.data(), 1, MPI_DATATYPE_NULL, 0, 0, world, &status) << ' ';
  out << MPI_Sendrecv(&rank, -1, MPI_INT, next(), 8, data.data(), 1, MPI_INT, previous(), 8, world, &status) << ' ';
  out << MPI_Sendrecv_replace(data.data(), -1, MPI_INT, next(), 8, previous(), 8, world, &status) << ' ';
  out << MPI_Barrier(MPI_COMM_NULL) << ' ' << MPI_Wait(nullptr, &status) << ' ';
  out << MPI_Bcast(data.data(), 1, MPI_INT, kRanks, world) << '\n';

  // Each of these is too long for its receive.
  for (int i = 0; i < 5; ++i) MPI_Send(data.data(), 2, MPI_INT, next(), 8, world);
  out << MPI_Recv(data.data(), 1, MPI_INT, previous(), 8, world, &status) << ' ';
  std::array<MPI_Request, 2> r{};
  const auto post = [&] { MPI_Irecv(data.data(), 1, MPI_INT, previous(), 8, world, r.data()); };
  int n = 0, index = 0;
  out << (post(), MPI_Wait(r.data(), MPI_STATUS_IGNORE)) << ' ';
  out << (post(), MPI_Waitany(1, r.data(), &n, MPI_STATUS_IGNORE)) << ' ';
  out << (post(), MPI_Waitsome(1, r.data(), &n, &index, MPI_STATUSES_IGNORE)) << ' ';
  MPI_Irecv(&n, 1, MPI_INT, previous(), 99, world, r.data());  // never sent
  MPI_Irecv(data.data(), 1, MPI_INT, previous(), 8, world, &r[1]);
  out << MPI_Waitall(2, r.data(), MPI_STATUSES_IGNORE) << ' ' << errors_handled << '\n';
  MPI_Cancel(r.data());
  MPI_Request_free(r.data());
}

void everything() {
  std::vector<char> buffer(sizeof(int) * 8 * kLarge);
  MPI_Buffer_attach(buffer.data(), static_cast<int>(buffer.size()));
  for (const int count : {1, kLarge}) every_send_mode(MPI_COMM_WORLD, count);
  restart_buffered_send();
  void* detached = nullptr;
  int size = 0;
  MPI_Buffer_detach(&detached, &size);
  every_completion();
  probes_and_cancelling();
  communicators();
  errors();
}

// Rank 0 posts receives with and without wildcards, and completes them in any order. A message holds its place among
// its sender's with that tag, and rank 0 writes "SENDER PLACE" for each.
void any_order() {
  constexpr int kRounds = 200, kBatch = 12;
  std::mt19937 random(1);  // every rank draws the same
  std::map<int, int> places;
  for (int round = 0; round < kRounds; ++round) {
    std::array<int, kBatch> got{}, order{};
    std::array<MPI_Request, kBatch> requests{};
    // Each sender has tags of its own, so that no wildcard can take a message that a later receive needs.
    for (int i = 0; i < kBatch; ++i) {
      const int from = 1 + static_cast<int>(random() % 3), tag = 2 * from + static_cast<int>(random() % 2);
      const unsigned wildcard = random() % 3;
      if (rank == from) MPI_Send(&++places[tag], 1, MPI_INT, 0, tag, MPI_COMM_WORLD);
      if (rank != 0) continue;
      MPI_Irecv(&got[i], 1, MPI_INT, wildcard == 1 ? MPI_ANY_SOURCE : from, wildcard == 2 ? MPI_ANY_TAG : tag,
                MPI_COMM_WORLD, &requests[i]);
    }
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    for (int i = 0; i < kBatch && rank == 0; ++i) {
      MPI_Status status;
      MPI_Wait(&requests[order[i]], &status);
      out << status.MPI_SOURCE << ' ' << got[order[i]] << '\n';
    }
  }
}

void threads() {
  const auto exchange = [](int tag) {
    int sum = 0;
    for (int i = 0, got = 0; i < 200; ++i, sum += got) {
      std::array<MPI_Request, 2> requests{};
      MPI_Irecv(&got, 1, MPI_INT, MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, requests.data());
      MPI_Isend(&i, 1, MPI_INT, next(), tag, MPI_COMM_WORLD, &requests[1]);
      for (int flag = 0; flag == 0;) MPI_Testall(2, requests.data(), &flag, MPI_STATUSES_IGNORE);
    }
    return sum;
  };
  std::array<int, 3> sums{};
  {
    const std::jthread one([&] { sums[1] = exchange(1); }), two([&] { sums[2] = exchange(2); });
    sums[0] = exchange(0);
  }
  out << sums[0] << ' ' << sums[1] << ' ' << sums[2] << '\n';
}

// Rank 0's first thread sleeps while a second hands out work to rank 1, which takes 20 ms over each piece.
void second_thread() {
  const auto exchange = [] {
    for (int i = 0; i < 150 && rank < 2; ++i) {
      if (rank == 0) MPI_Send(&i, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
      MPI_Recv(&i, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (rank == 0) continue;
      std::this_thread::sleep_for(20ms);
      MPI_Send(&i, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
  };
  rank == 0 ? std::thread(exchange).join() : exchange();
  MPI_Barrier(MPI_COMM_WORLD);
}

// Rank 1 cannot be sure of the numbers of the first four messages that it takes, and can of the fifth.
void doubtful() {
  std::array<int, 2> data{};
  const auto receive = [&](int tag) { MPI_Recv(data.data(), 1, MPI_INT, 0, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE); };
  if (rank == 0) {
    for (const int tag : {5, 1026, 7, 7, 8}) MPI_Send(data.data(), 1, MPI_INT, 1, tag, MPI_COMM_WORLD);
  } else if (rank == 1) {
    receive(1026);
    receive(5);
    // Where threads may call at once, MPI cannot be asked what this one took.
    MPI_Request wildcard = MPI_REQUEST_NULL;
    MPI_Irecv(&data[1], 1, MPI_INT, MPI_ANY_SOURCE, 7, MPI_COMM_WORLD, &wildcard);
    receive(7);
    MPI_Wait(&wildcard, MPI_STATUS_IGNORE);
    receive(8);
  }
}

// In each of the next functions rank 1 is late, and rank 0's operator has the function's name.
MPI_Request expect_late(int& value) {
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 0) MPI_Irecv(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
  if (rank != 1) return request;
  std::this_thread::sleep_for(kLate);
  MPI_Send(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  return request;
}

void work(std::chrono::microseconds length) {
  for (const auto end = std::chrono::steady_clock::now() + length; std::chrono::steady_clock::now() < end;) {
  }
}

#define POLLING(name, between)                                   \
  [[gnu::noinline]] void name() {                                \
    int value = 0, flag = 0;                                     \
    for (MPI_Request request = expect_late(value); flag == 0;) { \
      MPI_Test(&request, &flag, MPI_STATUS_IGNORE);              \
      if (flag == 0) (between);                                  \
    }                                                            \
  }
POLLING(spinning, void())
POLLING(sleeping, std::this_thread::sleep_for(1ms))
POLLING(working, work(1ms))

[[gnu::noinline]] void rendezvous() {
  std::vector<int> data(kLarge);
  if (rank == 0) MPI_Send(data.data(), kLarge, MPI_INT, 1, 0, MPI_COMM_WORLD);
  if (rank != 1) return;
  std::this_thread::sleep_for(kLate);
  MPI_Recv(data.data(), kLarge, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

[[gnu::noinline]] void rooted() {
  int sum = 0;
  if (rank == 1) std::this_thread::sleep_for(kLate);
  MPI_Reduce(&rank, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  out << sum << '\n';
}

void waits() {
  for (auto part : {spinning, sleeping, working, rendezvous, rooted}) {
    MPI_Barrier(MPI_COMM_WORLD);
    part();
  }
}

// Rank 0 polls for a message that never comes, and then goes back to work.
void gives_up() {
  int found = 0;
  for (const auto end = std::chrono::steady_clock::now() + kLate;
       rank == 0 && std::chrono::steady_clock::now() < end;) {
    MPI_Iprobe(1, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  }
  if (rank == 0) work(5 * kLate);
}

void late_receiver() {
  MPI_Barrier(MPI_COMM_WORLD);
  rendezvous();
}

void late_irecv() {
  std::vector<int> data(kLarge);
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 0) MPI_Send(data.data(), 1, MPI_INT, 1, 0, MPI_COMM_WORLD);  // which connects them
  if (rank == 1) MPI_Recv(data.data(), 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) MPI_Send(data.data(), kLarge, MPI_INT, 1, 0, MPI_COMM_WORLD);
  if (rank != 1) return;
  std::this_thread::sleep_for(3 * kLate);
  MPI_Irecv(data.data(), kLarge, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// It is older than the recorder, so it is destroyed after the exit handlers that the recorder has registered.
struct LastStep {
  ~LastStep() {
    if (!wanted) return;
    if (rank == 0) MPI_Send(nullptr, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (rank == 1) MPI_Recv(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Finalize();
  }
  bool wanted = false;
} last_step;

void at_exit() { last_step.wanted = true; }

void late_sender() {
  std::vector<int> data(kLarge);
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 1) MPI_Irecv(data.data(), kLarge, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank != 0) return;
  std::this_thread::sleep_for(3 * kLate);
  MPI_Send(data.data(), kLarge, MPI_INT, 1, 0, MPI_COMM_WORLD);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenarios = {{"everything", everything},
                                                       {"any_order", any_order},
                                                       {"threads", threads},
                                                       {"waits", waits},
                                                       {"late_receiver", late_receiver},
                                                       {"late_sender", late_sender},
                                                       {"second_thread", second_thread},
                                                       {"doubtful", doubtful},
                                                       {"late_irecv", late_irecv},
                                                       {"at_exit", at_exit},
                                                       {"gives_up", gives_up}};
  if (argc != 3 || !scenarios.contains(argv[1])) return 2;
  const auto scenario = scenarios.at(argv[1]);
  int provided = 0;
  const bool concurrent = scenario == threads || scenario == second_thread || scenario == doubtful;
  MPI_Init_thread(&argc, &argv, concurrent ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  out.open(argv[2] + ("/" + std::to_string(rank)));
  scenario();
  if (last_step.wanted) return 0;
  MPI_Finalize();
}
