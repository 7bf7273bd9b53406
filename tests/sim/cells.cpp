#include "sim/cells.hpp"

#include <algorithm>

namespace holdup::sim {

Cells::Cell& Cells::add_cell(std::optional<cluster::CellNumber> number) {
  Cell& added = cells_.emplace_back();
  added.ledgers.back().number = count();
  added.oracle.emplace(stage_, &added.ledgers.back());
  watch(count());
  stage_.tell("cell {} is added", count());
  for (int i = 0; i < 3; ++i) {
    Machine& machine = added.machines.emplace_back(stage_, fmt::format("cell{}-{}", count(), i), settings_);
    machine.place.ledger = &added.ledgers.back();
    if (count() > 1) {
      machine.place.cell = number.value_or(count());
      machine.place.cell_seeds = peers_of(1);
    }
    machine.start();
  }
  return added;
}

void Cells::add_machine(std::size_t number) {
  Cell& grown = cell(number);
  Machine& machine =
      grown.machines.emplace_back(stage_, fmt::format("cell{}-{}", number, grown.machines.size()), settings_);
  machine.place.ledger = &grown.ledgers.back();
  machine.start();
}

void Cells::watch(std::size_t number) {
  LedgerServer& ledger = cell(number).ledgers.back();
  ledger.observer = [this, number, oracle = ledger.observer](const std::vector<ledger::Write>& writes) {
    if (oracle) oracle(writes);
    for (const ledger::Write& write : writes) {
      if (!write.value || !write.key.starts_with("job/")) continue;
      for (std::size_t other = 1; other <= count(); ++other) {
        if (other != number && cell(other).ledgers.back().contents().contains(write.key)) duplicate_ = write.key;
      }
    }
  };
}

std::vector<wire::Address> Cells::peers_of(std::size_t cell) const {
  std::vector<wire::Address> peers;
  for (const Machine& machine : cells_.at(cell - 1).machines) peers.push_back(machine.address);
  return peers;
}

bool Cells::have_joined() const {
  const auto knows_all = [this](const Machine& machine) {
    const auto status = machine.status();
    return status && status->ready && status->cells.others.size() == count() - 1 &&
           (count() == 1 || status->cells.joined) &&
           std::ranges::all_of(status->cells.others, &cluster::CellState::joined);
  };
  return std::ranges::all_of(cells_, [&](const Cell& each) { return std::ranges::all_of(each.machines, knows_all); });
}

void Cells::start(const std::string& job, const std::vector<wire::Address>& seeds, WorkerId worker,
                  std::uint32_t workers, const std::string& run) {
  const client::Courier::Options options{job, run, workers, seeds};
  processes[job].emplace_back(stage_, histories_[job], fmt::format("{}-{}", job, worker), options,
                              std::vector<WorkerId>{worker}, 0);
}

void Cells::end(const std::string& job) {
  std::ranges::for_each(processes.at(job), &Source::finish);
  if (!within(20, [&] { return std::ranges::all_of(processes.at(job), &Source::done); }))
    throw Violation(fmt::format("no progress: {} cannot say goodbye", job));
  processes.erase(job);
}

std::size_t Cells::cell_of(const std::string& job) const {
  for (std::size_t i = 0; i < count(); ++i) {
    if (cells_[i].ledgers.back().contents().contains(cluster::keys::job(job))) return i + 1;
  }
  return 0;
}

bool Cells::is_watched(const std::string& job) const {
  constexpr WindowId kRecentWindows = 3;
  if (cell_of(job) == 0) return false;
  const auto& contents = cells_.at(cell_of(job) - 1).ledgers.back().contents();
  const auto head = contents.find(cluster::keys::head(job));
  return head != contents.end() &&
         unpack<WindowId>(*head->second.value) >= window_at(stage_.world.now()) - kRecentWindows;
}

void Cells::kill(std::size_t number) { std::ranges::for_each(cell(number).machines, &Machine::kill); }

void Cells::revive(std::size_t number) { std::ranges::for_each(cell(number).machines, &Machine::start); }

void Cells::cut_off(std::size_t number, bool is_cut) {
  stage_.tell("cell {} is {}", number, is_cut ? "cut off" : "back");
  for (const auto& [from, to] : std::exchange(cuts_[number], {})) stage_.fabric.mend(from, to);
  for (std::size_t other = 1; is_cut && other <= count(); ++other) {
    for (const wire::Address& inside : other == number ? std::vector<wire::Address>() : peers_of(number)) {
      for (const wire::Address& outside : peers_of(other)) {
        cuts_[number].emplace_back(inside, outside);
        cuts_[number].emplace_back(outside, inside);
      }
    }
  }
  for (const auto& [from, to] : cuts_[number]) stage_.fabric.cut(from, to);
}

void Cells::back_up(std::size_t number) {
  stage_.tell("cell {} is backed up", number);
  Cell& saved = cell(number);
  saved.backup = {saved.ledgers.back().copy(), {}};
  for (Machine& machine : saved.machines) saved.backup->second.push_back(machine.disk.image());
}

void Cells::restore(std::size_t number) {
  stage_.tell("cell {} is restored", number);
  kill(number);
  Cell& restored = cell(number);
  for (const auto& [job, history] : histories_) {
    if (cell_of(job) == number) rolled_back_.insert(job);
  }
  restored.ledgers.back().observer = nullptr;
  LedgerServer& ledger = restored.ledgers.emplace_back(restored.backup ? restored.backup->first : LedgerServer());
  if (restored.backup) {
    ledger.mark_restored();
  } else {
    ledger.number = stage_.random.next();
  }
  watch(number);
  for (std::size_t i = 0; i < restored.machines.size(); ++i) {
    Machine& machine = restored.machines[i];
    const bool is_saved = restored.backup && i < restored.backup->second.size();
    machine.disk.restore(is_saved ? restored.backup->second[i] : Disk::Image());
    machine.place.ledger = &ledger;
    machine.place.cell = number;
    machine.place.cell_seeds = peers_of(number == 1 ? 2 : 1);
  }
  revive(number);
}

bool Cells::within(int seconds, const std::function<bool()>& holds) {
  for (int tenths = 0; tenths < 10 * seconds && !holds(); ++tenths) {
    stage_.world.run_for(kSecond / 10);
    if (!duplicate_.empty()) throw Violation("two cells have " + duplicate_);
  }
  return holds();
}

void Cells::check_reports() {
  for (auto& [job, its] : processes) std::ranges::for_each(its, &Source::finish);
  while (!processes.empty()) end(std::string(processes.begin()->first));
  for (auto& [job, history] : histories_) {
    if (cell_of(job) != 0 && !rolled_back_.contains(job)) cell(cell_of(job)).oracle->history(job) = std::move(history);
  }
  for (Cell& each : cells_) {
    if (each.ledgers.size() == 1 && !within(40, [&] { return each.oracle->caught_up(); }))
      throw Violation("no progress: the last reports");
  }
  for (Cell& each : cells_) {
    for (const std::string& job : rolled_back_) each.oracle->forget(job);
    if (each.ledgers.size() == 1) each.oracle->check_reports();
  }
}

namespace {

class CellsRun {
 public:
  CellsRun(std::uint64_t seed, bool narrated) : stage_(seed, narrated) {}

  std::uint64_t play() {
    const std::size_t most = random_.between(2, 4);
    cells_.add_cell();
    for (std::size_t early = random_.between(1, most); cells_.count() < early;) cells_.add_cell();
    await("the first cells", [&] { return cells_.have_joined(); });
    for (std::int64_t steps = random_.between(20, 60); steps > 0; --steps) {
      if (cells_.count() < most && random_.one_in(10)) cells_.add_cell();
      if (names_ < kMostJobs && random_.one_in(3)) start_job();
      if (random_.one_in(4)) upset(random_.between(1, cells_.count()));
      const Nanos until = stage_.world.now() + random_.delay(200 * kMillisecond) / 2;
      cells_.within(10, [&] { return stage_.world.now() >= until; });
    }
    for (std::size_t number = 1; number <= cells_.count(); ++number) heal(number);
    await("all cells to join", [&] { return cells_.have_joined(); });
    const auto is_watched = [&](const auto& job) { return cells_.is_watched(job.first); };
    await("every job's reports", [&] { return std::ranges::all_of(cells_.processes, is_watched); });
    cells_.check_reports();
    return random_.next();
  }

 private:
  static constexpr int kMostJobs = 8;

  // Its processes race, each through a cell of its own.
  void start_job() {
    const std::string job = fmt::format("job{}", names_++);
    const auto workers = static_cast<std::uint32_t>(random_.between(1, 3));
    for (WorkerId worker = 0; worker < workers; ++worker)
      cells_.start(job, cells_.peers_of(random_.between(1, cells_.count())), worker, workers);
  }

  void upset(std::size_t number) {
    Cells::Cell& cell = cells_.cell(number);
    switch (random_.below(9)) {
      case 0:
        return cells_.kill(number);
      case 1:
      case 2:
        return cells_.cut_off(number);
      case 3:
        return random_.pick(cell.machines).kill();
      case 4:
        cell.ledgers.back().doubt_odds = random_.between(2, 6);
        return;
      case 5:
        return cells_.back_up(number);
      case 6:
        if (cells_.count() > 1 && !std::exchange(has_restored_, true)) cells_.restore(number);
        return;
      default:
        return heal(number);
    }
  }

  void heal(std::size_t number) {
    cells_.cell(number).ledgers.back().doubt_odds = 0;
    cells_.cut_off(number, false);
    cells_.revive(number);
  }

  void await(const char* what, const std::function<bool()>& condition) {
    stage_.tell("waiting for {}", what);
    if (cells_.within(40, condition)) return;
    for (const auto& [job, its] : cells_.processes) {
      for (const Source& process : its) stage_.tell("{}, of cell {}: {}", job, cells_.cell_of(job), process.problem());
    }
    throw Violation(fmt::format("no progress: waited in vain for {}", what));
  }

  Stage stage_;
  Random& random_ = stage_.random;
  Cells cells_{stage_};
  int names_ = 0;
  bool has_restored_ = false;
};

}  // namespace

std::uint64_t play_cells(std::uint64_t seed, bool narrated) { return CellsRun(seed, narrated).play(); }

}  // namespace holdup::sim
