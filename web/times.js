// Reading a time that someone has typed or pasted.

const UNIT_SECONDS = {s: 1, m: 60, min: 60, h: 3600, d: 86400};
const SMALLEST_MILLISECONDS = 1e12;
const MONTHS = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
// As the page writes it, such as "15 Jan, 08:00:03 GMT+1". All but the hour and minute may be left out.
const SHOWN = /^(?:(\d\d?) ([a-z]{3})t?,? )?([01]?\d|2[0-3]):([0-5]\d)(?::([0-5]\d))?(?: ([a-z]{3}\S*))?$/i;
const OFFSET = /^(?:UTC|GMT)(?:([+-])(\d\d?)(?::(\d\d))?)?$/i;
const zoneFormat = new Intl.DateTimeFormat("en-GB", {timeZoneName: "short"});

// The latest such time up to `now`.
function parseShown([, day, monthName, hour, minute, second = 0, zone], now) {
  const month = day && MONTHS.indexOf(monthName.toLowerCase());
  const [isOffset, sign = "+", hours = 0, minutes = 0] = OFFSET.exec(zone) || [];
  const offset = (hours * 3600 + minutes * 60) * `${sign}1`;
  const today = new Date(now * 1000);
  for (const step of [1, 0, -1, -2]) {
    const date = day ? [today.getFullYear() + step, month, day]
      : [today.getFullYear(), today.getMonth(), today.getDate() + step];
    if (day && new Date(...date).getMonth() !== month) continue;
    const fields = [...date, hour, minute, second];
    const time = isOffset ? Date.UTC(...fields) / 1000 - offset : new Date(...fields) / 1000;
    if (time > now) continue;
    // Of the zones that have names, the browser knows only its own.
    return !zone || isOffset || zoneFormat.format(time * 1000).endsWith(` ${zone.toUpperCase()}`) ? time : NaN;
  }
  return NaN;
}

// The window of a time as the commands take it or the page shows it; or else NaN.
export function parseTime(text, now) {
  const ago = text.match(/^(\d+(?:\.\d+)?) *(s|min|m|h|d)(?: ago)?$/);
  if (ago) return Math.floor(now - ago[1] * UNIT_SECONDS[ago[2]]);
  if (/^\d{9,13}(\.\d+)?$/.test(text)) return Math.floor(text >= SMALLEST_MILLISECONDS ? text / 1000 : text);
  if (SHOWN.test(text)) return parseShown(SHOWN.exec(text), now);
  const iso = text.replace(/ ?UTC$/, "Z").replace(" ", "T").replace(/^\d{4}-\d\d-\d\d$/, "$&T00:00");
  // Date would take the 30th of February for a day of March.
  const [day] = iso.match(/^\d{4}-\d\d-\d\d/) || [];
  return day && String(new Date(day).toJSON()).startsWith(day) ? Math.floor(Date.parse(iso) / 1000) : NaN;
}
