#include "analysis/slice/link_choice.hpp"

#include <gtest/gtest.h>

#include <random>

#include "segment/vectors.hpp"

namespace holdup::analysis {
namespace {

// The same choice, made from every link at once.
std::vector<LinkDelays> choose_from_all(std::vector<LinkDelays> links, std::uint32_t limit) {
  auto rest = std::stable_partition(links.begin(), links.end(),
                                    [&](const LinkDelays& link) { return link_hash(link.from, link.to) <= limit; });
  for (const auto measure : {&LinkDelays::waited_sum, &LinkDelays::least}) {
    std::sort(rest, links.end(), [&](const LinkDelays& a, const LinkDelays& b) {
      return std::tie(b.*measure, a.from, a.to) < std::tie(a.*measure, b.from, b.to);
    });
    rest += 256;
  }
  links.erase(rest, links.end());
  return links;
}

TEST(LinkChoice, DroppingLinksEarlyDoesNotChangeIt) {
  constexpr std::uint16_t kWorkers = 250;
  for (const Offset longest : {4, 1'000'000}) {  // with many ties, and with few
    std::mt19937 random(longest);
    std::uniform_int_distribution<Offset> time(0, longest);
    LinkChoice choice;
    std::vector<LinkDelays> all;
    for (WorkerId from = 0; from < kWorkers; ++from) {
      std::vector<Match> matches;
      for (std::uint16_t to = 0; to < kWorkers; ++to) {
        all.push_back({from, to});
        for (auto left = 1 + random() % 3; left > 0; --left) {
          const bool waking = random() % 4 != 0;
          matches.push_back({time(random), waking ? time(random) : 0, to, waking});
          all.back().add(matches.back().delay, waking, matches.back().wait);
        }
      }
      choice.offer(from, matches);
    }
    Survey survey, expected;
    choice.finish(survey);
    expected.link_limit = scale(UINT32_MAX, 2048, std::ssize(all));
    std::ranges::copy(choose_from_all(all, expected.link_limit), std::back_inserter(expected.links));
    EXPECT_TRUE(pack(survey) == pack(expected)) << longest;
  }
}

TEST(LinkChoice, SumsUpALongLinkAsAddingItsDelaysDoes) {
  std::vector<Match> matches;
  Survey expected{.link_limit = UINT32_MAX};
  LinkDelays& link = expected.links.emplace_back();
  for (Offset power = 1; power < kSliceEnd; power *= 2) {
    for (const Offset delay : {power - 1, power, power + power / 16 - 1}) {
      for (const bool waking : {false, true}) {
        matches.push_back({delay, waking ? 1000U : 0U, 0, waking});
        link.add(delay, waking, matches.back().wait);
      }
    }
  }
  for (const segment::Vectors vectors : segment::kEveryVectors) {
    segment::allow_vectors(vectors);
    LinkChoice choice;
    choice.offer(0, matches);
    Survey survey;
    choice.finish(survey);
    EXPECT_TRUE(pack(survey) == pack(expected));
  }
}

}  // namespace
}  // namespace holdup::analysis
