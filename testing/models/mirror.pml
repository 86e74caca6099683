/*
 * A planned switch, and a forced promotion, of one sub-key between two sites. Each site has two
 * logs, which adopt a rename at different moments, and the sub-key's lane may move between them.
 * A copier may stand still for any time between reading a message and writing it.
 */
#define MESSAGES 3

byte sent;            /* the source's messages are 1 to this */
byte handled;         /* a group's progress at the source */
byte confirmed;       /* the copiers' group's progress there */
bool fenced;
bool fencedIn[2];
bit sourceLog;

byte stored;          /* the standby's copies are 1 to this, which is also its watermark */
byte placed;          /* the group's progress at the standby */
bool promoted;
bool promotedIn[2];
bit standbyLog;
bool bornPromoted;    /* an ancestor's log had adopted the promotion */
bool written;         /* a producer has written to the standby */
bool forced;

active proctype source() {
end:
  do
  :: atomic { sent < MESSAGES && !fencedIn[sourceLog] -> sent++; assert(forced || !promoted) }
  :: atomic { handled < sent -> handled++ }
  :: atomic { fenced && !fencedIn[0] -> fencedIn[0] = true }
  :: atomic { fenced && !fencedIn[1] -> fencedIn[1] = true }
  :: sourceLog = !sourceLog
  od
}

active proctype standby() {
end:
  do
  :: atomic { promoted && !promotedIn[0] -> promotedIn[0] = true }
  :: atomic { promoted && !promotedIn[1] -> promotedIn[1] = true }
  :: atomic { promotedIn[standbyLog] && !written -> written = true }
  :: atomic { bornPromoted = bornPromoted || promotedIn[standbyLog]; standbyLog = !standbyLog }
  od
}

#if defined(BROKEN_COPIES_AFTER_PROMOTION)
#define TAKES_COPIES true
#elif defined(BROKEN_CHILD_FORGETS_PROMOTION)
#define TAKES_COPIES (!promotedIn[standbyLog])
#else
#define TAKES_COPIES (!promotedIn[standbyLog] && !bornPromoted)
#endif

#ifdef BROKEN_NO_WATERMARK
#define IS_NEW(message) true
#else
#define IS_NEW(message) (message > stored)
#endif

active [2] proctype copier() {
  byte message;
end:
  do
  :: atomic { message == 0 && confirmed < sent -> message = confirmed + 1 }
  :: atomic {
       message > 0 && TAKES_COPIES ->
       if
       :: IS_NEW(message) -> assert(message == stored + 1 && !written); stored = message
       :: else
       fi;
       if
       :: message > confirmed -> confirmed = message
       :: skip /* It crashes first. */
       fi;
       message = 0
     }
  od
}

/* It samples the standby, and moves the group there once the source's has passed the sample. */
active proctype tracker() {
  byte sample;
end:
  do
  :: sample = stored
#ifdef BROKEN_PLACES_AT_THE_END
  :: atomic { handled >= sample && TAKES_COPIES -> placed = stored; assert(placed <= handled) }
#else
  :: atomic { handled >= sample && TAKES_COPIES -> placed = sample; assert(placed <= handled) }
#endif
  od
}

active proctype operator() {
  byte last;
  if
  :: forced = true
  :: fenced = true;
#ifndef BROKEN_FENCE_WAITS_FOR_ONE_LOG
     fencedIn[0] && fencedIn[1];
#endif
     atomic { fencedIn[sourceLog] -> last = sent };
#ifndef BROKEN_NO_DRAIN
     stored >= last;
#endif
  fi;
  atomic { promoted = true; assert(forced || stored == sent) }
}
