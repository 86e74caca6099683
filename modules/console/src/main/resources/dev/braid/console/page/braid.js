// Draws a topic's lineage: time runs to the right, and positions run down.

import { byId, tooltip } from "./dom.js";
import { layOut } from "./layout.js";
import { isOpen, strandsOf } from "./strands.js";
import * as text from "./text.js";

const MARGIN = { top: 84, right: 300, bottom: 52 };
const LINE_PIXELS = 13;
const FLAG_PIXELS = 300;
const CALLOUT = { rows: 2, rowPixels: 36, nearPixels: 60, letterPixels: 6.3 };
const COLUMNS_PER_COLOUR = 6;
const NOTABLE_LAG_SECONDS = 0.5;

const colour = d3
  .scaleLinear([0, 0.15, 0.38, 0.65, 1], ["#2f6fb3", "#2fb8b0", "#ead35f", "#f5923e", "#f04e56"])
  .interpolate(d3.interpolateLab)
  .clamp(true);
const area = d3.area((p) => p.x, (p) => p.top, (p) => p.bottom);
const middle = (point) => (point.top + point.bottom) / 2;
const nearest = (strand, x) => d3.least(strand.points, (point) => Math.abs(point.x - x));

const svg = d3.select(byId("braid"));
const layers = Object.fromEntries(
  ["axis", "colours", "strands", "shade", "callouts", "seals", "order", "places", "labels"].map((name) => [
    name,
    svg.append("g").attr("class", name),
  ]),
);
stripes("hatch", 5, "#0a0f17", 0.62).attr("patternTransform", "rotate(-45)");
stripes("threads", 3, "#4a78ad", 0.8);

function stripes(id, period, fill, opacity) {
  const pattern = svg.append("pattern").attr("id", id).attr("patternUnits", "userSpaceOnUse");
  pattern.append("rect").attr("width", period).attr("height", 2).attr("fill", fill).attr("opacity", opacity);
  return pattern.attr("width", period).attr("height", period);
}

/** Returns how many of the open lanes were bundled. */
export function drawBraid({ lanes, seals, history, from, now, group, trace, onZoom }) {
  const { width, height } = svg.node().getBoundingClientRect();
  const x = d3.scaleTime([from, now], [0, Math.max(200, width - MARGIN.right)]);
  const behind = d3.index(
    (group?.lanes ?? []).filter((it) => it.lag_seconds > NOTABLE_LAG_SECONDS),
    (it) => it.lane,
  );
  const traced = new Set(trace?.lanes);
  const notable = ({ row }) => (traced.has(row.lane) ? 1e6 : 0) + (behind.has(row.lane) ? 0.5 : 0);
  const all = strandsOf(lanes, from, notable);
  const floor = height - MARGIN.bottom;
  layOut(all, history, x, [MARGIN.top, floor]);
  const strands = all.filter((strand) => strand.points.length > 0);
  const scene = { x, floor, now, strands, behind, history, group: group?.group.name };

  layers.axis
    .attr("transform", `translate(0,${height - 20})`)
    .call(d3.axisBottom(x).ticks(width / 190).tickFormat(text.clock).tickSize(MARGIN.top - height + 14).tickPadding(8))
    .selectAll("text")
    .attr("visibility", (time) => (x(time) < 28 ? "hidden" : null));
  drawStrands(scene, onZoom);
  drawUnread(scene);
  drawSeals(scene, placed(scene, seals, d3.index(lanes, (lane) => lane.row.lane)));
  drawTrace(scene, trace, d3.index(all, (strand) => strand.id));
  drawLabels(scene);
  return d3.sum(strands, (strand) => (strand.lane ? 0 : strand.lanes.filter(isOpen).length));
}

/** Outlines these lanes, and no others. */
export function light(ids) {
  layers.strands.selectAll("path").classed("lit", (strand) => ids.includes(strand.id));
}

function drawStrands(scene, onZoom) {
  const right = scene.x.range()[1];
  layers.colours
    .selectAll("linearGradient")
    .data(scene.strands.filter((strand) => strand.lane))
    .join("linearGradient")
    .attr("id", (strand) => `heat-${strand.id}`)
    .attr("gradientUnits", "userSpaceOnUse")
    .attr("x2", right)
    .selectAll("stop")
    .data(({ points }) =>
      d3.range(0, points.length, COLUMNS_PER_COLOUR).map((i) => ({
        x: points[i].x,
        heat: d3.mean(points.slice(Math.max(0, i - COLUMNS_PER_COLOUR), i + COLUMNS_PER_COLOUR), (p) => p.heat),
      })),
    )
    .join("stop")
    .attr("offset", (stop) => stop.x / right)
    .attr("stop-color", (stop) => colour(stop.heat));
  layers.strands
    .selectAll("path")
    .data(scene.strands, (strand) => strand.id)
    .join("path")
    .classed("strand", true)
    .classed("bundle", (strand) => !strand.lane)
    .attr("d", (strand) => area(strand.points))
    .attr("fill", (strand) => strand.lane && `url(#heat-${strand.id})`)
    .on("click", (_, strand) => onZoom(d3.extent(strand.lanes, (lane) => lane.root)))
    .call(tooltip, (strand, event) => describe(scene, strand, +scene.x.invert(d3.pointer(event)[0])));
}

function describe({ history, behind, group }, { lane, lanes }, time) {
  if (!lane) return [text.plural(lanes.filter(isOpen).length, "lane"), "Click to look inside."];
  const { row } = lane;
  const { rate, heat } = history.at(lane, time);
  const lag = behind.get(row.lane);
  return [
    `Lane ${row.lane}, ${isOpen(lane) ? "open" : `sealed at ${text.clock(lane.sealed_millis)}`}`,
    `${row.owns}${lane.key == null ? "" : `: ${lane.key}`}`,
    `Epoch ${row.epoch}, led by node ${row.leader ?? text.UNKNOWN}, ${text.count(row.messages)} messages`,
    `At ${text.clock(time)}: ${text.count(rate)} a second, heat ${text.percent(heat)}`,
    lag && `${group} has ${text.count(lag.lag_messages)} to go`,
    lag?.waiting_for.length > 0 && `and must first finish ${text.lanes(lag.waiting_for)}`,
  ];
}

/** Shades what the group has yet to handle, and flags its place in each parent that holds it up. */
function drawUnread({ x, floor, now, strands, behind, group }) {
  const unread = strands
    .filter((strand) => behind.has(strand.id))
    .map((strand) => {
      const lag = behind.get(strand.id);
      const reached = lag.waiting_for.length > 0 ? -Infinity : x(now - 1000 * lag.lag_seconds);
      return { strand, lag, points: strand.points.filter((point) => point.x >= reached) };
    })
    .filter(({ points }) => points.length > 0);
  layers.shade.selectAll("path").data(unread).join("path").attr("class", "unread").attr("d", (it) => area(it.points));

  const parents = unread.filter(({ strand, lag }) => !isOpen(strand.lane) && lag.waiting_for.length === 0);
  layers.places.selectAll("g").remove();
  for (const { lag, points: [point] } of apart(parents, (it) => it.points[0].x, FLAG_PIXELS)) {
    const place = layers.places.append("g").attr("class", "place");
    const left = point.x > FLAG_PIXELS;
    line(place, point.x, point.top - 3, floor + 22);
    place
      .append("text")
      .attr("x", point.x + (left ? -7 : 7))
      .attr("y", floor + 20)
      .attr("text-anchor", left ? "end" : "start")
      .text(`${group} is here, with ${text.count(lag.lag_messages)} to go in ${lag.lane}`);
  }
}

function line(parent, x, y1, y2) {
  parent.append("line").attr("x1", x).attr("x2", x).attr("y1", y1).attr("y2", y2);
}

/** As many of the items as fit at least this far apart, earlier ones first. */
function apart(items, position, distance) {
  const kept = [];
  for (const item of items) {
    if (kept.every((other) => Math.abs(position(other) - position(item)) >= distance)) kept.push(item);
  }
  return kept;
}

/** Each seal sits on whichever strands had its parents' range just before it. */
function placed({ x, strands }, seals, laneById) {
  return seals.flatMap((seal) => {
    const parents = seal.parents.flatMap((id) => laneById.get(id) ?? []);
    const [start, end] = [d3.min(parents, (it) => it.row.start), d3.max(parents, (it) => it.row.end)];
    const at = x(seal.time_millis);
    const under = strands.filter(
      (it) => it.start < end && start < it.end && it.points[0].x <= at && at <= it.points.at(-1).x,
    );
    const points = under.map((strand) => nearest(strand, at));
    const y = (d3.min(points, (p) => p.top) + d3.max(points, (p) => p.bottom)) / 2;
    return at < 0 || under.length === 0 ? [] : [{ ...seal, x: at, y }];
  });
}

function drawSeals({ x }, seals) {
  layers.seals
    .selectAll("circle")
    .data(seals)
    .join("circle")
    .attr("class", (seal) => `seal ${seal.kind}`)
    .attr("cx", (seal) => seal.x)
    .attr("cy", (seal) => seal.y)
    .attr("r", (seal) => (seal.kind === "MOVE" ? 2.2 : 3.8))
    .call(tooltip, (seal) => [
      `${text.lanes(seal.parents)}: ${text.deed(seal)}`,
      seal.reason,
      text.exactClock(seal.time_millis),
    ]);

  layers.callouts.selectAll("g").remove();
  const taken = d3.range(CALLOUT.rows).map(() => []);
  for (const [seal, ...others] of bursts(seals)) {
    const width = 20 + CALLOUT.letterPixels * Math.max(seal.reason.length, 34);
    const leftward = seal.x + width > x.range()[1] + MARGIN.right;
    const [start, end] = leftward ? [seal.x - width, seal.x] : [seal.x, seal.x + width];
    const row = taken.findIndex((spans) => spans.every(([from, to]) => end < from || to < start));
    if (row >= 0 && seal.x <= x.range()[1]) {
      taken[row].push([start, end]);
      drawCallout(seal, others.length, 12 + row * CALLOUT.rowPixels, leftward);
    }
  }
}

/** Seals that came close together share a callout, which names the one with the most lanes. */
function bursts(seals) {
  const runs = [];
  for (const seal of seals) {
    if (seal.x - runs.at(-1)?.[0].x < CALLOUT.nearPixels) runs.at(-1).push(seal);
    else runs.push([seal]);
  }
  const size = (seal) => seal.parents.length + seal.children.length;
  return d3.sort(runs.map((run) => d3.sort(run, (seal) => -size(seal))), ([first]) => -size(first));
}

function drawCallout(seal, more, y, leftward) {
  const callout = layers.callouts.append("g").attr("class", `callout ${seal.kind}`);
  callout.attr("text-anchor", leftward ? "end" : "start");
  const words = (dy) => callout.append("text").attr("x", seal.x + (leftward ? -7 : 7)).attr("y", y + dy);
  line(callout, seal.x, y - 10, seal.y);
  const title = words(0);
  title.append("tspan").attr("class", "what").text(text.deed(seal));
  if (more > 0) title.append("tspan").attr("class", "dim").text(` and ${text.plural(more, "other seal")}`);
  words(15).attr("class", "dim").text(seal.reason);
}

/** A thread down the lanes that carried the order, with a bead for each of its messages. */
function drawTrace({ x }, trace, strandById) {
  const path = (trace?.lanes ?? []).flatMap((id) => strandById.get(id)?.points.slice(0, -1) ?? []);
  const ys = d3.blur(path.map(middle), 2);
  const thread = path.map((point, i) => [point.x, ys[i]]);
  const beads = (path.length === 0 ? [] : trace.messages)
    .map((message) => ({ ...message, x: x(message.time_millis) }))
    .filter((bead) => bead.x >= 0 && bead.x <= x.range()[1])
    .map((bead) => ({ ...bead, y: d3.least(thread, ([at]) => Math.abs(at - bead.x))[1] }));
  const [first, last] = d3.extent(beads, (bead) => bead.x);
  layers.order
    .selectAll("path")
    .data([thread.filter(([at]) => at >= first && at <= last)])
    .join("path")
    .attr("class", "thread")
    .attr("d", d3.line());
  layers.order
    .selectAll("circle")
    .data(beads)
    .join("circle")
    .attr("class", "message")
    .attr("cx", (bead) => bead.x)
    .attr("cy", (bead) => bead.y)
    .attr("r", 4.2)
    .call(tooltip, (bead) => [`Lane ${bead.lane}, offset ${bead.offset}`, text.exactClock(bead.time_millis), bead.preview]);
}

/** Names the open strands at the right edge: the busiest first, as far as there is room. */
function drawLabels({ x, strands, behind }) {
  const rate = (strand) => d3.sum(strand.lanes, (lane) => lane.row.messages_per_second);
  const y = (strand) => middle(strand.points.at(-1));
  const open = d3.sort(strands.filter((strand) => strand.sealed === Infinity), (strand) => -rate(strand));
  const remark = ({ id, lane }) => {
    const awaited = behind.get(id)?.waiting_for ?? [];
    if (lane && lane.row.leader == null) return ["no leader", "warn"];
    if (awaited.length > 0) return [`waits for ${text.lanes(awaited)}`, "warn"];
    return [lane ? (lane.key?.slice(0, 22) ?? lane.row.owns) : "", "dim"];
  };
  const cells = (strand) => [
    [12, "start", strand.lane ? strand.id : text.plural(strand.lanes.filter(isOpen).length, "lane"), "dim"],
    [140, "end", `${text.count(rate(strand))}/s`, ""],
    [152, "start", ...remark(strand)],
  ];
  layers.labels
    .selectAll("g")
    .data(apart(open, y, LINE_PIXELS))
    .join("g")
    .attr("transform", (strand) => `translate(${x.range()[1]},${y(strand) + 4})`)
    .selectAll("text")
    .data(cells)
    .join("text")
    .attr("x", (cell) => cell[0])
    .attr("text-anchor", (cell) => cell[1])
    .text((cell) => cell[2])
    .attr("class", (cell) => cell[3]);
}
