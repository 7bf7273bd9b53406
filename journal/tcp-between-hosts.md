# TCP between hosts (bug 1320)

## The problem

One host's slow card was put down to the whole network in a DDP job (0 of 12 windows right, all 12 confirmed), and loss into one host was put down to other hosts in Flink (0 of 15).
No event shows the messages inside a collective. The only figure was each network namespace's count of retransmissions, and the judge named the host with the most. That is the *sender*, so loss into a host accused its neighbours.

## What a process can measure

Before writing anything I read `ss -ti` once a second beside real jobs on three namespaces: DDP with Gloo, and a Flink DataStream job. The fault is at host 2. Each cell is one second's reading.

| figure | healthy | 300 Mbit/s out of 2 | 10% loss into 2 | a rival on 2's core | use |
|---|---|---|---|---|---|
| retransmissions less duplicates, toward 2 | 0 | 0 | 479 of 3,583 | 0 | kept |
| busy time less the receiver's limit, toward 2 | 32 ms | 252 ms | 640 ms | 136 ms | only as a cap on the excess |
| round trip toward 2 | 0.08 ms | 2.4 ms | 4.8 ms | 2.3 ms | fooled by the rival |
| round trip from 2, to the same host | 0.3 ms | 3.8 ms | 2.5 ms | 0.17 ms | **the shorter of the two is kept** |
| delivery rate from 2 | 49 Gbit/s | 234 Mbit/s | 7.8 Gbit/s | 13 Gbit/s | rejected |

- **My first guess was busy time,** as a transfer time for each rank. It counts the wait for a delayed acknowledgement, so the library's own nearly idle connections to the cluster were "busy" all the time, with a round trip of 40 ms.
- **The delivery rate** is exact for DDP, but Flink's connections are limited by the application, and the kernel then keeps an old rate: 53 Gbit/s through a card of 2.6 Mbit/s.
- **Unsent bytes** were 0 in most readings of a saturated card.
- **A late receiver lengthens one direction, and a queue both.** That is why a pair's round trip is the shorter of its two. With data going only one way, 50 ms are taken off instead.

## How it is read

| option | |
|---|---|
| `sock_diag` | Not tried. It lists other processes' sockets in the namespace too, and needs a netlink socket, which sandboxes often forbid. |
| `TCP_INFO` on the process's own descriptors | Chosen. It follows 256 connections and probes 512 descriptors a window. |

A reading took a median of 0.13, 0.47, 2.2 and 2.4 ms of CPU with 8, 100, 1,000 and 10,000 sockets, as the user `nobody` on a busy machine. That is once a second, on the shipper's thread.

Each transfer has the process's own address beside the far one, so the window's transfers alone map addresses to hosts, with no name look-up and no new message.

## The results

The faults were made with `tbf` and nftables on the drills' programs, on three cores that were also busy with builds. Times are in windows from that of the onset, until the answer that stayed. All answers are model-labelled.

| job | fault | pace | answer | after |
|---|---|---|---|---|
| DDP, 3 hosts | 300 Mbit/s out of one; into one | 0.46; 0.46 | the host | 1; 2 |
| | 10% loss into one; 5% out of one | 0.29; 0.58 | the host, with the direction | 2; 2 |
| | 300 Mbit/s everywhere | 0.48 | the network, with no host | 1 |
| | a rival | 0.27 | `slow_worker` | 2 |
| DDP, 4 hosts, all cards 600 Mbit/s | none | | no finding about the network | |
| | 150 Mbit/s out of one | 0.58 | one of its links, and then the host | 7 |
| | 5% loss at one; 10% in one pair; 5% everywhere | 0.57; 0.56; 0.49 | the host; the link; the network | 1; 2; 1 |
| Flink SQL, 3 hosts | 20% loss into one; out of one | 0.67; 0.84 | the host | 1; 2 |
| | 30% of its rate out of one; into one; everywhere | 0.39; 0.32; 0.40 | the host; the host; the network | 1; 2; 1 |
| Flink DataStream | 30% of its rate out of one | 0.45 | the host, after two windows of `slow_dependency` there | 5 |
| | 30% everywhere | 0.08 | **changes** among the network, a lead on one host, and the database, whose replies cross the same cards | |
| | three faults that cost under an eighth | | the right host in 6 to 12 of 17 windows, and otherwise a host that did lack CPU | |
| Spark | 4 Mbit/s at one executor | 0 | its link to the driver, which carried all the traffic | 7 |
| | 10% loss at one executor | 0.8 | **none**, as the job shows no harm | |

These are the recordings that the rules were made on, so they are no test at first contact. Cut to 22 s of past for the gate, the Flink loss is named only after 6 windows, because the job shows no harm until then.
A build without this change fails the four kept DDP recordings that have a place. It passes the two Flink recordings, whose messages show their delays, so those only guard against a regression.

The table is from before the judge measured a job's flow. With that, the DDP job on 3 hosts and four of the five Flink SQL faults are named as soon. The Flink loss into a host and two faults of the 4-host job each give way for one or two windows to a host that lacks CPU or collects garbage.

## What failed

- **Any pair in trouble counted.** Beside a round trip of 300 ms, an idle pair's 6 ms against its usual 1 ms made the fault "everywhere". Beside a lossy pair, noise in a neighbour's round trip confirmed a healthy host. A pair now shares only trouble of the worst pair's kind that is within a factor of 8.
- **Fading sums kept a loss named for up to 9 windows after it had ended.** A window that should have shown three losses and shows none now clears them.
- **In Spark the overdue run took over,** and a stage was confirmed while its task waited for a broadcast. A root that is off its core, at a host whose network is accused by TCP, no longer displaces that finding.

## What went, and what did not

`loss_in_collectives` and `count_retransmissions` are gone. A slow collective that TCP does not explain is now a lead, and says what was not measured. The delays of messages still find slow links where there are no transfers, as in older recordings, the simulator, or behind a proxy.
TCP's figures do not acquit a link, because a sidecar or RDMA would make them look healthy.

| old test | new |
|---|---|
| `Causes.PacketsThatAreLostInsideACollectiveAreTheNetworks`: the host with most retransmissions, and none if a rank lacks CPU | `TcpTrouble.LossIntoAHostIsItsOwnThoughOnlyTheOthersSendAgain`, `TcpTrouble.AcknowledgementsThatAReceiverHoldsBackAreNotItsNetworks`, `test_recorded_networks.py` |
| `Engines.CollectivesThatEndLateAreASlowNetwork`: confirmed | the same, as a lead. The job is still `slower`, and pages |

No shared trace that passed fails. The 291 network faults of `accuracy --random 1500 --mixed --first-seed 77000000` give the same table before and after, at 97.2%. The two old recordings lack the measurement: `user-ddp-slow-card` now has only a lead, and `user-pay-flat-out-packet-loss`, which lost 8%, accuses no host but has 10 all-clears in 15 windows.

## Open

- Only BBR was tried. Choosing CUBIC in a namespace was refused here, and the kernel has no `netem`, so added latency was not tried either.
- A card that is slow from the start is learnt as usual. The simulator gives no transfers.
- Nothing was run over RDMA, behind a proxy, or on over four real hosts.
