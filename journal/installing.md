# Installing, and fuzzing

## Packages

There are separate packages because a thousand job machines should not get etcd with the library. Debian's `etcd-server` starts a
service as it is installed. Copying the etcd program into our package would avoid that, but would cut it off from security updates, and one
package must not disable another's service. So the guide masks it first, and `scripts/install-packages` turns off only a service that it has just
installed itself. The package never restarts a peer: an unattended upgrade would restart all three at once.

The configuration file is read with toml++ and handed to CLI11's options. CLI11's own reader takes a TOML-like dialect, and an error
should name its line.

What was tried, each on a Debian 12 root fresh from `debootstrap --variant=minbase`:

- `scripts/demo` alone, then `scripts/package` and `scripts/test unit`. The list of packages was complete.
- The shell blocks of `docs/deploying.md`, extracted and run in three network namespaces, with each machine's own name mapped to loopback as Debian
  does, and with stand-ins for `sudo` and `systemctl`. A rolling restart with a new reader token, under a job, lost no event.
- The unit under real systemd, in an emulated machine.

Writing the tests found two things: etcd's log was not private (though its directory was), and no reader checked a report's `version`.

## Fuzzing

Every format has a checksum, at which a fuzzer stops. A build flag that skips them would put test code in the product, and its findings would not
replay in an ordinary build. Instead the fuzz programs link their own `hash`, which returns 0, and make their seeds with the product's
writers. The engine has a second, structured target, as few mutated segments decode. It must not throw at all: its input has been acknowledged.

The first campaign found no fault in the product. It ran on a busy machine, and the engine's target is slow, so this is weak evidence there.

| target | frame | segment | trace | bundle | store | engine |
|---|---|---|---|---|---|---|
| inputs, about | 1,800,000 | 630,000 | 350,000 | 290,000 | 280,000 | 35,000 |

The store's target stopped once, on zeros that passed the disabled checksum and then did not parse. With a real checksum such a record is
not damage but another format, for which refusing to start is right, so the target now allows it.
