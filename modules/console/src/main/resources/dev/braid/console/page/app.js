// Holds what the viewer has chosen, and asks the node for news while the page can be seen.

import { drawBraid } from "./braid.js";
import { byId, element, options } from "./dom.js";
import { History } from "./history.js";
import * as panels from "./panels.js";
import * as text from "./text.js";

const POLL_MILLIS = 1000;
const SHORTEST_SPAN_MILLIS = 30_000;
const SPANS = { "1 min": 60e3, "5 min": 300e3, "1 h": 3600e3, All: Infinity };
const PAGES = ["lineage", "groups", "brokers"];

const chosen = { topic: new URLSearchParams(location.search).get("topic"), span: "5 min" };
const known = { history: new History() };

async function ask(path, parameters = {}) {
  const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function refresh() {
  known.cluster = await ask("cluster");
  const { topics } = known.cluster;
  if (!topics.some((topic) => topic.name === chosen.topic)) {
    chooseTopic(d3.greatest(topics, (topic) => topic.messages_per_second)?.name);
  }
  const name = chosen.topic;
  const topic = name && (await ask("topic", { topic: name }));
  if (topic && name === chosen.topic) {
    known.topic = topic;
    known.history.record(topic.lineage.lanes, topic.time_millis);
  }
}

/** A cluster that is slow to answer is asked less often. */
async function poll() {
  const began = performance.now();
  try {
    if (!document.hidden && !chosen.paused) {
      await refresh();
      notify(chosen.topic ? "" : "There are no topics yet. Make one with: braid topic create NAME");
      show();
    }
  } catch (error) {
    notify(`This is out of date: ${error.message}`, true);
  }
  const took = performance.now() - began;
  setTimeout(poll, Math.max(POLL_MILLIS - took, took));
}

function notify(message, stale = false) {
  Object.assign(byId("notice"), { textContent: message, hidden: !message });
  document.body.classList.toggle("stale", stale);
}

function chooseTopic(topic) {
  Object.assign(chosen, { topic, group: null, zoom: null });
  Object.assign(known, { topic: null, trace: null, history: new History() });
  byId("trace").replaceChildren(element("p", "dim", "Follows one sub-key's messages through every lane that carried them."));
}

function choose(change) {
  Object.assign(chosen, change);
  show();
}

function show() {
  const page = PAGES.find((name) => location.hash === `#${name}`) ?? PAGES[0];
  const main = document.querySelector(`[data-page=${page}]`);
  document.querySelectorAll("main").forEach((it) => (it.hidden = it !== main));
  document.querySelectorAll("nav a").forEach((it) => it.classList.toggle("on", it.hash === `#${page}`));
  if (!known.cluster) return;
  panels.showHealth(known.cluster.health);
  options(byId("topic"), known.cluster.topics.map((topic) => topic.name), chosen.topic);
  const row = known.cluster.topics.find((topic) => topic.name === chosen.topic);
  if (page === "brokers") main.replaceChildren(...panels.brokersPage(known.cluster.health));
  else if (!known.topic || !row) main.hidden = true;
  else if (page === "groups") main.replaceChildren(...panels.groupsPage(known.topic.groups));
  else showLineage(row, known.topic);
}

function showLineage(row, topic) {
  const { time_millis: now, lineage, groups } = topic;
  const [first, last] = chosen.zoom ?? ["0", "g"];
  const lanes = lineage.lanes.filter((lane) => first <= lane.root && lane.root <= last);
  const age = Math.max(SHORTEST_SPAN_MILLIS, now - d3.min(lanes, (lane) => lane.born_millis));
  const group =
    groups.find((it) => it.group.name === chosen.group) ??
    d3.greatest(groups, (it) => Math.floor(it.group.lag_seconds));
  const bundled = drawBraid({
    lanes,
    seals: lineage.seals,
    history: known.history,
    from: now - Math.min(SPANS[chosen.span], age),
    now,
    group,
    trace: known.trace,
    onZoom: (zoom) => choose({ zoom }),
  });
  const open = lanes.filter((lane) => lane.sealed_millis == null).length;
  byId("scope").textContent =
    text.plural(open, "open lane") + (bundled > 0 ? `, ${text.count(bundled)} of them in bundles: click one to look inside` : "");
  byId("unzoom").hidden = !chosen.zoom;
  byId("pause").textContent = chosen.paused ? "Resume" : "Pause";
  d3.select(byId("spans"))
    .selectAll("button")
    .data(Object.keys(SPANS))
    .join((enter) => enter.append("button").text((span) => span).on("click", (_, span) => choose({ span })))
    .classed("on", (span) => span === chosen.span);
  options(byId("group"), groups.map((it) => it.group.name), group?.group.name);
  panels.showFigures(row, topic);
  panels.showSeals(lineage.seals);
  panels.showLags(groups);
  panels.showKeys(topic.hot_keys, (key) => {
    byId("search").elements.key.value = key;
    byId("search").elements.sub_key.focus();
  });
}

async function trace(event) {
  event.preventDefault();
  const { topic } = chosen;
  known.trace = null;
  byId("trace").replaceChildren(element("p", "dim", "Searching…"));
  try {
    const found = await ask("trace", { topic, ...Object.fromEntries(new FormData(event.target)) });
    if (topic === chosen.topic) panels.showTrace((known.trace = found));
  } catch (error) {
    byId("trace").replaceChildren(element("p", "bad", error.message));
  }
  show();
}

byId("topic").onchange = (event) => {
  chooseTopic(event.target.value);
  history.replaceState(null, "", `?${new URLSearchParams({ topic: chosen.topic })}${location.hash}`);
  choose({ paused: false });
};
byId("group").onchange = (event) => choose({ group: event.target.value });
byId("unzoom").onclick = () => choose({ zoom: null });
byId("pause").onclick = () => choose({ paused: !chosen.paused });
byId("search").onsubmit = trace;
addEventListener("hashchange", () => choose({ paused: false }));
addEventListener("resize", show);
chooseTopic(chosen.topic);
poll();
