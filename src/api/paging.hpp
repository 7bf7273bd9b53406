// What one second of a job counts for towards a page. This is the whole of that decision: HarmClock only adds the
// seconds up, and Prometheus only merges the peers' answers.
#pragma once

#include "api/summary.hpp"

namespace holdup::api {

struct Facts {
  // Should it be running, and is it?
  enum class Presence : std::uint8_t { there, down, not_expected };
  // Is it harmed while it is there?
  enum class Harm : std::uint8_t { none, unsure, breach, trouble };

  Presence presence = Presence::there;
  Harm harm = Harm::none;
  bool could_see = true;  // holdup itself lacked nothing
};

enum class Second : std::uint8_t {
  good,      // helps to end a spell of harm
  unsure,    // neither adds to one nor ends it
  breached,  // harm that pages at the time that the job's objectives state
  troubled,  // harm that pages within a minute
};

constexpr bool is_harmed(Second second) { return second >= Second::breached; }

Facts facts_of(const Summary& report);

constexpr Second decide(const Facts& facts) {
  if (facts.presence == Facts::Presence::not_expected) return Second::good;
  if (!facts.could_see) return Second::unsure;
  if (facts.presence == Facts::Presence::down || facts.harm == Facts::Harm::trouble) return Second::troubled;
  if (facts.harm == Facts::Harm::breach) return Second::breached;
  return facts.harm == Facts::Harm::none ? Second::good : Second::unsure;
}

}  // namespace holdup::api
