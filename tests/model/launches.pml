/* Which launches take a silent member off the roster (src/assembler/roll_call/expiry.cpp and relaunches.cpp).
 *
 * Three processes begin in turn. Each belongs to one of two launches, of which the second may begin beside the first.
 * In each window any process may be cut off, and the cluster may analyse either launch. Neither has a coordinator, and
 * a process that begins while no member of its launch is heard may launch that anew.
 *
 * `forgivable` is the truth: a launch began after the process's own, or its own began anew and had not gone on without
 * it. Each mutant is a shortcut that must break the rule. */
#define N 3
mtype = { unborn, running, closing, gone };
mtype state[N] = unborn;
bit launch[N];
bool owed[N], forgivable[N], left_behind[N];

/* The cluster's table. */
bool member[N], known[N], outlived[N], outlasted[N], superseded[N], delivered[N], complete, any_left;
bit analysed, latest;
bool heard[2], joins[2];
byte i, j;

#ifdef MUTANT_AN_OLDER_LAUNCH_TAKES_MEMBERS_OFF
#define IS_FOLLOWED true
#else
#define IS_FOLLOWED (latest != launch[i])
#endif

inline act() {
  if
  :: state[i] == unborn && (i == 0 || known[i - 1]) -> state[i] = running; if :: launch[i] = 0 :: i > 0 -> launch[i] = 1 fi
  :: state[i] == running && known[i] -> state[i] = closing
  :: state[i] == running && known[i] -> state[i] = gone
  :: skip
  fi
}

inline hear() {
  if :: state[i] == running || state[i] == closing -> delivered[i] = true :: delivered[i] = false fi;
  if
  :: delivered[i] && known[i] -> heard[launch[i]] = true
  :: delivered[i] && !known[i] -> joins[launch[i]] = true
  :: else
  fi
}

/* Process i is first heard, and no member of its launch is. */
inline begin_anew() {
  latest = launch[i];
  for (j : 0 .. N - 1) {
    if
    :: known[j] && launch[j] == launch[i] ->
       outlived[j] = true;
       forgivable[j] = forgivable[j] || !left_behind[j];
#ifdef MUTANT_A_RESTART_FORGETS_THOSE_LEFT_BEHIND
       superseded[j] = true
#else
       superseded[j] = superseded[j] || !outlasted[j]
#endif
    :: known[j] && launch[j] != launch[i] -> forgivable[j] = true
    :: else
    fi
  }
}

inline update() {
  if
  :: delivered[i] ->
     known[i] = true; member[i] = true; owed[i] = true;
     outlived[i] = false; outlasted[i] = false; superseded[i] = false; left_behind[i] = false;
     forgivable[i] = latest != launch[i]
  :: !delivered[i] && heard[launch[i]] && known[i] && !outlived[i] -> outlasted[i] = true; left_behind[i] = true
  :: else
  fi;
  complete = complete && (delivered[i] || !member[i])
}

inline let_leave() {
  if
  :: delivered[i] && state[i] == closing -> member[i] = false; owed[i] = false; state[i] = gone
  :: else ->
     if
     :: skip
     :: member[i] && !delivered[i] && (superseded[i] || (analysed != launch[i] && !heard[launch[i]] && IS_FOLLOWED)) ->
        member[i] = false; any_left = true
     fi
  fi;
  delivered[i] = false
}

active proctype job() {
end:
  do
  :: atomic { select(i : 0 .. N - 1); act(); i = 0 }
  :: atomic {
       complete = true;
       for (i : 0 .. N - 1) { hear() }
       for (i : 0 .. N - 1) { if :: delivered[i] && !known[i] && !heard[launch[i]] -> begin_anew() :: else fi }
       for (i : 0 .. N - 1) { update() }
       if :: heard[0] || joins[0] -> analysed = 0 :: heard[1] || joins[1] -> analysed = 1 :: else fi;
       for (i : 0 .. N - 1) { assert(!complete || !owed[i] || state[i] != running || delivered[i] || forgivable[i]) }
#ifdef WITNESS
       assert(!(complete && any_left && delivered[2] && state[0] == gone && owed[0]));
#endif
       for (i : 0 .. N - 1) { let_leave() }
       heard[0] = false; heard[1] = false; joins[0] = false; joins[1] = false; complete = false; i = 0; j = 0
     }
  od
}
