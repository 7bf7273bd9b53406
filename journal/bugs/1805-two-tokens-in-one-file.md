# 1805: a rotation stopped every scrape

**Found by** a tester (a model), with `token_rotation_stops_prometheus.py`.

**How it showed.** After the first step of `--rotate tokens`, Prometheus scraped no peer, so no job could page, while `status` said Healthy.

**Cause.** Two steps wrote both tokens into `reader.token`. Prometheus presents all of a file, and Go refuses a header with a line break.

**Fix.** Every `.token` file has one token, the peers' copies too, since the chart gives Prometheus the peers' Secret. Peers find the others in `.accepted` files. Further lines of a `.token` file are still accepted, and the record of a rotation is unchanged, so one that 0.6.0 began goes on. See [the design](../credentials.md#one-token-in-a-file).

**Tests.** `test_a_whole_file_is_a_good_token_at_each_step_of_a_rotation_and_the_next`, `test_a_rotation_that_0_6_began_goes_on` and `Renewal.AcceptedTokensAreNeverPresented`.

**Cost.** A tool that copies the peers' files by a fixed list of names must copy three more, or tokens do not overlap.
