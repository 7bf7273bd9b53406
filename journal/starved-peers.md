# A starved peer (1881, 1408)

## A question for separate machines

Signals, quotas and spinners only imitate a hypervisor. Does a peer that really loses its time to its host get passed over at 60M events a second, with TLS and a source for each worker, and do two peers then carry all of it? One machine has neither real stolen time nor a round trip. Nine machines of four cores are the fewest that carry the load and are likely to include a starved one.
