#include "ledger/frontend.hpp"

#include <fmt/format.h>

#include <atomic>

#include "ledger/fake_etcd.hpp"
#include "ledger/harness.hpp"

namespace holdup::ledger::test {
namespace {

// A member in a quorum, whose contents are so large that each page takes a second to read.
class LargeMember : public testing::Test {
 protected:
  ~LargeMember() override {
    runtime_.stop();
    thread_.join();
  }

  template <class Begin>
  auto run(Begin begin) {
    return wire::run_blocking(runtime_.loop(), scope_, begin);
  }

  wire::Task<> attach() {
    frontend_.attach();
    co_return;
  }
  wire::Task<bool> has_loaded() { co_return frontend_.has_loaded(); }

  std::atomic<int> pages_ = 0, scans_ = 0;
  std::string last_value_;

 private:
  // The next page of the scan that began last.
  std::string page(bool is_first) {
    scans_ += is_first ? 1 : 0;
    const int number = is_first ? page_ = 1 : ++page_;
    std::this_thread::sleep_for(std::chrono::seconds(1));
    return FakeEtcd::page(fmt::format("d{:02}", number), pages_ - number + 1, number < pages_ ? "" : last_value_);
  }

  FakeEtcd::Messages answer(const std::string& method, ProtoReader request) {
    if (method.ends_with("Range") && request.number(RangeField::limit) > 0)
      return {page(request.number(RangeField::revision) == 0)};
    if (method.ends_with("Watch")) std::this_thread::sleep_for(std::chrono::milliseconds(100));
    return {std::string(FakeEtcd::header().number(TransactionReplyField::succeeded, 1))};
  }

  std::atomic<int> page_ = 0;
  wire::Runtime runtime_{std::nullopt, wire::Role::peer};
  EtcdThreads etcd_{runtime_.loop(), std::make_unique<FakeEtcd>(std::bind_front(&LargeMember::answer, this))};

 protected:
  Frontend frontend_{"127.0.0.1:1", runtime_.loop(), etcd_};

 private:
  wire::Scope scope_;
  std::jthread thread_{[this] { runtime_.run(); }};
};

TEST_F(LargeMember, IsReadOnceHoweverLongThatTakes) {
  pages_ = 33;
  run([this] { return attach(); });
  ASSERT_TRUE(eventually([this] { return scans_ > 1 || run([this] { return has_loaded(); }); }));
  EXPECT_EQ(scans_, 1);
}

TEST_F(LargeMember, IsInspectedToItsEndByOneRequestAtATime) {
  pages_ = 15;
  last_value_ = "\xC1xxh3-640123456789abcdef";
  const auto inspect = [this] { return run([this] { return frontend_.serve(Inspect{}); }); };
  auto first = std::async(std::launch::async, inspect);
  ASSERT_TRUE(eventually([this] { return scans_ == 1; }));
  EXPECT_THROW(inspect(), Error);
  EXPECT_TRUE(first.get().damaged);
  EXPECT_EQ(scans_, 1);
}

}  // namespace
}  // namespace holdup::ledger::test
