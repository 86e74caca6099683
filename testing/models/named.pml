/*
 * Named producers: promises 1, 2 and 4 for records that the application numbers.
 *
 * Three records fall on three positions in every way. Their lane is split, merged in part, cut again
 * and merged, across three logs. Any number of copies of the producer run, crash and replay: at any
 * time, any append may arrive that a copy could have built from any subset of the acknowledgements
 * given so far. That covers late, repeated and lost appends and answers, and failovers.
 *
 * Each log keeps a floor, below which every record is stored, and for each position a mark, below
 * which every record of that position is stored. Some time after a seal, the children's logs fetch
 * both. Until then they take no record of those positions.
 *
 * Always: a record is stored at most once, and after every earlier record of its position. An
 *         acknowledged record is stored. A copy's oldest record is never refused.
 *
 * Left out: expiry, and records that differ between copies.
 */
#define RECORDS     3
#define POSITIONS   3
#define LOGS        3
#define GENERATIONS 5

#define only(n)      (1 << (n))
#define has(set, n)  ((set) >> (n) & 1)
#define higher(a, b) (a > b -> a : b)
#define lower(a, b)  (a < b -> a : b)

/* For each generation and position: the positions of its lane, as a set, and that lane's log. */
hidden byte ranges[GENERATIONS * POSITIONS] = { 7,7,7,  1,2,4,  3,3,4,  1,6,6,  7,7,7 };
hidden byte logs[GENERATIONS * POSITIONS]   = { 0,0,0,  0,1,2,  1,1,0,  2,0,0,  1,1,1 };
#define rangeOf(g, p) ranges[(g) * POSITIONS + (p)]
#define logOf(g, p)   logs[(g) * POSITIONS + (p)]

byte generation;
byte position[RECORDS];
byte stored, acknowledged; /* Sets of records. */

byte floors[LOGS];
byte marks[LOGS * POSITIONS];
#define mark(l, p) marks[(l) * POSITIONS + (p)]

hidden byte i, p, q, here, range, covered, floor, after, inOrder;

/* For each generation, the positions whose watermarks have yet to reach their lanes' logs. */
byte awaited[GENERATIONS];
#define lacksOf(l, p, g, before) (g < before && has(awaited[g], p) && logOf(g, p) == l)
#define lacks(l, p, before) \
  (lacksOf(l, p, 1, before) || lacksOf(l, p, 2, before) || \
   lacksOf(l, p, 3, before) || lacksOf(l, p, 4, before))

/* What a copy sends with record n. `after` is one above its last unacknowledged predecessor. */
inline build(n, known) {
#ifdef BROKEN_AFTER_COVERS_ONE_PARENT
  covered = (generation > 0 -> range & rangeOf(generation - 1, position[n]) : range);
#else
  covered = range;
#endif
  floor = n; after = 0;
  for (i : 0 .. RECORDS - 1) {
    if
    :: i < n && !has(known, i) ->
         floor = lower(floor, i);
         after = (has(covered, position[i]) -> i + 1 : after)
    :: else
    fi
  }
#ifdef BROKEN_FLOOR_IS_OLDEST_IN_LANE
  floor = (after == 0 -> n : floor);
#endif
  skip
}

inline acknowledge(n) {
  acknowledged = acknowledged | only(n);
#ifdef BROKEN_ACKNOWLEDGEMENT_IS_CUMULATIVE
  for (i : 0 .. RECORDS - 1) {
    acknowledged = acknowledged | (i < n && has(range, position[i]) -> only(i) : 0)
  }
#endif
  assert((acknowledged & ~stored) == 0)
}

inline store(n) {
  printf("log %d stores record %d, at position %d\n", here, n, position[n]);
  assert(!has(stored, n));
  for (i : 0 .. RECORDS - 1) {
    assert(position[i] != position[n] || has(stored, i) == (i < n))
  }
  stored = stored | only(n);
  floors[here] = higher(floors[here], floor);
  for (p : 0 .. POSITIONS - 1) {
    mark(here, p) = (has(range, p) -> higher(mark(here, p), n + 1) : mark(here, p))
  }
}

#define storedBelow(p) higher(floors[here], mark(here, p))

inline append(n, known) {
  d_step {
    here = logOf(generation, position[n]); range = rangeOf(generation, position[n]);
    build(n, known);
    inOrder = 1;
#ifndef BROKEN_ACCEPTS_ANY_HIGHER_NUMBER
    for (p : 0 .. POSITIONS - 1) {
      inOrder = inOrder && (!has(range, p) || after <= storedBelow(p))
    }
#endif
    if
    :: n < storedBelow(position[n]) ->
         printf("log %d takes record %d for a duplicate\n", here, n);
         acknowledge(n)
    :: n >= storedBelow(position[n]) && inOrder -> store(n); acknowledge(n)
    :: else -> assert(floor < n)
    fi }
}

/*
 * The log of position p's lane in generation g fetches what the log of that position's parent knows
 * by now. That log must have had its own earlier transfers of the position.
 */
inline transfer(g, at) {
#ifdef BROKEN_EXPORTS_BEFORE_ITS_OWN_TRANSFER
  d_step { has(awaited[g], at) ->
#else
  d_step { has(awaited[g], at) && !lacks(logOf(g - 1, at), at, g) ->
#endif
    here = logOf(g, at);
    floors[here] = higher(floors[here], floors[logOf(g - 1, at)]);
    after = mark(logOf(g - 1, at), at);
    for (q : 0 .. POSITIONS - 1) {
      if
#if defined(BROKEN_MERGE_TAKES_HIGHEST_MARK)
      :: has(rangeOf(g, at), q) -> after = higher(after, mark(logOf(g - 1, q), q))
#elif defined(BROKEN_MERGE_TAKES_LOWEST_MARK)
      :: has(rangeOf(g, at), q) -> after = lower(after, mark(logOf(g - 1, q), q))
#endif
      :: else
      fi
    }
    mark(here, at) = higher(mark(here, at), after);
    awaited[g] = awaited[g] & ~only(at);
    printf("log %d has the watermarks of position %d\n", here, at) }
}

inline seal() {
  d_step { generation < GENERATIONS - 1 ->
    generation++;
#ifndef BROKEN_CHILDREN_START_EMPTY
    for (p : 0 .. POSITIONS - 1) {
      awaited[generation] =
        awaited[generation] | (logOf(generation, p) != logOf(generation - 1, p) -> only(p) : 0)
    }
#endif
    printf("the lanes of generation %d open\n", generation) }
}

active proctype World() {
  byte n, known;
  atomic {
    for (n : 0 .. RECORDS - 1) {
      if :: position[n] = 0 :: position[n] = 1 :: position[n] = 2 fi
    }
    n = 0 }
end:
  do
  :: seal()
  :: atomic {
       select(n : 1 .. GENERATIONS - 1);
       select(known : 0 .. POSITIONS - 1);
       if :: transfer(n, known) :: else fi;
       n = 0; known = 0 }
  :: atomic {
       select(n : 0 .. RECORDS - 1);
       select(known : 0 .. 3); /* Any set of the first two records. */
       known = known & acknowledged;
       if
       :: lacks(logOf(generation, position[n]), position[n], GENERATIONS)
       :: else -> append(n, known)
       fi;
       n = 0; known = 0 }
  od
}
