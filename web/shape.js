// A job's shape. One second's messages are a sample, and an operator may rest for a second, so the shape is that of
// the nearby seconds that the page has shown.

const NEARBY_WINDOWS = 30;
const TRICKLE = 1 / 200;  // of a stage's main input

let shown = [];

// Those that are in over half of the lists, each with its mean traffic.
function usual(lists, keyOf) {
  const all = new Map();
  for (const entry of lists.flat()) all.set(keyOf(entry), [...all.get(keyOf(entry)) || [], entry]);
  return [...all].filter(([, same]) => 2 * same.length > lists.length).sort(([a], [b]) => (a < b ? -1 : 1))
    .map(([, same]) => ({...same[0], traffic: same.reduce((sum, {traffic = 0}) => sum + traffic, 0) / lists.length}));
}

const endsOf = edge => JSON.stringify([edge.from_op, edge.to_op]);

// This second's operators and then those that usually run, and the edges between operators.
export function shapeAround({job, generation, window, operators = [], edges = []}) {
  shown = shown.filter(other => other.job === job && other.generation === generation && other.window !== window &&
    Math.abs(other.window - window) <= NEARBY_WINDOWS).concat({job, generation, window, operators, edges});
  const lists = field => shown.map(one => one[field]).filter(list => list.length > 0);
  const resting = usual(lists("operators"), ({op}) => op).filter(({op}) => !operators.some(one => one.op === op));
  const sent = usual(lists("edges"), endsOf);
  const matters = edge => sent.every(other => other.to_op !== edge.to_op || TRICKLE * other.traffic < edge.traffic);
  return {
    operators: [...operators, ...resting.map(({op}) => ({op, share: 0, workers: 0, busy: 0}))],
    edges: sent.filter(matters),
  };
}
