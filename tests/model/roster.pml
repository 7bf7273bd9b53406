/* The rule for `complete` (src/assembler/attendance.hpp), for one elastic launch.
 *
 * Coordinators give work to two processes, each in a block of worker numbers. A coordinator may crash or close, and a
 * successor may adopt the blocks. In each window, any process's statements may be lost, and the time for which the
 * cluster waits may run out. A coordinator may cease to state a dismissal that the cluster has lost, as by a restore.
 *
 * A block must never be given out twice. Here the second process may get the first one's all the same, but only where
 * the cluster hears both vouches before that process starts. Otherwise nothing can show the mistake.
 *
 * `owed` is the truth: the cluster has acknowledged that the process exists, and nobody has said that it has left.
 * Each mutant is a shortcut that must break the rule. */
#define N 2
mtype = { unborn, running, closing, gone };
mtype state[N] = unborn, coordinator = running;
byte block[N];
bool named[N], dismissed[N], known_to_coordinator[N], left[N], owed[N];

/* The cluster's table. */
bool member[N], vouched[N], answered[N], finished[N], written_off[N], coordinator_is_member = true;
bool stated_by_successor[N], delivered[N], coordinator_delivered, complete, succeeded;
byte i;

#define OTHER (1 - i)
#define SHARES (named[OTHER] && block[OTHER] == block[i])
#ifdef MUTANT_REUSED_BLOCK_IS_ANSWERED
#define CONTESTED false
#else
#define CONTESTED (SHARES && vouched[OTHER])
#endif
#ifdef MUTANT_ANY_COORDINATORS_LIST_DISMISSES
#define HAD_STATED true
#else
#define HAD_STATED (stated_by_successor[i] == succeeded)
#endif
#define PRESENT(p) (member[p] || delivered[p])
#define LEAVE(p) left[p] = true; owed[p] = false

inline act() {
  if
  :: coordinator == running && !named[i] && (i == 0 || named[0]) ->
     named[i] = true; known_to_coordinator[i] = true;
     if :: block[i] = i :: i == 1 && (vouched[0] || finished[0]) && (dismissed[0] || !known_to_coordinator[0]) -> block[i] = 0 fi
  :: named[i] && state[i] == unborn && (block[i] == i || vouched[i]) -> state[i] = running
  :: state[i] == running -> state[i] = closing
  :: state[i] == running -> state[i] = gone
  :: coordinator == running && known_to_coordinator[i] && !dismissed[i] -> dismissed[i] = true; LEAVE(i)
  :: dismissed[i] && known_to_coordinator[i] -> known_to_coordinator[i] = false
  :: coordinator == running && named[i] && !SHARES -> known_to_coordinator[i] = true /* it adopts the block */
  :: coordinator == running -> if :: coordinator = closing :: coordinator = gone fi
  :: coordinator == gone && !succeeded ->
     succeeded = true; coordinator = running; known_to_coordinator[0] = false; known_to_coordinator[1] = false
  fi
}

inline hear() {
  if :: state[i] == running || state[i] == closing -> delivered[i] = true :: delivered[i] = false fi;
  if
  :: coordinator_delivered && known_to_coordinator[i] && !finished[i] ->
     vouched[i] = true; written_off[i] = written_off[i] || dismissed[i]; owed[i] = !left[i];
     stated_by_successor[i] = succeeded
  :: coordinator_delivered && !known_to_coordinator[i] && vouched[i] && HAD_STATED -> written_off[i] = true
  :: else
  fi;
  if :: delivered[i] -> member[i] = true; owed[i] = !left[i] :: else fi
}

/* A process that is there answers for whichever vouch has its block. */
inline answer() {
  if
  :: vouched[i] && !CONTESTED ->
     answered[i] = answered[i] || PRESENT(i) || (SHARES && PRESENT(OTHER))
  :: else
  fi;
  finished[i] = finished[i] || (answered[i] && ((delivered[i] && state[i] == closing) ||
                                                (SHARES && delivered[OTHER] && state[OTHER] == closing)))
}

inline list() {
  if :: member[i] && !delivered[i] -> complete = false :: else fi;
#ifndef MUTANT_ONLY_THE_HEARD_ARE_MEMBERS
  if :: vouched[i] && !answered[i] && !written_off[i] -> complete = false :: else fi
#endif
}

/* A dismissal holds for a process only if every vouch for its block is dismissed. */
#define IS_DISMISSED \
  (((vouched[i] && written_off[i]) || (SHARES && vouched[OTHER] && written_off[OTHER])) && \
   !(vouched[i] && !written_off[i]) && !(SHARES && vouched[OTHER] && !written_off[OTHER]))

inline let_leave() {
  if
  :: delivered[i] && state[i] == closing -> member[i] = false; state[i] = gone; LEAVE(i)
  :: else ->
     if
     :: skip
     :: !delivered[i] && member[i] && state[i] == gone -> member[i] = false; LEAVE(i) /* a launcher's word, or proof */
     :: !delivered[i] && IS_DISMISSED -> member[i] = false
     :: !delivered[i] -> member[i] = false; written_off[i] = vouched[i]; LEAVE(i)     /* an operator's order */
#ifdef MUTANT_SILENCE_EXPIRES
     :: !delivered[i] -> member[i] = false
#endif
#ifdef MUTANT_VOUCH_EXPIRES_WITH_ITS_COORDINATOR
     :: !coordinator_delivered -> vouched[i] = false
#endif
#ifdef MUTANT_A_CLOSE_DISMISSES_ALL
     :: coordinator_delivered && coordinator == closing -> written_off[i] = true
#endif
#ifdef MUTANT_A_CLOSED_JOB_FORGETS
     :: !coordinator_is_member && !delivered[0] && !delivered[1] -> member[i] = false
#endif
     fi
  fi;
  if :: finished[i] && written_off[i] -> vouched[i] = false :: else fi
}

active proctype job() {
end:
  do
  :: atomic { select(i : 0 .. N - 1); if :: act() :: skip fi; i = 0 }
  :: atomic {
       if :: coordinator == running || coordinator == closing -> coordinator_delivered = true :: skip fi;
       coordinator_is_member = coordinator_is_member || coordinator_delivered;
       complete = coordinator_delivered || !coordinator_is_member;
       for (i : 0 .. N - 1) { hear() }
       for (i : 0 .. N - 1) { answer() }
       for (i : 0 .. N - 1) { list() }
       for (i : 0 .. N - 1) { assert(!complete || !owed[i] || state[i] != running || delivered[i]) }
#ifdef WITNESS
       assert(!(complete && succeeded && delivered[0] && left[1] && !delivered[1]));
#endif
       for (i : 0 .. N - 1) { let_leave() }
       if
       :: coordinator_delivered && coordinator == closing -> coordinator_is_member = false; coordinator = gone
       :: coordinator == gone -> coordinator_is_member = false
       :: skip
       fi;
       delivered[0] = false; delivered[1] = false; coordinator_delivered = false; complete = false; i = 0
     }
  od
}
