/* Which life of a worker is its latest (src/assembler/roll_call/lives.cpp), whatever the processes' clocks say.
 *
 * Three processes run the worker, one after another, and each ends it or fails. Any statement may be lost, and a later
 * one then tells of the life. An end must never hide the failure of a later life that the cluster has heard of.
 * Only a life that began and ended wholly unheard needs the clocks to be right. */
#define N 3
mtype = { unborn, running, ended, failed };
mtype state[N] = unborn, latest_state = unborn;
byte clock[N], latest, opened, i;
bool ran[N], heard[N], speaks[N], failure_heard[N], rests_on_clocks;

#define RANK(p, s) ((s == running && speaks[p] -> 4 : 0) + (heard[p] -> 0 : 2) + (s == failed -> 1 : 0))
#define BOTH_FAILED (state[i] == failed && latest_state == failed)
#define MAY_BE_STALE (!ran[i] && !(state[i] == failed && latest_state == ended))
#define CLOCKS_ARE_WRONG (clock[0] != 0 || clock[1] != 1 || (opened == N && clock[2] != 2))
#if defined(MUTANT_BY_THE_CLOCK)
#define PREVAILS (clock[i] > clock[latest])
#elif defined(MUTANT_AN_END_WINS_A_TIE)
#define PREVAILS (state[i] == running || (!heard[i] && (state[i] == ended -> ran[i] : heard[latest])))
#elif defined(MUTANT_AN_END_NEEDS_NO_EVENTS)
#define PREVAILS (RANK(i, state[i]) > RANK(latest, latest_state) && (!heard[i] || state[i] == running))
#else
#define PREVAILS \
  ((BOTH_FAILED -> clock[i] > clock[latest] : RANK(i, state[i]) > RANK(latest, latest_state)) && \
   (state[i] == running || (!heard[i] && (!MAY_BE_STALE || clock[i] > clock[latest]))))
#endif

active proctype worker() {
end:
  do
  :: atomic { opened < N && (opened == 0 || state[opened - 1] != running) ->
       state[opened] = running; ran[opened] = true; select(i : 0 .. N - 1); clock[opened] = i; opened++; i = 0 }
  :: atomic { opened > 0 && state[opened - 1] == running ->
       if :: state[opened - 1] = ended :: state[opened - 1] = failed fi }
  :: atomic {
       for (i : 0 .. N - 1) { if :: speaks[i] = state[i] != unborn :: speaks[i] = false fi }
       if :: speaks[latest] && latest_state != unborn -> latest_state = state[latest] :: else fi;
       for (i : 0 .. N - 1) {
         rests_on_clocks = rests_on_clocks ||
                           (speaks[i] && !heard[i] && latest_state != unborn && MAY_BE_STALE && CLOCKS_ARE_WRONG);
         if :: speaks[i] && (latest_state == unborn || (i != latest && PREVAILS)) -> latest = i; latest_state = state[i]
         :: else fi
       }
       for (i : 0 .. N - 1) {
         failure_heard[i] = failure_heard[i] || (speaks[i] && state[i] == failed);
         assert(rests_on_clocks || !(latest_state == ended && i > latest && failure_heard[i]))
       }
#ifdef WITNESS
       assert(!(latest_state == ended && failure_heard[0]));
#endif
       for (i : 0 .. N - 1) { heard[i] = heard[i] || speaks[i]; speaks[i] = false; ran[i] = state[i] == running }
       i = 0
     }
  od
}
