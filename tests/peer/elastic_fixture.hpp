// Jobs that declare no workers, with and without a coordinator, on a simulated cluster.
#pragma once

#include <gmock/gmock.h>

#include "peer/lives_fixture.hpp"

namespace holdup::peer {

class Elastic : public Lives {
 protected:
  std::string stored_table() const { return *stage.ledger.contents().at(cluster::keys::sources("job")).value; }
  double longest_wait(int from, int to) {
    double longest = 0;
    for (int window = from; window <= to; ++window) longest = std::max(longest, sealed_after(window));
    return longest;
  }

  const wire::Launch run{"", 0};
  Source& driver = launch(run, {0});
};

class Coordinated : public Elastic {
 protected:
  using Dismissal = wire::Dismissal;

  Coordinated() {
    driver.vouch(10, 10);
    driver.coordinate();
  }

  // A new coordinator, which first adopts the executor.
  Source& take_over() {
    Source& successor = launch(run, {0});
    successor.vouch(10, 10, true);
    successor.coordinate();
    return successor;
  }
  // One that knows of no process.
  Source& take_over_unaware() {
    Source& successor = launch(run, {0});
    successor.coordinate();
    return successor;
  }
  // The coordinator closes beside a second process, which this returns two seconds later.
  Source& close_beside_another_process() {
    driver.vouch(20, 10);
    Source& other = launch(run, {20});
    at(2.5);
    driver.finish();
    at(4.5);
    return other;
  }

  Source& executor = launch(run, {10, 11});
};

}  // namespace holdup::peer
