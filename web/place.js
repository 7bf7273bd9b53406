// What the page is looking at. It all lives in the address's fragment, so any view can be linked to.

const SETTLE_MS = 200;
let fragment = location.hash, settled = fragment;
let settling, onMove, jobShown;

export function place() {
  const fields = new URLSearchParams(fragment.slice(1));
  const number = name => (/^\d{1,10}$/.test(fields.get(name)) ? Number(fields.get(name)) : undefined);
  const text = name => fields.get(name) || undefined;
  return {
    job: fields.has("job") ? fields.get("job") : undefined,
    at: number("at"),  // a window; the page is live without it
    span: number("span"),  // of the timeline, in seconds
    worker: number("worker"),
    process: text("process"),
    host: text("host"),
    find: text("find"),  // what is being searched for
    until: number("until"),  // the list of incidents goes back from this window
    colour: text("colour"),
  };
}

// Whether the view is of a second or a part, which only the job gives a meaning to.
export const isWithinJob = ({at, worker, process, host, find, until}) =>
  [at, worker, process, host, find, until].some(field => field !== undefined);

// The job that the page shows, which it may have chosen itself.
export const shownJob = () => jobShown;

export function noteJobShown(job) {
  jobShown = job;
}

export function link(changes) {
  const there = {...place(), ...changes};
  if (there.job === undefined && isWithinJob(there)) there.job = jobShown;
  return `#${new URLSearchParams(Object.entries(there).filter(([, value]) => value !== undefined))}`;
}

export const linkToView = () => link({job: jobShown === undefined ? place().job : jobShown});

// The changes that show one worker, process or host, or with `{}` none.
export const only = part => ({worker: undefined, process: undefined, host: undefined, find: undefined, ...part});
export const linkToPart = part => link(only(part));
export const linkToJob = job => link(only({job, at: undefined, until: undefined}));

// Back undoes a move, or a whole search and not each letter of it.
function settle() {
  if (location.hash !== settled) return;  // a link was followed, and its event has yet to come
  const isSearch = [location.hash, fragment].every(one => new URLSearchParams(one.slice(1)).has("find"));
  if (isSearch || fragment.slice(1) === location.hash.slice(1)) history.replaceState(null, "", fragment);
  else history.pushState(null, "", fragment);
  settled = location.hash;
}

// Moves at once, and changes the address once the moves settle: browsers ignore a flood of changes, as from scrubbing.
export function go(changes) {
  fragment = link(changes);
  clearTimeout(settling);
  settling = setTimeout(settle, SETTLE_MS);
  onMove();
}

// `onGo` follows `go`, and `onLink` any other change of the address.
export function watchPlace(onGo, onLink) {
  onMove = onGo;
  addEventListener("hashchange", () => {
    clearTimeout(settling);
    fragment = settled = location.hash;
    onLink();
  });
}
