/* The rule that a name is never in two cells (journal/cells.md), for one name.
 *
 * The cluster begins as one cell, and grows to CELLS. Any call between cells may be lost or late, so any of them may be
 * cut off at any time. Any cell may be put back to its backup, or to nothing.
 *
 * Two things are assumed of the operator. After one cell's restore, all cells have joined before another's. And a
 * restored first cell is told that it is not alone, if its backup does not say so.
 *
 * Each mutant is a shortcut that must break the rule. */
#ifndef CELLS
#define CELLS 3
#endif
#define BIT(c) (1 << (c))
#define FIRST(n) (BIT(n) - 1)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

/* Each cell's ledger. `known` is how many cells it knows of, and 0 until it exists. */
byte known[CELLS], wanted_by[CELLS];
byte owns, joined;
/* One cell's backup. */
byte saved = CELLS, saved_known, saved_wanted_by;
bool saved_owns, restored;
/* A claim under way, which ends if anything that it has read in its own ledger is written. */
byte claiming, answered[CELLS], suspected[CELLS];
/* A join under way: the cells that it has visited in this round, and those that are in their second. */
byte visited[CELLS], second_round;
byte x, y;

#define IS(set, c) (((set) & BIT(c)) != 0)
#define SET(set, c) set = set | BIT(c)
#define CLEAR(set, c) set = set & ~BIT(c)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#ifdef MUTANT_EITHER_HALF_DECIDES
#define BREAKS_TIE true
#else
#define BREAKS_TIE IS(answered[x], 0)
#endif
#ifdef MUTANT_ANSWERS_BEFORE_IT_HAS_JOINED
#define ANSWERS true
#else
#define ANSWERS IS(joined, y)
#endif
#ifdef MUTANT_A_SILENT_CELL_HAS_NO_NAMES
#define NONE_MAY_HAVE_IT true
#else
#define NONE_MAY_HAVE_IT ((suspected[x] & ~answered[x]) == 0)
#endif
#define HAS_QUORUM (2 * COUNT(answered[x]) > known[x] || (2 * COUNT(answered[x]) == known[x] && BREAKS_TIE))

inline end_claim(c) { CLEAR(claiming, c); answered[c] = 0; suspected[c] = 0 }

inline learn(c, count) {
  if
  :: count > known[c] ->
     if :: known[c] == 1 -> CLEAR(joined, c) :: else fi;
     known[c] = count; CLEAR(second_round, c); visited[c] = 0; end_claim(c)
  :: else
  fi
}

inline step() {
  if
  :: x > 0 && known[x] == 0 && known[x - 1] != 0 -> known[x] = x + 1

  /* A claim. */
  :: IS(joined, x) && !IS(owns, x) && !IS(claiming, x) ->
     SET(claiming, x); answered[x] = BIT(x); suspected[x] = wanted_by[x]
  :: IS(claiming, x) && y < known[x] && !IS(answered[x], y) && IS(owns, y) -> end_claim(x)
  :: IS(claiming, x) && y < known[x] && !IS(answered[x], y) && !IS(owns, y) && known[y] > 1 && ANSWERS ->
     SET(answered[x], y); suspected[x] = suspected[x] | wanted_by[y]; SET(wanted_by[y], x);
#ifndef MUTANT_A_QUESTION_ENDS_NO_CLAIM
     end_claim(y)
#endif
  :: IS(claiming, x) && HAS_QUORUM && NONE_MAY_HAVE_IT -> SET(owns, x); end_claim(x)
  :: IS(claiming, x) -> end_claim(x)

  /* A join. Each visit is written to the other cell's ledger, and brings back its names and the cells that it knows. */
  :: known[x] > 1 && !IS(joined, x) && y != x && y < known[x] && known[y] != 0 && !IS(visited[x], y) ->
     learn(y, known[x]);
#ifndef MUTANT_A_VISIT_ENDS_NO_CLAIM
     end_claim(y);
#endif
     learn(x, known[y]);
#ifndef MUTANT_NAMES_ARE_NOT_COPIED
     if :: IS(owns, y) -> SET(wanted_by[x], y) :: else fi;
#endif
     SET(visited[x], y)
  :: known[x] > 1 && !IS(joined, x) && (visited[x] | BIT(x)) == FIRST(known[x]) ->
     visited[x] = 0;
     if
#ifndef MUTANT_ONE_ROUND_OF_VISITS
     :: !IS(second_round, x) -> SET(second_round, x)
#endif
     :: else -> CLEAR(second_round, x); SET(joined, x)
     fi
  /* Cells also keep telling each other which cells there are. */
  :: known[x] != 0 && known[y] > known[x] && x < known[y] -> learn(x, known[y])

  /* A backup, and a restore. */
  :: known[x] != 0 && saved == CELLS ->
     saved = x; saved_known = known[x]; saved_wanted_by = wanted_by[x]; saved_owns = IS(owns, x)
  :: known[x] != 0 && saved == CELLS -> saved = x; saved_known = x + 1
  :: saved == x && known[1] != 0 && !restored ->
     known[x] = MAX(saved_known, 2); wanted_by[x] = saved_wanted_by;
     if :: saved_owns -> SET(owns, x) :: else -> CLEAR(owns, x) fi;
#ifndef MUTANT_A_RESTORED_CELL_NEED_NOT_REJOIN
     CLEAR(joined, x);
#endif
     end_claim(x); visited[x] = 0; CLEAR(second_round, x);
     saved_known = 0; saved_wanted_by = 0; saved_owns = false; restored = true
  :: restored && joined == FIRST(known[x]) && (known[x] == CELLS || known[known[x]] == 0) -> restored = false; saved = CELLS
  :: else
  fi
}

init {
  known[0] = 1; joined = BIT(0);
  do
  :: atomic {
       select(x : 0 .. CELLS - 1); select(y : 0 .. CELLS - 1);
#ifdef WITNESS
       /* The second cell can take a new name while the first is cut off. */
       assert(!(x == 1 && IS(claiming, x) && HAS_QUORUM && !IS(answered[x], 0) && suspected[x] == 0));
#endif
       step();
       x = 0; y = 0;
       assert(COUNT(owns) <= 1)
     }
  od
}
