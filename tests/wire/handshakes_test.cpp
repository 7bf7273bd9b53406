#include "wire/handshakes.hpp"

#include <gmock/gmock.h>

#include <asio/io_context.hpp>
#include <atomic>

#include "base/cores.hpp"
#include "wire/harness.hpp"
#include "wire/tls_stream.hpp"

namespace holdup::wire::test {
namespace {

class Handshakes : public testing::Test {
 protected:
  // The group that a caller agrees on with a peer, if its machine allows these.
  std::string group_among(const char* allowed) {
    asio::ssl::context calling = calling_tls(ours.secrets()), serving = serving_tls(ours.secrets());
    SSL_CTX_set1_groups_list(serving.native_handle(), "X25519:P-256:P-384");
    SSL_CTX_set1_groups_list(calling.native_handle(), allowed);
    prefer_cheap_curve(calling.native_handle());
    const std::shared_ptr<SSL> caller(SSL_new(calling.native_handle()), SSL_free);
    const std::shared_ptr<SSL> peer(SSL_new(serving.native_handle()), SSL_free);
    BIO *near = nullptr, *far = nullptr;
    BIO_new_bio_pair(&near, 0, &far, 0);
    SSL_set_bio(caller.get(), near, near);
    SSL_set_bio(peer.get(), far, far);
    for (int round = 0; round < 3; ++round) {
      SSL_connect(caller.get());
      SSL_accept(peer.get());
    }
    return OBJ_nid2sn(static_cast<int>(SSL_get_negotiated_group(caller.get())));
  }

  // Calls a new peer with these credentials, and keeps its ticket. Nothing if the handshake fails.
  std::optional<bool> resumes_with(const IssuedCredentials& credentials) {
    asio::io_context io;
    asio::ssl::context calling = calling_tls(ours.secrets()), serving = serving_tls(credentials.secrets());
    Tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
    Tcp::socket near(io);
    near.connect(acceptor.local_endpoint());
    Tcp::socket far = acceptor.accept();
    TlsStream caller(near, calling, asio::ssl::stream_base::client), peer(far, serving, asio::ssl::stream_base::server);
    caller.resume(ticket_);
    const std::array<asio::const_buffer, 1> word{asio::buffer("!", 1)};
    peer.handshake([&](std::error_code error, std::size_t) {
      if (!error) peer.write_some(word, [](std::error_code, std::size_t) {});
    });
    char heard = 0;
    caller.handshake([&](std::error_code error, std::size_t) {
      if (!error) caller.read_some(asio::buffer(&heard, 1), [](std::error_code, std::size_t) {});
    });
    io.run();
    if (heard != '!') return std::nullopt;
    if (!caller.resumed()) ticket_ = caller.ticket();
    return caller.resumed();
  }

  IssuedCredentials ours;

 private:
  TlsStream::Ticket ticket_;
};

TEST_F(Handshakes, UseACheapCurveOnlyWhereTheMachineAllowsIt) {
  EXPECT_EQ(group_among("P-384:P-521:P-256:X25519"), "X25519");
  EXPECT_EQ(group_among("P-384:P-256"), "secp384r1");
  EXPECT_EQ(group_among("P-256:X25519"), "prime256v1");
}

TEST_F(Handshakes, OneTicketIsGoodAtEveryPeerOfItsClusterAndNoOther) {
  EXPECT_EQ(resumes_with(ours), false);
  EXPECT_EQ(resumes_with(ours), true);
  EXPECT_EQ(resumes_with(IssuedCredentials()), std::nullopt);
  EXPECT_EQ(resumes_with(ours), true);
}

TEST_F(Handshakes, BytesThatComeWithTheirEndAreRead) {
  asio::io_context calling_io, serving_io;
  asio::ssl::context calling = calling_tls(ours.secrets()), serving = serving_tls(ours.secrets());
  Tcp::acceptor acceptor(serving_io, {asio::ip::address_v4::loopback(), 0});
  Tcp::socket near(calling_io);
  near.connect(acceptor.local_endpoint());
  near.set_option(Tcp::no_delay(true));
  Tcp::socket far = acceptor.accept();
  TlsStream caller(near, calling, asio::ssl::stream_base::client), peer(far, serving, asio::ssl::stream_base::server);
  peer.shake_hands_by([](const std::function<void()>& work, const std::function<void()>& then) {
    work();
    then();
  });
  const std::array<asio::const_buffer, 1> word{asio::buffer("!", 1)};
  caller.handshake([&](std::error_code, std::size_t) { caller.write_some(word, [](std::error_code, std::size_t) {}); });
  char heard = 0;
  peer.handshake([&](std::error_code, std::size_t) {
    peer.read_some(asio::buffer(&heard, 1), [](std::error_code, std::size_t) {});
  });
  while (near.available() == 0) serving_io.poll();  // until the peer has answered the hello
  calling_io.run();
  serving_io.run_for(std::chrono::seconds(30));
  EXPECT_EQ(heard, '!');
}

TEST_F(Handshakes, AQueueOfThemHoldsUpNoConnectedCaller) {
  Process peer(echo, ours.load()), connected(nullptr, ours.load()), newcomer(nullptr, ours.load());
  const Frame request{kSourceRequest, "hello", {}};
  ASSERT_EQ(connected.call(peer.address, request).head, "hello");
  std::promise<void> release;
  const auto blocked = std::make_shared<std::atomic<int>>();
  const auto block = [blocked, released = release.get_future().share()] {
    ++*blocked;
    released.wait();
  };
  peer.on_loop([&](Runtime& runtime) {
    for (int i = 0; i < 8; ++i) runtime.loop().offload(Lane::handshake, 0, block, [] {});
  });
  // The lane is fair, so the newcomer would get any of its threads that is still free.
  while (*blocked < std::clamp(static_cast<int>(usable_cores()) / 2, 1, 4)) std::this_thread::yield();
  auto queued = newcomer.start(peer.address, request);
  EXPECT_EQ(queued.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  EXPECT_EQ(connected.call(peer.address, request).head, "hello");
  release.set_value();
  EXPECT_EQ(queued.get().head, "hello");
}

}  // namespace
}  // namespace holdup::wire::test
