/* One segment of one slice, from its source to the seal, while its three holders restart (src/cluster/seats.hpp).
 *
 * A restarted holder takes segments in its earlier boot's seat, though it has forgotten its fence and may have lost its
 * disk. A sealer's mirror may be stale, and its commit may come at any later time. Whatever is acknowledged, before or
 * after the seal, must be in the manifest. */
#define N 3
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define NONE 255
byte boot[N], enrolled[N], restarts, boots_revision, h;
bool fenced[N], knows_of_seal[N], on_disk[N], stored[N], disk_lost;
bool opened, sealed, in_manifest, taken_after_restart;
byte first_boot[N];
/* The sealer. */
byte mirror[N], mirror_revision, reply[N] = NONE, decided_at = NONE;
bool listed;

#define ACKNOWLEDGED (stored[0] + stored[1] + stored[2] >= 2)
#ifdef MUTANT_A_BOOT_TAKES_BEFORE_IT_ENROLS
#define TAKES(p) (!fenced[p] && !knows_of_seal[p])
#else
#define TAKES(p) (enrolled[p] == boot[p] && !fenced[p] && !knows_of_seal[p])
#endif
#ifdef MUTANT_A_SUPERSEDED_BOOT_ANSWERS
#define ANSWERS(p) (reply[p] != NONE)
#else
#define ANSWERS(p) (reply[p] == mirror[p])
#endif
#if defined(MUTANT_EVERY_BOOT_VOTES)
#define VOTES(p) ANSWERS(p)
#elif defined(MUTANT_A_SEAT_LEFT_BEFORE_THE_OPENING_VOTES_UNASKED)
#define VOTES(p) (first_boot[p] > 0 || (ANSWERS(p) && reply[p] == 0))
#else
#define VOTES(p) (ANSWERS(p) && reply[p] == first_boot[p])
#endif
#define CARRIED (VOTES(0) + VOTES(1) + VOTES(2) >= 2 || (ANSWERS(0) && ANSWERS(1) && ANSWERS(2)))
#ifdef MUTANT_A_SEAL_IGNORES_ENROLMENTS
#define MAY_COMMIT true
#else
#define MAY_COMMIT (decided_at == boots_revision)
#endif

inline forget_replies() { for (h : 0 .. N - 1) { reply[h] = NONE } listed = false; decided_at = NONE }

active proctype cluster() {
end:
  do
  :: atomic {
       select(h : 0 .. N - 1);
       if
       :: restarts < RESTARTS ->
            restarts++; boot[h]++; fenced[h] = false; knows_of_seal[h] = false;
            if :: !disk_lost && on_disk[h] -> disk_lost = true; on_disk[h] = false :: true fi
       /* A boot that has read its enrolment has read every seal before that, and perhaps none since. */
       :: enrolled[h] != boot[h] -> enrolled[h] = boot[h]; boots_revision++; knows_of_seal[h] = sealed
       :: opened && TAKES(h) ->
            on_disk[h] = true; taken_after_restart = taken_after_restart || boot[h] > first_boot[h];
            if :: stored[h] = true :: true fi /* the reply may be lost */
       :: opened && !sealed && decided_at == NONE && reply[h] == NONE ->
            fenced[h] = true; reply[h] = boot[h]; listed = listed || on_disk[h]
       :: else
       fi;
       h = 0;
       assert(!(sealed && ACKNOWLEDGED) || in_manifest)
     }
  :: atomic { !sealed -> for (h : 0 .. N - 1) { mirror[h] = enrolled[h] } mirror_revision = boots_revision; h = 0 }
  :: atomic { !opened -> opened = true; for (h : 0 .. N - 1) { first_boot[h] = mirror[h] } h = 0 }
  :: atomic { opened && !sealed && decided_at == NONE && CARRIED -> decided_at = mirror_revision }
  :: atomic { !sealed -> forget_replies(); h = 0 }
  :: atomic {
       !sealed && decided_at != NONE && MAY_COMMIT ->
       sealed = true; in_manifest = listed; forget_replies(); h = 0;
#ifdef WITNESS
       assert(!(ACKNOWLEDGED && taken_after_restart && boot[0] > 0 && boot[1] > 0));
#endif
       assert(!ACKNOWLEDGED || in_manifest)
     }
  od
}
