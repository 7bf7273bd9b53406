// The page's terms, each explained where it stands: under the pointer, or after a tap or the Tab key.

const PATH = "the chain of work and messages that the job’s results wait for; only speeding it up makes the job faster";
const PATH_SHARE = `its part of the critical path, which is ${PATH}`;

export const TERMS = new Map(Object.entries({
  "Critical path": PATH,
  "What the critical path was made of": `the critical path is ${PATH}`,
  "The heaviest path across the workers": "the critical path that most of this second’s results share",
  "by share of the path": PATH_SHARE,
  "Path share": PATH_SHARE,
  "Operators": "the steps of the job’s program; several workers may run each",
  "standing": "it has been so since the job began, so it is no new fault",
  "not confirmed": "this is a lead: it stands out, but the job has not measurably lost time to it",
  "Suspects": "the places that have changed, the likeliest first; they are no alarm and no reason to restart",
  "Excess": "the part of the job’s time that this took beyond what was expected",
  "Busy": "the part of the time in which it worked, and did not wait",
  "If fixed": "what the job’s throughput would probably become",
  "Complete": "every worker’s events for this second arrived",
  "Partial": "some events are missing, so a culprit may be hidden",
  "partial report": "some events are missing, so a culprit may be hidden",
  "messages": "time on the way from one worker to another",
  "buffered": "time in the sender’s buffer, before a message left",
  "collectives": "barriers and exchanges among a group, after its last member came",
  "Bundle": "a file of the raw events, for holdup analyze, replay and export",
  "Analyzer": "holdup’s own cluster, and not your job",
  "Peer": "one machine of holdup’s cluster",
  "Clock": "how far that machine’s clock is from the cluster’s",
  "Ledger": "the peers’ shared record of jobs and reports; a peer that is voting keeps a copy of it",
  "Raw events": "what the jobs recorded, kept for exports until the disk fills",
  "Pinned incidents": "the raw events of incidents, which are kept for longer",
}));
