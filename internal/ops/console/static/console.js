// Keeps a page fresh: it fetches the page again, and updates the parts marked data-live.
import { HeatMap } from "./heat.js";

let every = Number(document.body.dataset.every);
const stale = document.getElementById("stale");
const section = document.getElementById("heat");
const heat = section && new HeatMap(section);

async function refreshPage() {
  const url = new URL(location);
  url.searchParams.set("live", "1");
  const reply = await fetch(url, { signal: AbortSignal.timeout(15000) });
  const text = await reply.text();
  if (!reply.headers.get("Content-Type")?.startsWith("text/html")) throw new Error(text || reply.statusText);
  const fresh = new DOMParser().parseFromString(text, "text/html");
  const failure = fresh.querySelector("#failure h1");
  if (document.getElementById("failure")) {
    if (!failure) return location.reload();
  } else if (failure) {
    throw new Error(failure.textContent);
  }
  every = Number(fresh.body.dataset.every); // Zero once a job or a container has ended.
  const focused = document.activeElement, href = focused.href, part = focused.closest("[data-live]");
  for (const old of document.querySelectorAll("[data-live]")) {
    const next = fresh.getElementById(old.id);
    if (next) update(old, next);
  }
  if (focused.href !== href) { // Rows have moved. The focus follows its link, or else Enter would open another.
    focused.blur();
    [...part.querySelectorAll("a")].find((link) => link.href === href)?.focus({ preventScroll: true });
  }
}

// Changes only what differs, so that the focus, a selection and a table's scroll all stay where they are.
function update(old, next) {
  if (old.isEqualNode(next)) return;
  if (old.nodeName !== next.nodeName) return old.replaceWith(next);
  if (old.nodeType !== Node.ELEMENT_NODE) return void (old.nodeValue = next.nodeValue);
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  const had = [...old.childNodes], wanted = [...next.childNodes];
  wanted.forEach((child, i) => (had[i] ? update(had[i], child) : old.append(child)));
  had.slice(wanted.length).forEach((child) => child.remove());
}

// Back brings a page back with what was typed into its form, which is not what its list shows.
addEventListener("pageshow", () => document.querySelector(".filters")?.reset());

function doubt(why) {
  stale.textContent = why && `These figures are old. ${why}`;
  stale.hidden = !why;
  document.body.classList.toggle("stale", Boolean(why));
}

// Old figures must never pass for live ones, so a failure or a long wait dims the page until a refresh works.
const OLD_AFTER = 4500;
let aging;
async function attempt(...jobs) {
  const failed = (await Promise.allSettled(jobs)).find((job) => job.status === "rejected");
  doubt(failed ? `The last refresh failed: ${failed.reason.message}` : "");
  age(!failed);
}

function age(fresh) {
  clearTimeout(aging);
  if (fresh && every > 0) aging = setTimeout(doubt, OLD_AFTER, "The last refresh has had no answer yet.");
}

age(true);
await attempt(heat?.refresh());
while (every > 0) {
  await new Promise((resolve) => setTimeout(resolve, every));
  await new Promise(requestAnimationFrame); // It waits while the tab is hidden, so a forgotten tab costs the brokers nothing.
  await attempt(refreshPage(), heat?.refresh());
}
