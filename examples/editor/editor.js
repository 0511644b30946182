// Autosaves one document, and follows what others save. See docs/typescript.md.
//
// After the # of its URL it takes `endpoint`, several times, `key` and `token`. A real page gets those from its back end.

import {
  Client,
  ConditionFailed,
  PointGone,
  toText,
} from "../../typescript/dist/src/index.js";

const SAVE_EVERY_MS = 300;

const settings = new URLSearchParams(location.hash.slice(1));
const key = settings.get("key") ?? "ada/plan";
const local = [7400, 7401, 7402].map((port) => `http://127.0.0.1:${port}`);
const endpoint = settings.has("endpoint") ? settings.getAll("endpoint") : local;
const client = new Client({
  endpoint,
  token: settings.get("token") ?? undefined,
});
const [area, status, alert] = ["textarea", "[role=status]", "[role=alert]"].map(
  (it) => document.querySelector(it),
);

/** The version that the text comes from, if there is any, and what the text area made of that. */
let base;
let savedText = "";
/** Whether someone may have saved since. */
let isStale = true;
/** A save whose outcome is not known yet. It is repeated as it is, so that it applies once. */
let pending;

const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));
const isSaved = () => !pending && area.value === savedText;

async function save() {
  // Pages that are not served over TLS have no `randomUUID`.
  pending ??= {
    text: area.value,
    idempotencyKey: crypto.getRandomValues(new BigUint64Array(2)).join("-"),
  };
  const { text, idempotencyKey } = pending;
  const create = (name) =>
    client.put(name, text, {
      ifAbsent: true,
      contentType: "text/plain",
      idempotencyKey,
    });
  try {
    base = await (base
      ? client.save(key, base, text, { idempotencyKey })
      : create(key));
  } catch (error) {
    if (!(error instanceof ConditionFailed)) throw error;
    const copy = `${key} (conflict ${idempotencyKey.slice(0, 8)})`;
    await client.put(copy, text, { contentType: "text/plain" });
    alert.textContent = `Someone else saved first. Your text is in "${copy}".`;
    isStale = true;
  }
  [savedText, pending] = [text, undefined];
}

async function load() {
  isStale = false;
  const latest = await client.get(key);
  area.disabled = false;
  if (!isSaved() || latest?.version === base?.version) return;
  area.value = latest ? toText(latest.value) : "";
  [base, savedText] = [latest, area.value];
}

/** One step at a time, so that a load never brings back what a save has replaced. */
async function keepInStep() {
  for (; ; await pause(SAVE_EVERY_MS)) {
    try {
      if (!isSaved()) await save();
      if (isStale) await load();
      status.textContent = isSaved() ? "Saved" : "Saving";
    } catch (error) {
      isStale = true;
      status.textContent = `Not saved: ${error.message}`;
    }
  }
}

async function follow() {
  for (let point; ;) {
    const changes = client.changes(key, point, { waitMs: 30_000 });
    try {
      for await (const change of changes)
        isStale ||= change.key === key && change.version !== base?.version;
      isStale ||= !point;
      point = changes.point;
    } catch (error) {
      if (error instanceof PointGone) point = undefined;
      await pause(SAVE_EVERY_MS);
    }
  }
}

area.addEventListener("input", () => (status.textContent = "Saving"));
addEventListener(
  "beforeunload",
  (event) => isSaved() || event.preventDefault(),
);
keepInStep();
follow();
