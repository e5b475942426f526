// Asks this validator or mirror for /v1/cluster once a second. What peers say is only ever shown as text.

const POLL_MS = 1000;
const PATIENCE_MS = 5000;
// A live peer's bulletins are never this far apart.
const SILENT_MS = 7000;
// With this much lag, a validator refuses current reads. /readyz fails after this long a stall.
const LAGGING_MS = 8000;
const STALLED_MS = 7000;
// A lane whose only client has the default rate is full at 75% of its quota.
const AT_QUOTA_PERCENT = 65;
// How many validators in trouble are listed above the table.
const MOST_CALLS = 8;
const HISTORY = 60;
const RATE_OVER = 6;

const $ = (selector, within = document) => within.querySelector(selector);
const whole = (value) => Math.round(value).toLocaleString("en");
const figure = (value) => (value >= 100 ? whole(value) : value.toFixed(value >= 10 ? 1 : 2));
const mbps = (bits) => figure(bits / 1e6);
const seconds = (ms) => `${ms >= 1e4 ? whole(ms / 1e3) : (ms / 1e3).toFixed(1)} s`;

function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return power ? `${figure(value / 1e3 ** power)} ${" kMGT"[power]}B` : `${value} B`;
}

/** A word or two for how the holder of seat `id`, or that mirror, is doing, and its colour. `here` is this node's status. */
function condition({ connected, age_ms, status }, id, here) {
  if (here.keys_used_twice.includes(id)) return ["key used twice", "bad"];
  if (here.accused.includes(id)) return ["proven liar", "bad"];
  if (!connected) return ["unreachable", "bad"];
  if (!status) return ["connecting", "wary"];
  if (age_ms >= SILENT_MS) return ["silent", "bad"];
  if (status.state === "halted") return ["halted", "bad"];
  if (status.membership === "outdated") return ["wrong release", "bad"];
  if (!["voting", "mirroring"].includes(status.state)) return [status.state, "wary"];
  if (status.chunk_store_full) return ["full", "bad"];
  if (status.clock_in_doubt) return ["doubts its clock", "bad"];
  if (status.stalled_ms >= STALLED_MS) return ["stalled", "bad"];
  if (here.quota_used_percent[id] >= AT_QUOTA_PERCENT) return ["at its quota", "wary"];
  if (status.vote_only) return ["vote-only", "good"];
  if (status.catching_up) return ["catching up", "wary"];
  return status.lag_ms >= LAGGING_MS ? ["lagging", "wary"] : [status.state, "good"];
}

const isHeard = (member) => member.connected && member.status && member.age_ms < SILENT_MS;

function label(element, [text, tone]) {
  element.textContent = text;
  element.dataset.tone = tone;
}

class Row {
  constructor(id, role) {
    this.id = id;
    this.hasLane = role === "validator";
    this.history = [];
    this.element = $("#row").content.firstElementChild.cloneNode(true);
    this.element.id = `${role}-${id}`;
    this.square = Object.assign(document.createElement("a"), { href: `#${this.element.id}` });
    $("th", this.element).textContent = this.square.textContent = id;
    $("tbody").append(this.element);
    $("#map").append(this.square);
  }

  /** How fast a counter has risen of late. Counters start again with their process or lane. */
  rate(counter) {
    const recent = this.history.slice(-RATE_OVER).filter((sample) => sample);
    const [first, last] = [recent[0], recent.at(-1)];
    if (!last || last.at - first.at < POLL_MS / 2) return 0;
    return (1e3 * Math.max(0, last[counter] - first[counter])) / (last.at - first.at);
  }

  show(member, here) {
    const { status, age_ms, name, contact } = member;
    const sample = isHeard(member) && { ...status, at: performance.now() - age_ms };
    this.history = [...this.history, sample].slice(-HISTORY);
    const [word, tone] = condition(member, this.id, here);
    label($(".pill", this.element), [word, tone]);
    Object.assign(this.square, { title: `${name}: ${word}` }).dataset.tone = tone;
    Object.assign($(".name", this.element), { textContent: name, title: contact });
    $(".quota", this.element).textContent = this.hasLane ? `${here.quota_used_percent[this.id]}%` : "–";
    this.call = tone !== "good" && contact && [`${name}: ${word}. Call ${contact}.`, tone];
    this.element.classList.toggle("stale", !sample);
    if (!status) return;
    // A live validator is compared with the end that it knew itself, since its word is a moment old.
    const end = sample ? status.ordered : Math.max(here.ordered, status.ordered);
    const cells = {
      height: this.hasLane ? whole(status.lane_height) : "–",
      batches: this.hasLane ? this.rate("lane_height").toFixed(1) : "–",
      waiting: this.hasLane ? bytes(status.queued_bytes) : "–",
      sent: mbps(status.up_bits_per_s),
      received: mbps(status.down_bits_per_s),
      behind: status.vote_only ? "–" : whole(Math.max(0, end - status.retrieved)),
      lag: status.vote_only ? "–" : seconds(status.lag_ms),
      disk: bytes(status.chunk_store_bytes + status.whole_log_bytes + status.block_bytes + status.archive_bytes),
    };
    for (const [name, text] of Object.entries(cells)) $(`.${name}`, this.element).textContent = text;
    this.drawLink();
  }

  remove() {
    this.element.remove();
    this.square.remove();
  }

  drawLink() {
    const rates = (name) => this.history.map((sample) => sample[name] ?? 0);
    const [up, down] = [rates("up_bits_per_s"), rates("down_bits_per_s")];
    const top = Math.max(1e5, ...up, ...down);
    const point = (rate, i) => `${2 * (HISTORY - up.length + i)},${21 - (20 * rate) / top}`;
    $(".up", this.element).setAttribute("points", up.map(point).join(" "));
    $(".down", this.element).setAttribute("points", down.map(point).join(" "));
  }
}

const rows = new Map();

/** A validator's row goes by its seat, and a mirror's by its node id. */
function showRow(id, member, role, here) {
  if (!rows.has(id)) rows.set(id, new Row(id, role));
  rows.get(id).show(member, here);
}

/** A newcomer or a leaver hears no member, so it has only its own status to show. */
function showOutsider({ validator, epoch, membership, detail }) {
  $("#viewpoint").textContent = `at node ${validator}, in epoch ${epoch}`;
  label($("#health"), membership === "left" ? ["may be switched off", "good"] : [membership, "wary"]);
  notice(`Node ${validator}: ${detail}.`);
  $("main").hidden = true;
}

function show({ validator, quorum, members, mirrors, agree }) {
  const nodes = new Map([...members.entries(), ...mirrors.map((mirror) => [mirror.id, mirror])]);
  const [ownId, { name, status: here }] = [...nodes].find(([, node]) => node.id === validator);
  // A reload or a charter may have taken a mirror off the list.
  for (const [id, row] of rows) if (!nodes.has(id) && rows.delete(id)) row.remove();
  members.forEach((member, seat) => showRow(seat, member, "validator", here));
  mirrors.forEach((mirror) => showRow(mirror.id, mirror, "mirror", here));
  showCalls([...rows.values()].map((row) => row.call).filter(Boolean));
  const canVote = (status) => status.state === "voting" && !status.chunk_store_full && !status.lacks_time;
  const voting = members.filter((member) => isHeard(member) && canVote(member.status));
  const own = rows.get(ownId);
  const ready = mirrors.filter((mirror) => condition(mirror, mirror.id, here)[1] === "good").length;
  const texts = {
    viewpoint: `as ${name}, ${here.mirror ? "mirror" : "validator"} ${ownId}, sees it`,
    epoch: `epoch ${here.epoch}`,
    versions: `has protocol ${here.protocol}; release ${here.release} speaks up to ${here.newest_protocol}`,
    voting: `${voting.length} of ${members.length}`,
    quorum: `validators vote, and ${quorum} must`,
    mirrors: `${ready} of ${mirrors.length}`,
    agree: agree ? `mirrors keep up, and ${agree} must` : "mirrors keep up",
    ordered: whole(here.ordered),
    pace: `slots ordered, ${own.rate("block").toFixed(1)} blocks/s`,
    reading: here.vote_only ? "vote-only" : `${mbps(8 * own.rate("bytes_read"))} Mbps`,
    lag: here.vote_only ? "–" : seconds(here.lag_ms),
  };
  for (const [id, text] of Object.entries(texts)) $(`#${id}`).textContent = text;
  $("#mirrors").parentElement.hidden = !mirrors.length;
  const troubled = $("tbody .pill:not([data-tone=good])");
  if (voting.length < quorum) label($("#health"), ["no quorum", "bad"]);
  else if (here.stalled_ms >= STALLED_MS) label($("#health"), ["stalled", "bad"]);
  else if (ready < agree) label($("#health"), ["too few mirrors", "bad"]);
  else label($("#health"), troubled ? ["degraded", "wary"] : ["healthy", "good"]);
  notice(here.detail && `${here.mirror ? "Mirror" : "Validator"} ${ownId}: ${here.detail}.`);
  $("main").hidden = false;
}

/** Lists whom to call, the worst first. Unchanged lines are left alone, so that one can be copied. */
function showCalls(calls) {
  const worst = calls.toSorted(([, a], [, b]) => (b === "bad") - (a === "bad")).slice(0, MOST_CALLS);
  if ($("#calls").textContent === worst.map(([text]) => text).join("")) return;
  const items = worst.map(() => document.createElement("li"));
  items.forEach((item, i) => label(item, worst[i]));
  $("#calls").replaceChildren(...items);
}

function notice(text) {
  Object.assign($("#notice"), { textContent: text, hidden: !text });
}

async function poll() {
  const token = sessionStorage.getItem("token");
  let shown = false;
  try {
    const request = {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(PATIENCE_MS),
    };
    const answer = await fetch("v1/cluster", request);
    const body = await answer.json();
    $("#login").hidden = answer.status !== 401;
    const isListed = answer.ok && [...body.members, ...body.mirrors].some(({ id }) => id === body.validator);
    if (isListed) show(body);
    else if (answer.ok) showOutsider(await (await fetch("v1/status", request)).json());
    else label($("#health"), [answer.status === 401 ? "locked" : "refused", "wary"]);
    if (!answer.ok) notice(token || answer.status !== 401 ? body.detail : "");
    shown = answer.ok;
  } catch {
    label($("#health"), ["no answer", "bad"]);
    notice("This node does not answer. What is shown is the last that it said.");
  }
  $("main").classList.toggle("stale", !shown);
  setTimeout(poll, POLL_MS);
}

$("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", event.target.token.value.trim());
  event.target.reset();
});
poll();
