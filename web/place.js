// What the page is looking at. It all lives in the address's fragment, so any view can be linked to.

export function place() {
  const fields = new URLSearchParams(location.hash.slice(1));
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

// Moves without adding to the browser's history, which scrubbing would flood.
export function go(changes) {
  location.replace(link(changes));
}
