#include "sim/machine.hpp"

namespace holdup::sim {
namespace {

wire::Task<> administer(Stage& stage, peer::Node& node, peer::Order order, wire::Address about) {
  try {
    const std::string done = co_await node.administer(order, std::move(about));
    stage.tell("{}", done);
  } catch (const Error& error) {
    stage.tell("an order was refused: {}", error.what());
  }
}

peer::Node::Options options_of(const Machine& machine, const Loop& loop) {
  peer::Node::Options options{machine.address, machine.settings.memory};
  options.zone = machine.place.zone;
  options.tolerate = machine.place.tolerate;
  options.cell = machine.place.cell;
  options.cell_seeds = machine.place.cell_seeds;
  options.split = machine.place.split;
  options.fleet_above = machine.settings.fleet_above;
  options.least_shed_weight = machine.settings.least_shed_weight;
  options.assured_jobs = machine.settings.assured_jobs;
  const double cores = machine.settings.cores;
  if (cores == 0) return options;
  options.measure_cpu = [&machine, &loop, cores, at = loop.now(), worked = Nanos{}]() mutable {
    const auto more = static_cast<double>(loop.analysed_for - std::exchange(worked, loop.analysed_for));
    const double own = more / static_cast<double>(loop.now() - std::exchange(at, loop.now()));
    return CpuUse{.cores = cores, .busy = cores * std::min(own + machine.others_busy, 1.0), .own = cores * own};
  };
  return options;
}

}  // namespace

Machine::Boot::Boot(Stage& stage, Machine& machine)
    : loop(stage.world),
      segments(machine.disk, machine.settings.segment_bytes, machine.settings.segment_memory),
      reports(machine.disk, machine.settings.reports),
      network(stage.fabric, loop, machine.address),
      router(network),
      ledger(stage.world, machine.place.ledger != nullptr ? *machine.place.ledger : stage.ledger, stage.fabric, loop,
             machine.address),
      node(options_of(machine, loop), loop, network, router, ledger, segments, reports),
      began(stage.world.now()) {
  loop.analysis_time = machine.settings.analysis_time;
}

Machine::Machine(Stage& stage, wire::Address address, const Settings& settings)
    : address(std::move(address)), disk(stage.random), settings(settings), stage_(stage) {}

void Machine::start() {
  disk.revive();
  if (boot() != nullptr || retired) return;
  if (boot_) stage_.stopped_taking[address] = stage_.world.now();
  boot_.reset();
  stage_.fabric.set_dark(address, false);
  try {
    boot_ = std::make_unique<Boot>(stage_, *this);
    set_conditions(clock_error_, disk_delay_);
    stage_.tell("{} starts", address);
  } catch (const Error& error) {
    stage_.tell("{} cannot start: {}", address, error.what());
  }
}

void Machine::kill() {
  if (boot_) stage_.tell("{} dies", address);
  stage_.stopped_taking[address] = disk.failing_syncs > 0 ? kNever : stage_.world.now();
  boot_.reset();
  disk.revive();
}

void Machine::cut_power() {
  stage_.tell("{} loses power", address);
  stage_.fabric.set_dark(address, true);
  kill();
  disk.cut_power();
}

void Machine::crash_in_disk_call(bool power_too) {
  if (boot() == nullptr) return;
  disk.crash_after(static_cast<int>(stage_.random.between(1, 8)), [this, power_too] {
    boot_->loop.stop();
    stage_.world.after(0, [this, power_too] { power_too ? cut_power() : kill(); });
  });
}

void Machine::set_conditions(Nanos clock_error, Nanos disk_delay) {
  clock_error_ = clock_error;
  disk_delay_ = disk_delay;
  if (!boot_) return;
  boot_->loop.clock_error = clock_error;
  boot_->loop.disk_delay = disk_delay;
}

void Machine::order(peer::Order order, const wire::Address& about) {
  if (status()) boot_->orders.spawn(administer(stage_, boot_->node, order, about));
}

std::optional<peer::Status> Machine::status() const {
  if (boot() == nullptr || boot_->loop.paused()) return std::nullopt;
  return boot_->node.status();
}

bool Machine::has_room_for_reports() const {
  const store::ReportStore::Usage usage = boot()->reports.usage();
  return usage.bytes < usage.budget_bytes / 8 * 7;
}

bool Machine::ready() const {
  const auto now = status();
  return now && now->ready;
}

}  // namespace holdup::sim
