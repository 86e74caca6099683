// Chooses what to draw. A family is a starting lane with all that descends from it. The families
// with the most going on get a strand for each lane; the rest are bundled with their neighbours.

const FEW_FAMILIES = 16;
const MOST_LIVELY_FAMILIES = 8;
const MOST_CUTS = 64;
const BUNDLES = 8;

export const isOpen = (lane) => lane.sealed_millis == null;

/** Each strand has a range, a life, and the lanes that it stands for. */
export function strandsOf(lanes, from, notable) {
  const alive = lanes.filter((lane) => isOpen(lane) || lane.sealed_millis > from);
  const families = d3.sort(d3.groups(alive, (lane) => lane.root), ([root]) => root).map(([, family]) => family);
  const shown = new Set(families.length <= FEW_FAMILIES ? families : liveliest(families, notable));
  const size = Math.ceil((families.length - shown.size) / BUNDLES);
  const strands = [];
  let quiet = [];
  const tie = () => {
    if (quiet.length > 0) strands.push(...(quiet.length === 1 ? quiet[0].map(single) : [bundle(quiet.flat())]));
    quiet = [];
  };
  for (const family of families) {
    if (shown.has(family)) {
      tie();
      strands.push(...family.map(single));
    } else if (quiet.push(family) === size) {
      tie();
    }
  }
  tie();
  return strands;
}

function liveliest(families, notable) {
  const interest = (family) => d3.sum(family, notable) + family.length - 1;
  const chosen = [];
  let cuts = 0;
  for (const family of d3.sort(families.filter((it) => interest(it) > 0), (it) => -interest(it))) {
    cuts += new Set(family.map((lane) => lane.row.start)).size;
    if (chosen.length === MOST_LIVELY_FAMILIES || (chosen.length > 0 && cuts > MOST_CUTS)) break;
    chosen.push(family);
  }
  return chosen;
}

const single = (lane) => ({
  id: lane.row.lane,
  lane,
  lanes: [lane],
  start: lane.row.start,
  end: lane.row.end,
  born: lane.born_millis,
  sealed: lane.sealed_millis ?? Infinity,
});

const bundle = (lanes) => ({
  id: `bundle-${lanes[0].root}`,
  lanes,
  start: d3.min(lanes, (lane) => lane.row.start),
  end: d3.max(lanes, (lane) => lane.row.end),
  born: d3.min(lanes, (lane) => lane.born_millis),
  sealed: Infinity,
});
