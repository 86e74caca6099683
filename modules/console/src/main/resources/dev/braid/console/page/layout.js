// Gives each strand its shape. The picture is a grid: columns of time, and rows between every cut
// that was ever made in the range. A strand spreads its width over its rows, and the rows are
// smoothed and stacked. So children always leave their parent flush, and never cross.

const COLUMN_PIXELS = 3;
const BLUR_COLUMNS = 7;
const PARTING_COLUMNS = 22;
const THINNEST = 1.5;
const WIDEST = 76;
const WIDEST_GAP = 20;
const GAPS_SHARE = 0.42;

/** Adds to each strand its points: {x, top, bottom, heat}. Those too brief to see get none. */
export function layOut(strands, history, x, [top, bottom]) {
  const [left, right] = x.range();
  const xs = d3.range(right, left - COLUMN_PIXELS, -COLUMN_PIXELS).reverse();
  const times = xs.map((pixel) => +x.invert(pixel));
  const cuts = d3.sort(new Set(strands.flatMap((strand) => [strand.start, strand.end])));
  const grid = () => cuts.map(() => new Float64Array(xs.length));
  const [weights, floors, gaps] = [grid(), grid(), grid()];

  for (const strand of strands) {
    strand.rows = [d3.bisectLeft(cuts, strand.start), d3.bisectLeft(cuts, strand.end)];
    strand.columns = d3.range(d3.bisectLeft(times, strand.born), d3.bisectLeft(times, strand.sealed));
    strand.loads = strand.columns.map((column) => loadOf(strand, history, times[column]));
    const [first, last] = strand.rows;
    strand.columns.forEach((column, i) => {
      gaps[first][column] = first > 0 ? 1 : 0;
      for (let row = first; row < last; row++) {
        weights[row][column] = Math.sqrt(strand.loads[i].rate) / (last - first);
        floors[row][column] = THINNEST / (last - first);
      }
    });
  }
  const founded = d3.min(strands, (strand) => strand.columns[0]) ?? 0;
  [...weights, ...floors].forEach((row) => d3.blur(row.subarray(founded), BLUR_COLUMNS));
  gaps.forEach((row) => part(row.subarray(founded)));

  const peak = d3.max(strands, (strand) => d3.max(strand.loads, (load) => load.rate)) || 1;
  const edges = stack(weights, floors, gaps, bottom - top, WIDEST / Math.sqrt(peak));
  for (const strand of strands) {
    const [first, last] = strand.rows;
    const next = strand.columns.at(-1) + 1; // One column more, to meet its children.
    strand.points = [...strand.columns, ...(next < xs.length ? [next] : [])].map((column, i) => ({
      x: xs[column],
      top: top + edges[column].tops[first],
      bottom: top + edges[column].bottoms[last - 1],
      heat: (strand.loads[i] ?? strand.loads.at(-1)).heat,
    }));
  }
}

function loadOf(strand, history, time) {
  const total = { rate: 0, heat: 0 };
  for (const lane of strand.lanes) {
    if (lane.born_millis <= time && time < (lane.sealed_millis ?? Infinity)) {
      const { rate, heat } = history.at(lane, time);
      total.rate += rate;
      total.heat = Math.max(total.heat, heat);
    }
  }
  return total;
}

/** Makes each gap open gently after its split, and close gently before its merge. */
function part(gap) {
  const distance = gap.map((open) => open * PARTING_COLUMNS);
  for (let i = 1; i < gap.length; i++) distance[i] = Math.min(distance[i], distance[i - 1] + 1);
  for (let i = gap.length - 2; i >= 0; i--) distance[i] = Math.min(distance[i], distance[i + 1] + 1);
  distance.forEach((columns, i) => (gap[i] = d3.easeSinInOut(columns / PARTING_COLUMNS)));
}

/** For each column, where each row begins and ends, at the largest scale that fits. */
function stack(weights, floors, gaps, height, largestScale) {
  const columns = d3.range(weights[0]?.length ?? 0);
  const [weight, floor, gapCount] = [weights, floors, gaps].map((rows) =>
    columns.map((column) => d3.sum(rows, (row) => row[column])),
  );
  const gap = Math.min(WIDEST_GAP, (GAPS_SHARE * height) / d3.max(gapCount));
  const thinning = Math.min(1, (GAPS_SHARE * height) / d3.max(floor));
  const fixed = columns.map((column) => gap * gapCount[column] + thinning * floor[column]);
  const scale = Math.min(largestScale, d3.min(columns, (column) => (height - fixed[column]) / weight[column]));
  return columns.map((column) => {
    const edges = { tops: [], bottoms: [] };
    let y = (height - fixed[column] - scale * weight[column]) / 2;
    weights.forEach((_, row) => {
      edges.tops.push((y += gap * gaps[row][column]));
      edges.bottoms.push((y += scale * weights[row][column] + thinning * floors[row][column]));
    });
    return edges;
  });
}
