// What the page is looking at. It all lives in the address's fragment, so any view can be linked to.

const SETTLE_MS = 200;
let fragment = location.hash;
let settling, onMove;

export function place() {
  const fields = new URLSearchParams(fragment.slice(1));
  const number = name => (/^\d{1,10}$/.test(fields.get(name)) ? Number(fields.get(name)) : undefined);
  return {
    job: fields.has("job") ? fields.get("job") : undefined,
    at: number("at"),  // a window; the page is live without it
    span: number("span"),  // of the timeline, in seconds
    worker: number("worker"),
    colour: fields.get("colour") || undefined,
  };
}

export function link(changes) {
  return `#${new URLSearchParams(Object.entries({...place(), ...changes}).filter(([, value]) => value !== undefined))}`;
}

// Moves at once, and changes the address once the moves settle: browsers ignore a flood of changes, as from scrubbing.
export function go(changes) {
  fragment = link(changes);
  clearTimeout(settling);
  settling = setTimeout(() => history.replaceState(null, "", fragment), SETTLE_MS);
  onMove();
}

export function watchPlace(listener) {
  onMove = listener;
  addEventListener("hashchange", () => {
    clearTimeout(settling);
    fragment = location.hash;
    onMove();
  });
}
