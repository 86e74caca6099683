// The figures and tables around the braid, and the pages of groups and of brokers.

import { light } from "./braid.js";
import { byId, element, meter, panel, span, table } from "./dom.js";
import * as text from "./text.js";

const TONES = { HEALTHY: "good", UP: "good", DEGRADED: "warn", DRAINING: "warn", UNAVAILABLE: "bad", DOWN: "bad" };

const toned = (state) => span(TONES[state] ?? "dim", state.toLowerCase());

function lights(node, ids) {
  node.onpointerenter = () => light(ids);
  node.onpointerleave = () => light([]);
}

export function showHealth({ status, nodes }) {
  const up = nodes.filter((node) => node.state !== "DOWN").length;
  byId("health").className = TONES[status];
  byId("health").replaceChildren(toned(status), span("dim", ` · ${up} of ${text.plural(nodes.length, "node")} up`));
}

export function showFigures(row, { lineage, hot_keys: [hottest], groups, archives, mirrors, partitions }) {
  const figure = (value, caption) => element("div", "", element("b", "", value), span("dim", caption));
  const open = lineage.lanes.filter((lane) => lane.sealed_millis == null);
  const kinds = d3.rollup(lineage.seals, (seals) => seals.length, (seal) => seal.kind);
  const lagOf = (kind) => (it) => figure(`${it.partial ? "≥ " : ""}${text.seconds(it.lag_seconds)}`, `${kind}'s lag, with ${text.plural(it.copiers, "copier")}`);
  const readers = groups.filter(({ group }) => ![...archives, ...mirrors, ...partitions].some((it) => it.name === group.name));
  const worst = d3.greatest(readers, (it) => it.group.lag_seconds)?.group;
  byId("figures").replaceChildren(
    figure(text.count(row.messages_per_second), "messages a second"),
    figure(text.count(open.length), `open lanes, from ${text.count(row.starting_lanes)}`),
    figure(`${kinds.get("SPLIT") ?? 0} / ${kinds.get("MERGE") ?? 0}`, "splits / merges"),
    hottest ? figure(hottest.key.slice(0, 32), `hottest key, on ${text.plural(hottest.lanes, "lane")}`) : "",
    worst ? figure(text.seconds(worst.lag_seconds), `longest lag, of ${worst.name}`) : "",
    ...archives.map(lagOf("archive")),
    ...mirrors.map(lagOf("mirror")),
    ...partitions.map(lagOf("partitioned copy")),
  );
}

export function showSeals(seals) {
  const columns = [
    ["", (seal) => text.clock(seal.time_millis), "dim"],
    ["", (seal) => span(seal.kind, seal.kind === "MERGE" ? "" : `${seal.parents[0]} `, text.deed(seal))],
    ["", (seal) => seal.reason, "prose"],
  ];
  const onRow = (node, seal) => lights(node, [...seal.parents, ...seal.children]);
  byId("seals").replaceChildren(table(seals.toReversed(), columns, "No lane has been sealed.", onRow));
}

export function showKeys(keys, onChoose) {
  const name = ({ key }) => Object.assign(element("button", "link", key.slice(0, 32)), { onclick: () => onChoose(key) });
  const columns = [
    ["", name],
    ["", (key) => meter(key.messages_per_second / keys[0].messages_per_second), "wide"],
    ["", (key) => `${text.count(key.messages_per_second)}/s`, "number"],
    ["", (key) => text.plural(key.lanes, "lane"), "number dim"],
  ];
  byId("keys").replaceChildren(table(keys, columns, "Nothing is being sent."));
}

function verdict(lag) {
  const words = text.waiting(lag);
  return span(words === "keeping up" ? "good" : "warn", words);
}

export function showLags(groups) {
  const columns = [
    ["", ({ group }) => group.name],
    ["", verdict, "wide"],
    ["", ({ group }) => `${text.count(group.lag_messages)} to go`, "number"],
    ["", ({ group }) => text.seconds(group.lag_seconds), "number dim"],
  ];
  byId("lags").replaceChildren(table(groups, columns, "No group reads this topic."));
}

const STATE_STYLES = { HANDLED: "dim", STUCK: "bad", PARKED: "warn" };

export function showTrace({ lanes, messages, complete, dropped_millis: dropped }) {
  const state = (name) => span(STATE_STYLES[name] ?? "", name.toLowerCase());
  const headers = (message) => message.headers.map(({ name, preview }) => element("div", "dim", `${name}: ${preview}`));
  const saved = (millis) => Object.assign(span("", text.exactClock(millis)), { title: new Date(millis).toISOString() });
  const columns = [
    ["Saved", (message) => saved(message.time_millis), "dim"],
    ["Lane", (message) => message.lane, "number"],
    ["Offset", (message) => text.count(message.offset), "number"],
    ...Object.keys(messages[0]?.states ?? {}).map((group) => [group, (message) => state(message.states[group])]),
    ["Value and headers", (message) => span("", element("code", "", message.preview), ...headers(message)), "wide"],
  ];
  byId("trace").replaceChildren(
    complete ? "" : element("p", "warn", "The search stopped short: there may be earlier messages. Give it times, or use braid read."),
    dropped ? element("p", "dim", `Messages until ${new Date(dropped).toISOString()} may have expired.`) : "",
    table(messages, columns, `None found in ${text.plural(lanes.length, "lane")}.`, (node, it) => lights(node, [it.lane])),
  );
}

function failures({ stuck, parked, dead_letters: policy }) {
  const subKey = [
    ["Key", (row) => row.key.slice(0, 64)],
    ["Sub-key", (row) => row.sub_key.slice(0, 64)],
    ["Lane", (row) => row.lane, "number"],
  ];
  const error = ["Error", (row) => element("code", "", row.error), "prose"];
  const stuckColumns = [
    ["Stuck message", (row) => span("bad", row.id)],
    ...subKey,
    ["Offset", (row) => `${row.replayed ? "dead letter " : ""}${row.offset}`, "number"],
    ["Attempts", (row) => row.attempts, "number"],
    ["For", (row) => text.seconds(row.seconds), "number"],
    error,
  ];
  const parkedColumns = [
    ["Dead letters", (row) => span("warn", `${text.count(row.letters)} ${row.state.toLowerCase()}`)],
    ...subKey,
    error,
  ];
  return [
    stuck.length > 0 ? table(stuck, stuckColumns, "") : "",
    parked.length > 0 ? table(parked, parkedColumns, "") : "",
    policy ? element("p", "dim", policy) : "",
  ];
}

function busy(worker) {
  if (worker.failing) return span("bad", "failing");
  return worker.taking ? text.percent(worker.busy) : span("warn", "not taking");
}

export function groupsPage(groups) {
  const laneColumns = [
    ["Lane", (lane) => lane.lane],
    ["State", (lane) => (lane.sealed ? "sealed" : "open"), "dim"],
    ["To go", (lane) => text.count(lane.lag_messages), "number"],
    ["Behind", (lane) => text.seconds(lane.lag_seconds), "number"],
    ["Workers", (lane) => lane.workers.length, "number"],
    ["Waits for", (lane) => span("warn", text.lanes(lane.waiting_for)), "wide"],
  ];
  const workerColumns = [
    ["Worker", (worker) => worker.name || worker.id],
    ["Slices", (worker) => worker.slices, "number"],
    ["Busy", busy, "number"],
    ["", (worker) => meter(worker.busy), "wide"],
  ];
  const panels = groups.map((lag) =>
    panel(
      span("", `${lag.group.name} · `, verdict(lag), span("dim", ` · ${lag.group.strict ? "strict" : "relaxed"} order`)),
      ...failures(lag),
      element(
        "div",
        "columns",
        table(d3.sort(lag.lanes, (lane) => -lane.lag_seconds), laneColumns, "Every lane has been read."),
        table(d3.sort(lag.workers, (worker) => worker.name), workerColumns, "No worker is connected."),
      ),
    ),
  );
  return panels.length > 0 ? panels : [panel("Groups", element("p", "dim", "No group reads this topic."))];
}

export function brokersPage({ status, problems, notes, nodes, logs }) {
  const logById = d3.index(logs, (log) => log.id);
  const replica = (node, { id, leader, in_sync }) =>
    span(`chip ${leader === node.id ? "leads" : in_sync.includes(node.id) && node.state !== "DOWN" ? "" : "behind"}`, id);
  const busiest = d3.max(nodes, (node) => node.messages_per_second);
  const columns = [
    ["Node", (node) => node.id, "number"],
    ["State", (node) => toned(node.state)],
    ["Address", (node) => node.address, "dim"],
    ["Zone", (node) => node.zone, "dim"],
    ["Replicas, by log", (node) => span("", ...node.logs.map((id) => replica(node, logById.get(id))))],
    ["Messages a second", (node) => text.count(node.messages_per_second), "number"],
    ["", (node) => meter(node.messages_per_second / busiest), "wide"],
    ["Stored", (node) => text.bytes(node.stored_bytes), "number"],
    ["Free", (node) => text.bytes(node.free_bytes), "number"],
  ];
  const chips = [span("chip leads", "leads"), span("chip", "in sync"), span("chip behind", "not in sync")];
  return [
    panel(
      span("", "The cluster is ", toned(status)),
      ...problems.map((problem) => element("p", "warn", problem)),
      ...notes.map((note) => element("p", "dim", note)),
      element("p", "dim", `${text.plural(logs.length, "log")} on ${text.plural(nodes.length, "node")}. Log 0 is the controller.`),
    ),
    panel("Brokers", table(d3.sort(nodes, (node) => node.state === "UP"), columns, "None is known yet."), element("p", "", ...chips)),
  ];
}
