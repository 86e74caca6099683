const NOISE_MS = 50;

let lead = Date.now() - performance.now();
let suspended = 0;

/**
 * Milliseconds that never go back, and count a suspension of the machine, which the monotonic clock leaves out. The
 * wall clock gains on it then. A wall clock that is set ahead looks the same.
 */
export function elapsedMillis(): number {
  const before = lead;
  const wall = Date.now();
  const monotonic = performance.now();
  lead = wall - monotonic;
  if (lead - before > NOISE_MS) suspended += lead - before;
  return monotonic + suspended;
}
