// Keeps a page fresh: it fetches the page again, and swaps in the parts marked data-live.
import { HeatMap } from "./heat.js";

const every = Number(document.body.dataset.every);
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
  const selection = getSelection();
  for (const old of document.querySelectorAll("[data-live]")) {
    const next = fresh.getElementById(old.id);
    const inUse = old.querySelector(":focus-visible, :active") || (!selection.isCollapsed && selection.containsNode(old, true));
    if (next && !inUse && !old.isEqualNode(next)) old.replaceWith(next);
  }
}

// Old figures must never pass for live ones, so a failure dims the page until a refresh works.
async function attempt(...jobs) {
  const failed = (await Promise.allSettled(jobs)).find((job) => job.status === "rejected");
  stale.textContent = failed ? `These figures are old. The last refresh failed: ${failed.reason.message}` : "";
  stale.hidden = !failed;
  document.body.classList.toggle("stale", Boolean(failed));
}

await attempt(heat?.refresh());
while (every > 0) {
  await new Promise((resolve) => setTimeout(resolve, every));
  await new Promise(requestAnimationFrame); // It waits while the tab is hidden, so a forgotten tab costs the brokers nothing.
  await attempt(refreshPage(), heat?.refresh());
}
