// One process of a streaming job on the C library. Its three threads are a source, a stage that looks each batch up in
// PostgreSQL and scores it against a mapped file, and a sink. Both edges are shuffles over TCP.
// Usage: pipeline DIRECTORY JOB DATABASE RECORDS_A_SECOND STEPS_A_RECORD MACHINE ADDRESS...   (a rate of 0 is flat out)
#include <arpa/inet.h>
#include <fcntl.h>
#include <libpq-fe.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <holdup/holdup.hpp>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "common.hpp"

namespace incidents {
namespace {

constexpr int kFirstPort = 9000, kSocketBytes = 16384;
constexpr std::int64_t kTick = 20 * kMillisecond, kOutputEvery = 100 * kMillisecond, kLargestBatch = 90;
constexpr std::size_t kModelBytes = 96 << 20, kPagesARecord = 4;
enum Stage : std::uint32_t { source, enrich, sink, kStages };

struct Batch {
  std::uint64_t seq = 0;
  std::int64_t records = 0, watermark = 0;
  char payload[1000] = {};
};

struct Process {
  std::string directory, database;
  std::int64_t rate = 0, steps = 0;
  std::uint32_t machine = 0;  // from 0
  std::vector<std::string> addresses;
  holdup::Job job;
};

void require(bool condition, const char* what) {
  if (condition) return;
  std::perror(what);
  _exit(1);
}

// One thread, and its connections to the stages before and after.
class Task {
 public:
  Task(Process& process, Stage stage, const std::string& name)
      : worker(process.job.worker(process.machine * kStages + stage,
                                  (name + ' ' + std::to_string(process.machine + 1)).c_str())),
        op(process.job.op(name.c_str())),
        stage_(stage),
        watermarks_(process.addresses.size()) {
    if (stage != source) accept_inputs(process);
    for (std::size_t to = 0; stage != sink && to < process.addresses.size(); ++to) connect_output(process, to);
  }

  // The batch carries the least watermark of all inputs.
  Batch receive() {
    if (poll(inputs_.data(), inputs_.size(), 0) == 0) worker.wait(op);
    for (Batch batch;;) {
      poll(inputs_.data(), inputs_.size(), -1);
      do next_ = (next_ + 1) % inputs_.size();
      while (inputs_[next_].revents == 0);
      if (recv(inputs_[next_].fd, &batch, sizeof batch, MSG_WAITALL) != sizeof batch) {
        inputs_[next_].fd = -1;
        continue;
      }
      worker.recv(next_ * kStages + stage_ - 1, 0, batch.seq);
      worker.run(op, batch.records);
      watermarks_[next_] = batch.watermark;
      batch.watermark = std::ranges::min(watermarks_);
      return batch;
    }
  }

  // Shares the records among the next stage, of which `hot` takes that many percent, if it is a machine's number.
  void send(std::int64_t records, std::int64_t watermark, std::int64_t hot = 0, std::int64_t hot_percent = 0) {
    const auto count = std::ssize(outputs_);
    const std::int64_t to_hot = hot == 0 ? 0 : records * hot_percent / 100, others = hot == 0 ? count : count - 1;
    ++seq_;
    for (std::int64_t to = 0; to < count; ++to) {
      const std::int64_t share = (records - to_hot + (to + static_cast<std::int64_t>(seq_)) % others) / others;
      const Batch batch{seq_, to + 1 == hot ? to_hot : share, watermark};
      const std::uint32_t receiver = to * kStages + stage_ + 1;
      if (pollfd room{outputs_[to], POLLOUT, 0}; poll(&room, 1, 0) == 0) {
        worker.wait_on(op, receiver);
        poll(&room, 1, -1);
        worker.run(op);
      }
      worker.send(receiver, 0, seq_);
      if (::send(outputs_[to], &batch, sizeof batch, MSG_NOSIGNAL) == sizeof batch) continue;
      worker.wait_on(op, receiver);
      pause();  // for a receiver that never comes back
    }
  }

  holdup::Worker worker;
  const holdup::Operator op;

 private:
  static int open_socket() {
    const int socket = ::socket(AF_INET, SOCK_STREAM, 0), yes = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    for (const int buffer : {SO_SNDBUF, SO_RCVBUF})
      setsockopt(socket, SOL_SOCKET, buffer, &kSocketBytes, sizeof kSocketBytes);
    return socket;
  }
  static bool attach(decltype(::connect) how, int socket, const std::string& host, int stage) {
    const sockaddr_in address{AF_INET, htons(kFirstPort + stage), {inet_addr(host.c_str())}, {}};
    return how(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  }

  void accept_inputs(const Process& process) {
    const int listener = open_socket();
    require(attach(bind, listener, process.addresses[process.machine], stage_) && listen(listener, 64) == 0, "listen");
    inputs_.resize(process.addresses.size());
    for (std::size_t i = 0; i < inputs_.size(); ++i) {
      const int socket = accept(listener, nullptr, nullptr);
      std::uint32_t from = 0;
      require(recv(socket, &from, sizeof from, MSG_WAITALL) == sizeof from, "accept");
      inputs_.at(from) = {socket, POLLIN, 0};
    }
  }
  void connect_output(const Process& process, std::size_t to) {
    const int socket = outputs_.emplace_back(open_socket());
    while (!attach(connect, socket, process.addresses[to], stage_ + 1)) usleep(50'000);
    require(write(socket, &process.machine, sizeof process.machine) > 0, "connect");
  }

  Stage stage_;
  std::vector<pollfd> inputs_;
  std::vector<int> outputs_;
  std::vector<std::int64_t> watermarks_;
  std::size_t next_ = 0;
  std::uint64_t seq_ = 0;
};

// Its partition fills with time, whether or not it is read.
void run_source(Process& process) {
  Task task(process, source, "source");
  Input input(process.directory);
  for (std::int64_t read_to = now_ns();;) {
    const std::int64_t rate = process.rate * (100 - input["less_percent"]) / 100;
    const bool quiet = input["quiet"] == process.machine + 1;
    if (quiet) read_to = now_ns();
    if (quiet || (rate > 0 && now_ns() < read_to + kTick)) {
      task.worker.backlog(0);
      task.worker.wait(task.op);
      std::this_thread::sleep_for(std::chrono::nanoseconds(read_to + kTick - now_ns()));
      continue;
    }
    const std::int64_t waiting = rate > 0 ? (now_ns() - read_to) * rate / kSecond : kLargestBatch;
    const std::int64_t records = std::min(waiting, kLargestBatch);
    read_to = rate > 0 ? read_to + records * kSecond / rate : now_ns();
    task.worker.run(task.op, records);
    if (rate > 0) task.worker.backlog(waiting - records);
    compute(records * process.steps / 20);
    task.send(records, read_to, input["hot"], input["hot_percent"]);
  }
}

const volatile char* map_model(const Process& process) {
  const std::string path = process.directory + "/model-" + std::to_string(process.machine);
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC, 0600);
  const std::string page(4096, 'm');
  for (std::size_t size = 0; size < kModelBytes; size += page.size())
    require(write(file, page.data(), page.size()) > 0, "write");
  require(fsync(file) == 0 && unlink(path.c_str()) == 0, "sync");
  void* const model = mmap(nullptr, kModelBytes, PROT_READ, MAP_SHARED | MAP_POPULATE, file, 0);
  require(model != MAP_FAILED && madvise(model, kModelBytes, MADV_RANDOM) == 0, "mmap");
  return static_cast<const char*>(model);
}

void run_enrich(Process& process, const volatile char* model) {
  Task task(process, enrich, "enrich");
  Input input(process.directory);
  PGconn* const database = PQconnectdb(process.database.c_str());
  const holdup::Operator postgres = process.job.op("postgres");
  const std::string query = "select look_up(" + std::to_string(process.machine + 1) + ", 1)";
  for (std::minstd_rand random;;) {
    const Batch batch = task.receive();
    compute(batch.records * process.steps);
    for (std::size_t i = 0; i < batch.records * kPagesARecord; ++i) static_cast<void>(model[random() % kModelBytes]);
    while (input["poison"] == process.machine + 1) compute(process.steps);
    task.worker.wait_for(task.op, postgres);
    PGresult* const result = PQexec(database, query.c_str());
    require(PQresultStatus(result) == PGRES_TUPLES_OK, PQerrorMessage(database));
    PQclear(result);
    task.worker.run(task.op);
    task.send(batch.records, batch.watermark);
  }
}

void run_sink(Process& process) {
  Task task(process, sink, "sink");
  for (std::int64_t records = 0, period = 0;;) {
    const Batch batch = task.receive();
    compute(batch.records * process.steps / 20);
    records += batch.records;
    if (std::exchange(period, batch.watermark / kOutputEvery) == batch.watermark / kOutputEvery) continue;
    task.worker.output();
    log_progress(std::exchange(records, 0), now_ns() - batch.watermark);
  }
}

}  // namespace
}  // namespace incidents

int main(int argc, char** argv) {
  using namespace incidents;
  const std::vector<std::string> addresses(argv + 7, argv + argc);
  Process process{
      argv[1],   argv[3], std::stoll(argv[4]), std::stoll(argv[5]), static_cast<std::uint32_t>(std::stoi(argv[6]) - 1),
      addresses, {}};
  const volatile char* const model = map_model(process);
  process.job = holdup::Job(argv[2], addresses.size() * kStages);
  const std::jthread first([&] { run_source(process); }), second([&] { run_enrich(process, model); });
  run_sink(process);
}
