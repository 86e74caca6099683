// How numbers, times and lineage are put into words.

export const UNKNOWN = "–";

const known = (format) => (value) => (value == null ? UNKNOWN : format(value));

export const count = known(d3.format(",.0f"));
export const percent = known(d3.format(".0%"));
export const bytes = known((value) => d3.format(".3~s")(value).replace(/([kMGTP]?)$/, " $1B"));
export const clock = d3.timeFormat("%H:%M:%S");
export const exactClock = d3.timeFormat("%H:%M:%S.%L");

export function seconds(value) {
  if (value < 1) return `${Math.round(value * 1000)} ms`;
  if (value < 120) return `${value.toFixed(1)} s`;
  return value < 7200 ? `${Math.round(value / 60)} min` : `${Math.round(value / 3600)} h`;
}

export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export const lanes = (ids) => (ids.length > 2 ? plural(ids.length, "lane") : ids.join(" and "));

export function deed({ kind, parents, children }) {
  if (kind === "SPLIT") return `split ${children.length} ways`;
  return kind === "MERGE" ? `${parents.length} lanes merged` : "moved";
}

/** What a group is waiting for: the oldest sealed lanes that others cannot be read without. */
export function waiting({ group, lanes: behind, stuck, parked }) {
  const held = behind.filter((lane) => lane.waiting_for.length > 0);
  const heldIds = new Set(held.map((lane) => lane.lane));
  const first = [...new Set(held.flatMap((lane) => lane.waiting_for))].filter((id) => !heldIds.has(id));
  if (group.workers === 0) return "has no workers";
  if (group.unanswered_lanes > 0) return `no word from ${plural(group.unanswered_lanes, "lane")}`;
  const troubles = [
    stuck.length > 0 && `stuck on ${plural(stuck.length, "message")}`,
    held.length > 0 && `${plural(held.length, "lane")} held for ${lanes(first)}`,
    parked.length > 0 && `${plural(parked.length, "sub-key")} parked`,
  ].filter(Boolean);
  return troubles.join(", ") || (group.lag_seconds < 1 ? "keeping up" : "behind");
}
