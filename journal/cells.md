# Cells

**Problem.** One ledger cannot carry 15,000 jobs: its commits time out there, and every peer mirrors every job. Rewriting its protocol would touch the code that has lost data before.
So a cluster may be several *cells*, each a whole cluster as today. What is new is only which cell has a name. Four things are wanted of that, and they pull against each other:

1. A name is never in two cells, also while a cell is added, cut off or restored.
2. New jobs go where there is room.
3. A cell can be added while all runs, and no job moves.
4. A lost cell affects only its own jobs. A job that starts meanwhile is not one of those.

## Options

| option | why not |
|---|---|
| A hash of the name | It knows nothing of room, and adding a cell moves names. |
| Names hash to slots, and a slot's old cell passes on the names that it lacks | New names in a lost cell's slots wait for it. A slot that has moved needs all its former cells, so that grows with time. Each restore must learn the moves again. |
| The first cell keeps a directory | The loss of that cell stops every new job. |
| Ask every cell before taking a name | The loss of any cell stops every new job. |
| Each cell votes once for a name's owner | Racing processes of one job can split the vote for good, so it needs ballots, and a change of the voters needs a protocol of its own. |
| **Ask a majority, and have each note who asked** | Chosen. |

## The rule

Cells are numbered from 1. Each ledger has one record that lists the cells, and one for each name: who is known to *own* it, and which cells have ever *wanted* it.

To take a name, a cell reads those two records, and asks every other cell. A cell that is asked writes the asker into `wanted_by` before it answers. The name is taken, by a compare-and-swap on both records as they were read, if:

- no cell has answered that it owns the name;
- most cells have answered, or half of them with the first among them; and
- no silent cell is in any answer's `wanted_by`, or in the asker's own.

Any two majorities share a cell, so one of two rivals hears of the other. It has then either asked that rival, or gives up. A question changes the record, and so fails the rival's compare-and-swap.
Nothing is ever pending, so a peer that dies in the middle leaves nothing to clear up.

**Joining.** A cell neither takes names nor answers for them until it has *joined*. It visits every other cell, which writes its list of cells, and so fails the claims that are under way there. The visit brings back all names that the cell owns.
It then does all that a second time. A restored cell joins again in the same way, and serves the names that it has meanwhile. A cluster of one cell has no such record, and creates a job only if there still is none.

**Routing** needs no agreement. Cells copy each other's new names every second, and a peer sends a source or a reader to the owner that it has copied. A hello for a name with no owner goes to a cell that is drawn by the name, with
weights by room. That cell admits the job first and claims the name second, so a refused job is not tied to a full cell. `train~2` goes with `train`, since one ledger must give out a default name's forms.

## The model

`tests/model/cells.pml` has one name and three cells, which are added one by one. Any call may be lost, and any cell may go back to its backup or to nothing. Spin searches it in 3 s. Each of eight shortcuts breaks the rule.
With `-DCELLS=4` it had found no fault in 47 million states when it was stopped, which proves nothing of the rest.

- The second round of visits was added on paper, and its mutant confirms the need. The third cell visits the first, which is then restored, rejoins with the second, and believes in two cells. It is half of those, with the tie.
- **My first assumption was too weak.** It was that no cell is restored while another rejoins. Spin restored two cells in turn during one join of a third, and each forgot it. The model now assumes that all cells have joined between two restores.
- A first cell whose backup is from before there were cells cannot know of them while it is cut off. So it must be started with `--join`.

## Readers

| choice | why |
|---|---|
| Relay, and do not redirect | A reader may reach only one address, as with the keepers of a fleet. |
| A lost cell's jobs are listed from the copied names | A peer's last list would differ from peer to peer, and be empty after a restart. Jobs that ended long ago are listed too. |
| The stream of answers tells of a lost cell in a comment | An event of another kind would break readers that take every `data` line for an answer. |
| Each peer exports only its own cell's jobs | A fleet's peers already export only their own. A scrape of one peer would otherwise carry 15,000 jobs. |

Cells on one machine all see the same idle cores, and would each fill them. So a cell divides the spare CPU by the number of cells that have a peer on its host.

**A refused job took its backlog to a new cell,** in the first scripted run. That cell had refused nobody, so it took 26 s of windows as if after an outage, and its reports were late. A hello now says that its job has been refused.

**A source could wait for ever after its cell was wiped** (`--cells 49`). It learnt that its job was forgotten only from a holder, and a cell gives no spans for a name that it does not own. It now says hello when a peer knows of no cell for it.
In the same runs the harness held a job to its events from before a restore, once the job had gone to another cell. Those events are lost by the operator's choice, so such a job is now checked only for its cell and its progress.

**A wiped cell said that there was no such job** for the second before it had joined, in the first random run on real processes. A cell that has not joined, or that lacks another, now answers 503 for a name that it does not know.

## Figures

These are single runs on five or six cores that the load and other work shared. They show that cells are right, and nothing of their scale. No run has had thousands of jobs, or cells on separate machines.

| run | outcome |
|---|---|
| `run_fleet.py --cells 3 --jobs 150 --mixed --kill --may-refuse` | 98 admitted. Every acknowledged event was counted, no verdict was wrong, and stragglers were named within 1.9 s. |
| `run_fleet.py --cells 3 --jobs 700 --tls --may-refuse` | 115 admitted, whose slowest 1% of reports took 0.61 s. One cell admitted 275 on the same cores, so cells only cost on a small machine. |
| `cells_fail_at_random`, 2 minutes | 18 faults, and all 3.2M events in complete reports. |
| `simulate --cells` | 53 seeds pass, among them some of those that had failed. Seeds 50 to 270 were otherwise run only before the fixes above. |

## The price

- A name stays in its cell for good, and costs a small record in every ledger. A job that returns to a full cell after its place has lapsed is refused, though another cell has room.
- With two cells, the loss of the first stops new names. No rule can let both go on.
- A cell can only join while all others answer.
- A cell cannot be removed, and one that is replaced must keep one of its addresses.
- A job that the ledger had forgotten before the second cell joined may go to another cell, which hides its old reports.
- A peer remembers the newest report that it has relayed. After another cell's restore it may answer 503 for a job until that job has a later report.
