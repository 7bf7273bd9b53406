# 1182: The connections for signals took the places of events

**Found by** the fault scenario `one_job_too_many`, the first time that it was played after [a stop came to be told by the kernel](../../src/client/README.md#signals). A peer with 256 MB refused the 174th of 256 jobs, for having too many connections.

**Cause.** Each job handle leaves a will with two peers, on connections of their own. Those counted against the limit like any other, so three peers carried only three fifths as many processes as in 2a8abeb7.
Reading showed two more faults. A refused will made its process pause all calls to that peer, also on the connection that it already had. And each handle tried again four times a second, with a TLS handshake each time.

**Fix.** A will is refused once seven tenths of a peer's connections are taken, and above eight tenths wills are ended to make room. Sources still get nine tenths.
A will's refusal pauses no other call, and a handle's tries slow down to one in 16 s.

**Tests.** `Wills.GiveWayToSources` and `Wills.AreRefusedWithNoHarmToTheirSourcesOtherConnection` failed before the fix. `Wills.ThatAreRefusedAreTriedLessAndLessOften` was written later. Its seven tries take 3.5 s, and with the doubling taken out they take 1.5 s and it fails.
It does not wait for the longest pause, nor see the pause shorten after a success.

**Cost.** On peers that are short of connections, a stop by SIGTERM reads as a crash.

**Not chosen.** A limit of their own for wills would have doubled the connections' memory, and could not have helped where open files are the limit.
Refusing a will by hanging up, as other connections are refused, was my first draft. It would have paused the events too.

The two connections had been on the list of leads as "not measured with 2,000 jobs". The scenario that shows it takes two minutes, but wants a quiet machine, and so was put off.
