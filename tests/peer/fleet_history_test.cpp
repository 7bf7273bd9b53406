// A fleet's reports outlast give-ups, restores and a job's long rest.
#include "peer/fleet_fixture.hpp"
#include "peer/lineage.hpp"

namespace holdup::peer {
namespace {

class FleetHistory : public Fleet {
 protected:
  explicit FleetHistory(std::size_t most_jobs = kJobs - 1) : Fleet(most_jobs) {}

  void restart_all() {
    for (auto& [address, peer] : peers) peer.kill();
    for (auto& [address, peer] : peers) peer.start();
  }
  void end_all_jobs() {
    stage.world.run_for(10 * kSecond);
    for (auto& [job, source] : sources) source.finish();
    stage.world.run_for(30 * kSecond);
  }
  void give_up(const wire::Address& about) {
    const auto is_able = [](const auto& peer) {
      return peer.second.status() && peer.second.status()->why_not_ready.find("ledger") == std::string::npos;
    };
    std::ranges::find_if(peers, is_able)->second.order(Order::give_up, about);
    stage.world.run_for(kSecond);
  }
  // Its worker ends some windows before it says goodbye, so nothing shows that its last report is the last.
  WindowId end_and_age_out(const std::string& job) {
    for (auto& [address, peer] : peers) peer.settings.reports.windows = 15;
    restart_all();
    EXPECT_TRUE(within(30, [&] { return is_on_time() && healthy(); }));
    sources.at(job).end(0);
    stage.world.run_for(3 * kSecond);
    sources.at(job).finish();
    stage.world.run_for(30 * kSecond);
    sources.erase(job);
    for (const auto& [address, peer] : peers) EXPECT_FALSE(peer.boot()->reports.range(job)) << address;
    return oracle.reports(job).rbegin()->first;
  }
  // As an earlier release left it.
  void leave_only_the_digest(const std::string& job) {
    const store::Published& last = oracle.reports(job).rbegin()->second.published;
    const cluster::Receipt receipt{{job, last.window, last.previous}, hash(pack(last))};
    const ledger::Transaction change{{}, {{cluster::keys::report(job, last.window), pack(receipt)}}};
    const auto commit = [&]() -> wire::Task<> { co_await peers.at("a").boot()->ledger.commit(change); };
    wire::Scope scope;
    scope.spawn(commit());
    stage.world.run_for(kSecond / 10);
  }
  void run_again(const std::string& job) {
    const client::Courier::Options options{job, "2", 1, {"a", "b", "c", "d", "e"}};
    sources.try_emplace(job, stage, oracle.history(job), job, options, std::vector<WorkerId>{0}, 0);
  }
  void lose(const wire::Address& address) {
    peers.at(address).kill();
    peers.at(address).retired = true;
  }
  bool the_rest_are_ready() {
    return std::ranges::all_of(peers, [](const auto& peer) { return peer.second.retired || peer.second.ready(); });
  }
  // All of job0's keepers go down before they have filed its last report, and are given up. Returns its window.
  WindowId give_up_keepers(const std::function<void(sim::Machine&)>& meanwhile) {
    for (const char* address : {"f", "g"}) add_peer(address);
    EXPECT_TRUE(within(30, [&] { return oracle.keeping().names("f") && oracle.keeping().names("g") && healthy(); }));
    const WindowId unfiled = await_report("job0");
    const std::vector<wire::Address> away = keepers("job0");
    for (auto& [address, peer] : peers) {
      peer.kill();
      if (std::ranges::count(away, address) == 0) peer.start();
    }
    stage.world.run_for(5 * kSecond);
    for (const wire::Address& address : away) give_up(address);
    EXPECT_TRUE(within(30, [&] { return is_on_time(); }));
    stage.world.run_for(10 * kSecond);
    for (const wire::Address& address : away) {
      meanwhile(peers.at(address));
      peers.at(address).start();
    }
    EXPECT_TRUE(within(60, [&] { return keepers("job0") == away && healthy(); }));
    return unfiled;
  }
};

TEST_F(FleetHistory, KeepersThatWereGivenUpBringBackEveryReport) {
  give_up_keepers([](sim::Machine&) {});
  for (const wire::Address& address : keepers("job0")) {
    const auto held = peers.at(address).boot()->reports.read("job0", 0, SIZE_MAX);
    const sim::Reports& published = oracle.reports("job0");
    EXPECT_EQ(std::ssize(held), std::distance(published.begin(), published.upper_bound(held.back().window)));
  }
}

TEST_F(FleetHistory, APeerThatIsGivenUpWhileItRunsDeletesNoReport) {
  const wire::Address keeper = keepers("job0").front();
  const WindowId first = peers.at(keeper).boot()->reports.range("job0")->first;
  const auto has_deleted = [&] {
    return peers.at(keeper).boot()->reports.range("job0").value_or(store::ReportStore::Range{}).first != first;
  };
  const cluster::Keeping before = oracle.keeping();
  give_up(keeper);
  EXPECT_FALSE(within(30, [&] { return has_deleted() || oracle.keeping().groups != before.groups; }));
  EXPECT_TRUE(healthy());
}

TEST_F(FleetHistory, AReportThatIsLostCostsNoneBeforeIt) {
  const WindowId lost = give_up_keepers([](sim::Machine& peer) {
    for (const std::string& file : peer.disk.list()) {
      if (file.starts_with("proposals-")) peer.disk.remove(file);
    }
  });
  sim::Machine& replaced = peers.at(keepers("job0").front());
  replaced.kill();
  replaced.disk.restore({});
  replaced.start();
  ASSERT_TRUE(within(60, [&] { return healthy(); }));
  for (const wire::Address& address : keepers("job0")) {
    store::ReportStore& held = peers.at(address).boot()->reports;
    EXPECT_EQ(held.range("job0")->first, oracle.reports("job0").begin()->first);
    EXPECT_EQ(held.read("job0", lost - 1, 1).at(0).window, lost - 1);
  }
}

// The ledger is copied with peer c. Only d's and e's copies know of job "new".
class CopiesInTurn : public FleetHistory {
 protected:
  CopiesInTurn() {
    std::map<wire::Address, sim::Disk::Image> copies;
    sim::LedgerServer ledger;
    for (auto& [address, peer] : peers) {
      copies[address] = peer.disk.image();
      for (const auto& held : peer.boot()->reports.jobs()) served[held.job] = std::max(served[held.job], held.last);
      if (address == "c") {
        ledger = stage.ledger;
        served_by_members = served;
        run_again("new");
      }
      stage.world.run_for(7 * kSecond);
    }
    sources.clear();
    for (auto& [address, peer] : peers) peer.kill();
    stage.world.run_for(10 * kSecond);
    for (auto& [address, peer] : peers) peer.disk.restore(copies.at(address));
    ledger.observer = nullptr;  // windows are published again
    stage.ledger = ledger;
  }
  // Once its keepers agree on one chain, which ends with the ledger's last report.
  std::vector<store::Published> chain_of(const JobState& job, int most_gaps = 0) {
    const auto held_by = [&](const wire::Address& peer) {
      return peers.at(peer).boot()->reports.read(job.job, 0, SIZE_MAX);
    };
    std::vector<store::Published> held = held_by(keepers(job.job).front());
    EXPECT_EQ(held.back().window, job.published);
    for (std::size_t i = 1; i < held.size(); ++i) {
      const bool is_gap = held[i].previous > held[i - 1].window && held[i - 1].window + 1 >= served_by_members[job.job];
      EXPECT_TRUE(follows_on(held[i - 1], held[i]) || (is_gap && --most_gaps >= 0)) << job.job;
    }
    for (const wire::Address& peer : keepers(job.job)) EXPECT_TRUE(pack(held_by(peer)) == pack(held)) << peer;
    return held;
  }
  // The same, from the job's first report.
  std::vector<store::Published> history_of(const JobState& job, int most_gaps = 0) {
    std::vector<store::Published> held = chain_of(job, most_gaps);
    EXPECT_EQ(held.at(0).window, oracle.reports(job.job).begin()->first);
    return held;
  }
  void expect_original(const std::string& job, WindowId window) {
    for (const wire::Address& peer : keepers(job)) {
      EXPECT_TRUE(pack(peers.at(peer).boot()->reports.read(job, window, 1)) ==
                  pack(std::vector{oracle.reports(job).at(window).published}))
          << job << " on " << peer;
    }
  }

  // It says so, and keeps every report of its copy, whoever is given up.
  void expect_refusal_while_it_keeps_its_reports(const wire::Address& late) {
    sim::Machine& peer = peers.at(late);
    const std::vector<store::ReportStore::Range> held = peer.boot()->reports.jobs();
    stage.world.run_for(10 * kSecond);
    give_up(late);
    EXPECT_FALSE(within(30, [&] { return healthy(); }));
    EXPECT_THAT(hazards(*peers.at("a").status()), testing::Contains(testing::HasSubstr("has lost writes")));
    ASSERT_FALSE(held.empty());
    for (const store::ReportStore::Range& job : held) {
      EXPECT_TRUE(pack(peer.boot()->reports.read(job.job, job.last, 1).at(0)) ==
                  pack(oracle.reports(job.job).at(job.last).published))
          << job.job;
    }
  }
  // As the refusal advises.
  void move_reports_away(const std::vector<wire::Address>& late) {
    for (const wire::Address& address : late) {
      sim::Machine& peer = peers.at(address);
      peer.kill();
      for (const std::string& file : peer.disk.list()) {
        if (!file.starts_with("segments")) peer.disk.remove(file);
      }
      peer.start();
    }
    ASSERT_TRUE(within(60, [&] { return healthy(); }));
    sources.clear();
    stage.world.run_for(90 * kSecond);  // the jobs expire
  }

  std::map<std::string, WindowId> served;             // each job's last report on any peer, as that was copied
  std::map<std::string, WindowId> served_by_members;  // the same, on a, b and c
};

TEST_F(CopiesInTurn, RestoreEveryReportThatAnyOfThemHas) {
  restart_all();
  std::map<std::string, WindowId> latest;
  for (const auto& [address, peer] : peers) {
    for (const auto& held : peer.boot()->reports.jobs()) latest[held.job] = std::max(latest[held.job], held.last);
  }
  ASSERT_EQ(latest.size(), kJobs + 1);
  ASSERT_TRUE(within(60, [&] { return healthy(); }));
  run_again("new");
  stage.world.run_for(15 * kSecond);
  const WindowId ran_until = window_at(stage.world.now());
  sources.clear();
  stage.world.run_for(90 * kSecond);  // the jobs expire, so that no report is on its way

  const std::vector<JobState> jobs = peers.at("a").boot()->node.status().jobs;
  ASSERT_EQ(jobs.size(), latest.size());
  for (const JobState& job : jobs) {
    EXPECT_GT(job.published, ran_until) << job.job;
    for (const store::Published& report : history_of(job)) {
      if (report.window > latest.at(job.job)) break;
      EXPECT_TRUE(pack(report) == pack(oracle.reports(job.job).at(report.window).published)) << job.job;
    }
  }
}

TEST_F(CopiesInTurn, AreNotOvertakenWhileTheLastIsSlow) {
  restart_all();
  sim::Machine::Boot& last = *peers.at("e").boot();
  const std::vector<store::ReportStore::Range> held = last.reports.jobs();
  stage.fabric.cut("e", sim::LedgerServer::kAddress);
  stage.world.run_for(kSecond);
  give_up("a");
  give_up("b");
  stage.world.run_for(15 * kSecond);
  last.loop.disk_delay = kSecond / 2;
  stage.fabric.mend("e", sim::LedgerServer::kAddress);
  stage.world.run_for(20 * kSecond);
  last.loop.disk_delay = kMillisecond;
  ASSERT_TRUE(within(60, [&] { return healthy(); }));
  const auto is_kept = [&](const store::ReportStore::Range& job) {
    return pack(last.reports.read(job.job, job.last, 1).at(0)) == pack(oracle.reports(job.job).at(job.last).published);
  };
  EXPECT_TRUE(std::ranges::all_of(held, is_kept));
}

TEST_F(CopiesInTurn, AreAllAwaitedByALedgerThatKnowsItWasRestored) {
  stage.ledger.mark_restored();
  for (const char* address : {"a", "b", "c"}) peers.at(address).start();
  stage.world.run_for(5 * kSecond);
  give_up("a");
  give_up("b");
  run_again("new");
  stage.world.run_for(30 * kSecond);
  EXPECT_THAT(hazards(*peers.at("a").status()), testing::Contains(testing::HasSubstr("reports wait for e")));
  peers.at("d").start();
  stage.world.run_for(30 * kSecond);
  peers.at("e").start();
  ASSERT_TRUE(within(60, [&] { return healthy(); }));
  // A crash leaves no proof that the very last was committed.
  for (const auto& [job, last] : served) expect_original(job, last - 1);
}

// Nothing tells that ledger from one whose power was cut.
TEST_F(CopiesInTurn, LoseNothingSilentlyIfNobodySaysThatTheyWereRestored) {
  peers.at("d").disk.restore({});  // its later reports would give the restore away
  for (const char* address : {"a", "b", "c", "d"}) peers.at(address).start();
  stage.world.run_for(5 * kSecond);
  give_up("a");
  give_up("b");
  run_again("new");
  stage.world.run_for(30 * kSecond);
  peers.at("e").start();
  expect_refusal_while_it_keeps_its_reports("e");
  move_reports_away({"e"});
}

TEST_F(FleetHistory, AKeeperFilesWhatItHadDeferredWithoutTheLedger) {
  sim::Machine& keeper = peers.at(keepers("job0").front());
  const sim::Disk::Image filed = keeper.disk.image();
  await_report("job0");
  const WindowId proven = oracle.reports("job0").rbegin()->first;
  sim::Disk::Image copy = keeper.disk.image();
  await_report("job0");
  for (const auto& [name, file] : keeper.disk.image()) copy.insert_or_assign(name, file);
  std::erase_if(copy, [](const auto& file) { return file.first.starts_with("reports-"); });
  copy.insert(filed.begin(), filed.end());
  keeper.kill();
  keeper.disk.restore(copy);
  keeper.start();
  EXPECT_EQ(keeper.boot()->reports.range("job0")->last, proven);
}

TEST_F(CopiesInTurn, ThatStartAfterBeingGivenUpRefuseWhatWasPublishedAgain) {
  for (const char* address : {"a", "b", "c", "d"}) peers.at(address).start();
  const auto new_on_d = peers.at("d").boot()->reports.range("new");
  stage.world.run_for(5 * kSecond);
  give_up("e");
  stage.world.run_for(30 * kSecond);
  peers.at("e").start();
  const auto new_on_e = peers.at("e").boot()->reports.range("new");
  expect_refusal_while_it_keeps_its_reports("e");
  move_reports_away({"e"});
  for (const JobState& job : peers.at("a").boot()->node.status().jobs) {
    if (job.job != "new" || !new_on_e) {
      job.job != "new" || new_on_d ? history_of(job) : chain_of(job);
      continue;
    }
    // The ledger had not gone on with this job, so it follows e's last report. Only the moved files had those that the
    // keepers had yet to fetch when e refused.
    std::vector<store::Published> held = new_on_d ? history_of(job, 1) : chain_of(job, 1);
    // It was running then, so the lost time has reports too.
    std::erase_if(held, [&](const store::Published& report) { return report.window > new_on_e->last; });
    EXPECT_EQ(held.back().window, new_on_e->last);
    for (WindowId window = new_on_d ? new_on_d->first : 1; new_on_d && window <= new_on_d->last; ++window)
      EXPECT_EQ(std::ranges::count(held, window, &store::Published::window), 1) << window;
    for (const store::Published& report : held)
      EXPECT_TRUE(pack(report) == pack(oracle.reports("new").at(report.window).published)) << report.window;
  }
}

TEST_F(CopiesInTurn, RefuseAnotherHistoryUntilAnOperatorMovesTheirOwn) {
  for (const char* address : {"a", "b", "c"}) peers.at(address).start();
  stage.world.run_for(10 * kSecond);
  run_again("new");
  stage.world.run_for(15 * kSecond);
  restart_all();
  for (const char* late : {"d", "e"}) expect_refusal_while_it_keeps_its_reports(late);
  move_reports_away({"d", "e"});
  const std::vector<JobState> jobs = peers.at("a").boot()->node.status().jobs;
  ASSERT_EQ(jobs.size(), kJobs + 1);
  for (const JobState& job : jobs) {
    if (job.job != "new") {
      history_of(job, 1);  // what only the moved files have is no longer served
      continue;
    }
    const std::vector<store::Published> held = chain_of(job);
    EXPECT_EQ(held.at(0).previous, 0);
    EXPECT_GT(held.at(0).window, oracle.reports("new").rbegin()->first);
  }
}

TEST_F(FleetHistory, AJobGoesOnFromItsLastReportAfterAllHaveAgedOut) {
  const WindowId last = end_and_age_out("job0");
  restart_all();
  run_again("job0");
  ASSERT_TRUE(within(30, [&] { return is_on_time(); }));
  EXPECT_THAT(oracle.reports("job0").upper_bound(last)->second.published.report(),
              testing::Not(testing::HasSubstr(R"("previous":"")")));
}

class HistoryOfFewJobs : public FleetHistory {
 protected:
  HistoryOfFewJobs() : FleetHistory(kJobs) {}
};

TEST_F(HistoryOfFewJobs, AJobThatHasAgedOutKeepsNoPeerUnreadyBesideADeadOne) {
  end_and_age_out("job0");
  lose("e");
  stage.world.run_for(15 * kSecond);
  restart_all();
  EXPECT_TRUE(within(20, [&] { return the_rest_are_ready(); }));
}

TEST_F(HistoryOfFewJobs, GivingUpOnePeerLosesNothingThatOthersCannotReadForAWhile) {
  const WindowId window = await_report("job0") + 1;
  while (!stage.ledger.contents().contains(cluster::keys::manifest("job0", window)))
    stage.world.run_for(100 * kMicrosecond);
  lose("e");
  for (auto& [address, peer] : peers) {
    std::ranges::copy_if(peer.disk.list(), std::back_inserter(peer.disk.unreadable_files),
                         [](const std::string& name) { return !name.starts_with("reports"); });
  }
  restart_all();
  stage.world.run_for(3 * kSecond);
  give_up("e");
  stage.world.run_for(10 * kSecond);
  for (auto& [address, peer] : peers) peer.disk.unreadable_files.clear();
  ASSERT_TRUE(within(40, [&] { return oracle.reports("job0").contains(window); }));
  EXPECT_EQ(oracle.reports("job0").at(window).counted.size(), kSlicesPerWindow);
}

TEST_F(FleetHistory, ADigestWhoseBodyHasAgedOutStopsNothingBesideADeadPeer) {
  end_and_age_out("job0");
  lose(keepers("job0").front());
  stage.world.run_for(15 * kSecond);
  restart_all();
  stage.world.run_for(10 * kSecond);  // the old logs of proposals go
  leave_only_the_digest("job0");
  restart_all();
  EXPECT_TRUE(within(20, [&] { return the_rest_are_ready(); }));
  ASSERT_FALSE(last_receipt("job0").has_body());
  run_again("job0");
  EXPECT_TRUE(within(10, [&] { return is_on_time(); }));
}

TEST_F(FleetHistory, AnUnreadableLogOfProposalsStopsNothing) {
  end_and_age_out("job0");
  restart_all();
  stage.world.run_for(10 * kSecond);
  leave_only_the_digest("job0");
  sim::Disk& disk = peers.at(keepers("job0").front()).disk;
  const std::string log = "proposals-v1-log-000000001000";
  disk.open(log)->write(0, std::array{std::string_view("anything")});
  disk.unreadable_files = {log};
  restart_all();
  EXPECT_TRUE(within(20, [&] { return the_rest_are_ready(); }));
  run_again("job0");
  EXPECT_TRUE(within(10, [&] { return is_on_time(); }));
  EXPECT_THAT(disk.list(), testing::Contains(log));
}

TEST_F(FleetHistory, OutlastsReadErrorsAsAllItsKeepersStart) {
  end_all_jobs();
  for (const wire::Address& address : keepers("job0")) {
    peers.at(address).kill();
    peers.at(address).disk.unreadable = true;
    peers.at(address).start();
  }
  stage.world.run_for(90 * kSecond);
  for (auto& [address, peer] : peers) peer.disk.unreadable = false;
  ASSERT_TRUE(within(60, [&] { return healthy(); }));
  for (const wire::Address& address : keepers("job0"))
    EXPECT_EQ(peers.at(address).boot()->reports.runs("job0").back().first, oracle.reports("job0").begin()->first);
}

TEST_F(FleetHistory, AKeeperWithANewDiskDoesNotAnswerBeforeItsFellowsAreBack) {
  end_all_jobs();
  const std::vector<wire::Address> three = keepers("job0");
  for (auto& [address, peer] : peers) peer.kill();
  sim::Machine& replaced = peers.at(three[0]);
  replaced.disk.restore({});
  for (auto& [address, peer] : peers) {
    if (address != three[1] && address != three[2]) peer.start();
  }
  EXPECT_FALSE(within(120, [&] { return replaced.status()->current; }));
  for (auto& [address, peer] : peers) peer.start();
  ASSERT_TRUE(within(30, [&] { return replaced.status()->current; }));
  EXPECT_EQ(replaced.boot()->reports.runs("job0").back().first, oracle.reports("job0").begin()->first);
}

TEST_F(FleetHistory, ADrainEndsBesideAKeeperWhoseDiskIsFull) {
  const wire::Address leaving = keepers("job0").front();
  const wire::Address full =
      std::ranges::find_if(peers, [&](const auto& peer) { return !oracle.serves(peer.second, "job0"); })->first;
  peers.at(full).disk.capacity_bytes = 0;
  stage.world.run_for(10 * kSecond);
  peers.at(leaving).order(Order::drain, leaving);
  ASSERT_TRUE(within(40, [&] { return std::ranges::any_of(peers.at(leaving).status()->peers, &PeerState::drained); }));
  for (const auto& source : sources) {
    const std::string& job = source.first;
    const auto has_history = [&](const wire::Address& peer) {
      return peer != leaving && peer != full &&
             peers.at(peer).boot()->reports.runs(job).back().first == oracle.reports(job).begin()->first;
    };
    EXPECT_GE(std::ranges::count_if(keepers(job), has_history), 2) << job;
  }
}

TEST_F(FleetHistory, OutlastsLongReadErrorsWhileAllItsKeepersDrain) {
  for (auto& [address, peer] : peers) peer.settings.reports.bytes = kMiB;  // for small files
  restart_all();
  stage.world.run_for(40 * kSecond);
  const std::vector<wire::Address> leaving = keepers("job0");
  for (const wire::Address& address : leaving) {
    sim::Machine& peer = peers.at(address);
    const std::string ending = std::to_string(peer.boot()->reports.range("job0")->first);
    std::ranges::copy_if(peer.disk.list(), std::back_inserter(peer.disk.unreadable_files),
                         [&](const std::string& file) { return file.ends_with(ending); });
    EXPECT_THROW(peer.boot()->reports.read("job0", 0, 1), Error);
  }
  end_all_jobs();
  stage.world.run_for(40 * kSecond);
  add_peer("f");
  for (const wire::Address& address : leaving) {
    stage.world.run_for(3 * kSecond);
    peers.at("f").order(Order::drain, address);
  }
  const auto all_drained = [&] {
    return std::ranges::count_if(peers.at("f").status()->peers, &PeerState::drained) == std::ssize(leaving);
  };
  EXPECT_FALSE(within(180, all_drained));
  for (auto& [address, peer] : peers) peer.disk.unreadable_files.clear();
  ASSERT_TRUE(within(60, all_drained));
  for (const wire::Address& address : keepers("job0"))
    EXPECT_EQ(peers.at(address).boot()->reports.runs("job0").back().first, oracle.reports("job0").begin()->first);
}

}  // namespace
}  // namespace holdup::peer
